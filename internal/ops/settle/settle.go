package settle

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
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

// The columns from seller to end are filled for energy trades only.
const csvHeader = "position,id,time,author,to,kind,seller,buyer,price_millionths_per_kwh,amount_wh,start,end,refusal,data,count,checksum\n"

// A Writer writes each line with one call, and keeps nothing back.
type Writer struct {
	out    io.Writer
	layout Format
	count  uint64 // of the trades in the output
}

// NewWriter starts a new output.
func NewWriter(out io.Writer, format Format) (w *Writer, err error) {
	if format == CSV {
		_, err = io.WriteString(out, csvHeader)
	}
	return &Writer{out: out, layout: format}, err
}

// A record is what both formats say of a trade.
type record struct {
	deal.Record
	Count uint64 `json:"count"` // of the trades in the output, up to this one
}

// Write adds one trade, with the verdict that deal.Judge gave it.
func (w *Writer) Write(t *client.Trade, v deal.Verdict) error {
	r := record{deal.NewRecord(t, v), w.count + 1}
	fields, err := w.layout.fields(&r)
	if err != nil {
		return err
	}
	if _, err := w.out.Write(append(fields, w.layout.ending(fields)...)); err != nil {
		return err
	}
	w.count++
	return nil
}

// fields returns a line without its ending.
func (f Format) fields(r *record) ([]byte, error) {
	if f == JSON {
		line, err := json.Marshal(r)
		return bytes.TrimSuffix(line, []byte("}")), err
	}
	parties, terms := make([]string, 2), make([]string, 6)
	if !r.Malformed && r.Kind != energy.KindWrittenOff {
		parties = []string{cmp.Or(r.AuthorName, r.Author.String()), cmp.Or(r.ToName, r.To.String())}
	}
	if s := r.OneSided; s != nil {
		terms = []string{s.Seller, s.Buyer, fmt.Sprint(s.Price), fmt.Sprint(s.AmountWh), s.Start.Format(time.RFC3339), s.End.Format(time.RFC3339)}
	}
	// No field can hold a comma, a quote or a line break, so none needs quoting.
	line := fmt.Appendf(nil, "%d,%v,%s,%s,%s,%s,%s,", r.Position, r.ID, r.Time.Format(time.RFC3339Nano),
		strings.Join(parties, ","), r.Kind, strings.Join(terms, ","), r.Refusal)
	return fmt.Appendf(base64.StdEncoding.AppendEncode(line, r.Data), ",%d", r.Count), nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ending returns what follows a line's fields: their CRC-32C, and a line break. Its
// length depends on the format alone.
func (f Format) ending(fields []byte) string {
	layout := ",%08x\n"
	if f == JSON {
		layout = `,"checksum":"%08x"}` + "\n"
	}
	return fmt.Sprintf(layout, crc32.Checksum(fields, castagnoli))
}

// intact reports whether a whole line ends in its checksum.
func (f Format) intact(line []byte) bool {
	split := len(line) - len(f.ending(nil))
	return split > 0 && string(line[split:]) == f.ending(line[:split])
}

// A mark is what a later run needs to know of a line.
type mark struct {
	Position uint64
	ID       client.ID
	Count    uint64

	start, end int64 // offsets in the file
}

// parse returns the mark of a whole line that starts at an offset, if it is a settled trade.
// The checksum shows that Write made the line, so its first two fields and its last are cut out, and the rest is not decoded.
func (f Format) parse(line []byte, start int64) (m mark, ok bool) {
	if !f.intact(line) {
		return m, false
	}
	m.start, m.end = start, start+int64(len(line))
	fields := line[:bytes.LastIndexByte(line, ',')]
	position, rest, _ := bytes.Cut(fields, []byte(","))
	id, rest, _ := bytes.Cut(rest, []byte(","))
	count := rest[bytes.LastIndexByte(rest, ',')+1:]

	var badPosition, badCount error
	m.Position, badPosition = strconv.ParseUint(string(valueOf(position)), 10, 64)
	m.Count, badCount = strconv.ParseUint(string(valueOf(count)), 10, 64)
	return m, errors.Join(badPosition, badCount, m.ID.UnmarshalText(valueOf(id))) == nil
}

// valueOf returns a field without the name and the quotes that it has in JSON.
func valueOf(field []byte) []byte {
	return bytes.Trim(field[bytes.IndexByte(field, ':')+1:], `"`)
}
