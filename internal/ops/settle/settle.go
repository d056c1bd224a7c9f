package settle

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// A Format is a way to write a trade on one line.
type Format string

const (
	JSON Format = "json"
	CSV  Format = "csv"
)

// A Writer writes each line with one call, and keeps nothing back.
type Writer struct {
	out    io.Writer
	format Format
	origin Origin
	count  uint64 // of the trades in the output
}

// NewWriter starts a new output.
func NewWriter(out io.Writer, format Format, origin Origin) (w *Writer, err error) {
	if format != JSON {
		_, err = io.WriteString(out, format.header(origin))
	}
	return &Writer{out: out, format: format, origin: origin}, err
}

// Write adds one trade, with the verdict that deal.Judge gave it.
func (w *Writer) Write(t *client.Trade, v deal.Verdict) error {
	fields, err := w.format.fields(new(deal.NewRecord(t, v)))
	if err != nil {
		return err
	}
	if _, err := w.out.Write(w.format.finish(fields, w.origin, w.count+1)); err != nil {
		return err
	}
	w.count++
	return nil
}

// fields returns the start of a line, which is all that it says of its trade.
func (f Format) fields(r *deal.Record) ([]byte, error) {
	if f == JSON {
		line, err := json.Marshal(r)
		return bytes.TrimSuffix(line, []byte("}")), err
	}
	parties, terms := make([]string, 2), make([]string, 6)
	if !r.Malformed && r.Kind != energy.KindWrittenOff {
		parties = []string{cmp.Or(cell(r.AuthorName), r.Author.String()), cmp.Or(cell(r.ToName), r.To.String())}
	}
	if s := r.OneSided; s != nil {
		terms = []string{cell(s.Seller), cell(s.Buyer), fmt.Sprint(s.Price), fmt.Sprint(s.AmountWh), s.Start.Format(time.RFC3339), s.End.Format(time.RFC3339)}
	}
	// No field holds a comma or a line break, and only cell puts a quote in one.
	line := fmt.Appendf(nil, "%d,%v,%s,%s,%s,%s,%s,", r.Position, r.ID, r.Time.Format(time.RFC3339Nano),
		strings.Join(parties, ","), r.Kind, strings.Join(terms, ","), r.Refusal)
	line = base64.StdEncoding.AppendEncode(line, r.Data)
	if f == shortCSV {
		return line, nil
	}
	return appendDeal(line, r.Deal), nil
}

// appendDeal appends the dealColumns of a line.
func appendDeal(line []byte, d *deal.Details) []byte {
	if d == nil {
		return append(line, strings.Repeat(",", strings.Count(dealColumns, ","))...)
	}
	return fmt.Appendf(line, ",%v,%s,%s,%d,%d,%s,%s,%t", d.ID, cell(d.Seller), cell(d.Buyer), d.Price, d.AmountWh,
		d.Start.Format(time.RFC3339), d.End.Format(time.RFC3339), d.Ends)
}
