package settle

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/digest"
)

// In CSV the columns from seller to end are filled for energy trades only. A deal has columns of its own,
// because a program may sum the others line by line, and a deal counts once for all its lines.
const (
	tradeColumns = "position,id,time,author,to,kind,seller,buyer,price_millionths_per_kwh,amount_wh,start,end,refusal,data"
	dealColumns  = ",deal,deal_seller,deal_buyer,deal_price_millionths_per_kwh,deal_amount_wh,deal_start,deal_end,ends_deal"
)

// shortCSV is the format of a file that was begun before deals had columns. Its lines must stay alike, so it goes on without them.
const shortCSV Format = "csv without the columns of deals"

// columns returns those that are of the trade, and not of the file.
func (f Format) columns() string {
	if f == shortCSV {
		return tradeColumns
	}
	return tradeColumns + dealColumns
}

// csvHeader has two more columns in the file of a shard, unless a build that wrote no Origin began that.
func (f Format) csvHeader(ofShard bool) string {
	if ofShard {
		return f.columns() + ",shard,ledger,count,checksum\n"
	}
	return f.columns() + ",count,checksum\n"
}

// An Origin is what each line of a shard says of its file. The shards of one ledger have no trade in common,
// so nothing else shows that they belong together. It is zero in the lines of a whole settlement.
type Origin struct {
	Shard  client.Shard
	Ledger digest.Hash
}

func (o Origin) known() bool { return o.Shard != client.Shard{} }

func (f Format) header(o Origin) string {
	if f == JSON {
		return ""
	}
	return f.csvHeader(o.known())
}

// begins reports whether text could be the start of a file.
func (f Format) begins(text []byte) bool {
	start := tradeColumns
	if f == JSON {
		start = `{"position":`
	}
	return strings.HasPrefix(start, string(text)) || bytes.HasPrefix(text, []byte(start))
}

// finish appends to a trade's fields its origin, the number of trades in the output up to this one, and the ending.
func (f Format) finish(fields []byte, o Origin, count uint64) []byte {
	originLayout, countName := ",%v,%v", ","
	if f == JSON {
		originLayout, countName = `,"shard":"%v","ledger":"%v"`, `,"count":`
	}
	if o.known() {
		fields = fmt.Appendf(fields, originLayout, o.Shard, o.Ledger)
	}
	fields = strconv.AppendUint(append(fields, countName...), count, 10)
	return append(fields, f.ending(fields)...)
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

// A mark is what a later run needs to know of a line.
type mark struct {
	Position uint64
	ID       client.ID
	Time     time.Time
	Count    uint64
	Lost     bool // it is of a trade that was written off
	Origin

	start, end int64 // offsets in the file
	trade      int   // the length of the fields that are of the trade, and not of the file
}

// parse returns the mark of a whole line that starts at an offset, if it is a settled trade.
// The checksum shows that Write made the line, so its first and last fields are cut out, and the rest is not decoded.
func (f Format) parse(line []byte, start int64) (m mark, ok bool) {
	split := len(line) - len(f.ending(nil))
	if split <= 0 || string(line[split:]) != f.ending(line[:split]) {
		return m, false
	}
	fields, count := cutLast(line[:split])
	var badPosition, badCount, badOrigin error
	if rest, ledger := cutLast(fields); bytes.HasPrefix(ledger, []byte(`"ledger":`)) || f != JSON && bytes.Count(fields, []byte(",")) > strings.Count(f.columns(), ",") {
		var shard []byte
		fields, shard = cutLast(rest)
		badOrigin = errors.Join(m.Shard.UnmarshalText(f.valueOf(shard)), m.Ledger.UnmarshalText(f.valueOf(ledger)))
	}
	m.start, m.end, m.trade = start, start+int64(len(line)), len(fields)
	position, rest, _ := bytes.Cut(fields, []byte(","))
	id, rest, _ := bytes.Cut(rest, []byte(","))
	saved, rest, _ := bytes.Cut(rest, []byte(","))
	m.Lost = bytes.HasPrefix(rest, []byte(`"kind":"written_off"`)) || bytes.HasPrefix(rest, []byte(",,written_off,")) // it has no parties
	m.Time, _ = time.Parse(time.RFC3339Nano, string(f.valueOf(saved)))                                                // only a merge looks at it
	m.Position, badPosition = strconv.ParseUint(string(f.valueOf(position)), 10, 64)
	m.Count, badCount = strconv.ParseUint(string(f.valueOf(count)), 10, 64)
	return m, errors.Join(badPosition, badCount, badOrigin, m.ID.UnmarshalText(f.valueOf(id))) == nil
}

// maxField is over the length of any field that is not of the trade.
const maxField = 128

// cutLast returns the last of some fields, and those before it. It finds none in a trade's long data.
func cutLast(fields []byte) (before, last []byte) {
	near := max(len(fields)-maxField, 0)
	comma := bytes.LastIndexByte(fields[near:], ',')
	if comma < 0 {
		return fields, nil
	}
	return fields[:near+comma], fields[near+comma+1:]
}

// valueOf returns a field without the name and the quotes that it has in JSON.
func (f Format) valueOf(field []byte) []byte {
	if f != JSON {
		return field
	}
	return bytes.Trim(field[bytes.IndexByte(field, ':')+1:], `"`)
}
