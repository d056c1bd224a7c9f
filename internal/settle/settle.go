// Package settle writes rebuilt trades one to a line, as JSON or CSV.
//
// A file of such lines is its own bookmark: its last whole line says where to go
// on. So there is no second file to fall out of step with it in a crash.
package settle

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/committee"
)

// A Format is a way to write a trade on one line.
type Format string

const (
	JSON Format = "json"
	CSV  Format = "csv"
)

// The columns from seller to end are filled for energy trades only.
const csvHeader = "position,id,time,author,to,kind,seller,buyer,price_millionths_per_kwh,amount_wh,start,end,data\n"

// A Writer writes each line with one call, and keeps nothing back.
type Writer struct {
	out    io.Writer
	format Format
	roster *client.Roster
}

// NewWriter starts a new output.
func NewWriter(out io.Writer, format Format, roster *client.Roster) (w *Writer, err error) {
	if format == CSV {
		_, err = io.WriteString(out, csvHeader)
	}
	return &Writer{out, format, roster}, err
}

type jsonLine struct {
	Position  uint64           `json:"position"`
	ID        client.ID        `json:"id"`
	Time      time.Time        `json:"time"`
	Author    client.PublicKey `json:"author,omitzero"`
	To        client.PublicKey `json:"to,omitzero"`
	Data      []byte           `json:"data"`
	Malformed bool             `json:"malformed,omitempty"` // its author encrypted junk
}

// Write adds one trade.
func (w *Writer) Write(t *client.Trade) error {
	if w.format == JSON {
		line := jsonLine{t.Position, t.ID, t.Time.UTC(), t.Author, t.To.Sign, t.Body, t.Malformed}
		if line.Data == nil {
			line.Data = []byte{} // so that data is always base64, and never null
		}
		return json.NewEncoder(w.out).Encode(line)
	}
	row := []string{fmt.Sprint(t.Position), t.ID.String(), t.Time.UTC().Format(time.RFC3339Nano)}
	if t.Malformed {
		row = append(row, "", "", "malformed", "", "", "", "", "", "")
	} else if e, err := energy.Open(t, w.roster); err != nil {
		row = append(row, w.name(t.Author), w.name(t.To.Sign), "other", "", "", "", "", "", "")
	} else {
		row = append(row, w.name(t.Author), w.name(t.To.Sign), "energy", w.name(e.Seller), w.name(e.Buyer),
			fmt.Sprint(e.Price), fmt.Sprint(e.AmountWh), e.Start.Format(time.RFC3339), e.End.Format(time.RFC3339))
	}
	// No field can hold a comma, a quote or a line break, so none needs quoting.
	_, err := io.WriteString(w.out, strings.Join(append(row, base64.StdEncoding.EncodeToString(t.Body)), ",")+"\n")
	return err
}

func (w *Writer) name(key client.PublicKey) string {
	if card, ok := w.roster.ByKey(key); ok && committee.CheckName(card.Name) == nil {
		return card.Name
	}
	return key.String()
}

// parse returns the trade that a line is about.
func (f Format) parse(line []byte) (e client.Entry, err error) {
	if f == JSON {
		var l jsonLine
		err = json.Unmarshal(line, &l)
		return client.Entry{Position: l.Position, ID: l.ID}, err
	}
	r := csv.NewReader(bytes.NewReader(line))
	r.FieldsPerRecord = strings.Count(csvHeader, ",") + 1
	row, err := r.Read()
	if err != nil {
		return e, err
	}
	if e.Position, err = strconv.ParseUint(row[0], 10, 64); err == nil {
		e.ID, err = client.ParseID(row[1])
	}
	return e, err
}
