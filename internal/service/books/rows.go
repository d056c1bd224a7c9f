package books

import (
	"database/sql"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/sealed/energy"
)

// A row is one of any table but sums.
type row interface {
	table() string
	// fields points to its columns in the schema's order, without the checksum that follows them.
	fields() []any
	// enter tells add each list that it is in, and what it adds to that list's sum.
	enter(checksum int64, add func(list, int64))
}

// An optional is text that is NULL when it is empty.
type optional string

func (o *optional) Scan(value any) error {
	var text sql.NullString
	err := text.Scan(value)
	*o = optional(text.String)
	return err
}

// checksumOf hashes a row's fields. It guards against faults, and not against whoever may write to the database.
func checksumOf(fields ...any) int64 {
	data := make([]byte, 0, 256)
	number := func(n int64) { data = binary.LittleEndian.AppendUint64(data, uint64(n)) }
	for _, field := range fields {
		switch f := field.(type) {
		case *int64:
			number(*f)
		case *string:
			number(int64(len(*f)))
			data = append(data, *f...)
		case *optional:
			number(int64(len(*f)))
			data = append(data, *f...)
		case *[]byte:
			number(int64(len(*f)))
			data = append(data, *f...)
		default:
			panic("books: a column of an unknown type")
		}
	}
	return int64(xxhash.Sum64(data) % modulus)
}

// appendValues appends all of a row's columns, as the arguments of a statement.
func appendValues(args []any, r row) []any {
	fields := r.fields()
	for _, field := range fields {
		var value any
		switch f := field.(type) {
		case *int64:
			value = *f
		case *string:
			value = *f
		case *optional:
			if *f != "" {
				value = string(*f)
			}
		case *[]byte:
			if *f != nil {
				value = *f
			}
		}
		args = append(args, value)
	}
	return append(args, checksumOf(fields...))
}

// positionOf returns the key of a row of any table but office.
func positionOf(r row) int64 { return *r.fields()[0].(*int64) }

// uniqueDeal returns a row's deal if its table has each deal once, and otherwise nil.
func uniqueDeal(r row) []byte {
	switch r := r.(type) {
	case *sale:
		return r.deal
	case *ending:
		return r.deal
	}
	return nil
}

// A head is the one row of the table office.
type head struct {
	version   int64
	ledger    []byte
	position  int64
	unchecked int64 // the rows after position and up to this one are of version 1: see migrate.go
	total     int64 // of every list's sum
}

func (*head) table() string                  { return "office" }
func (*head) enter(int64, func(list, int64)) {}

func (h *head) fields() []any {
	return []any{&h.version, &h.ledger, &h.position, &h.unchecked, &h.total}
}

// A trade is a row of trades.
type trade struct {
	position, timeMs              int64
	id, deal                      []byte
	kind                          string
	refusal, author, counterparty optional
}

func (*trade) table() string { return "trades" }

func (t *trade) fields() []any {
	return []any{&t.position, &t.id, &t.timeMs, &t.kind, &t.refusal, &t.author, &t.counterparty, &t.deal}
}

// enter adds only what the index holds, so that it can be checked without the rows.
func (t *trade) enter(_ int64, add func(list, int64)) {
	switch energy.Kind(t.kind) {
	case energy.KindRefused, energy.KindMalformed, energy.KindWrittenOff:
		add(leftOutList, checksumOf(&t.position, &t.kind))
	}
}

// A delivery is where the rows about one sale lie in the indexes by delivery: see classOf.
type delivery struct{ class, start int64 }

func (s *sale) table() string {
	if s.oneSided {
		return "one_sided"
	}
	return "deals"
}

func (s *sale) fields() []any {
	fields := []any{&s.position, &s.price, &s.wh, &s.start, &s.end, &s.class, &s.seller, &s.buyer, &s.deal}
	if s.oneSided {
		return fields[:len(fields)-1]
	}
	return fields
}

func (s *sale) enter(checksum int64, add func(list, int64)) {
	add(byDelivery(s, s.delivery), checksum)
	add(byPosition(s, s.position), checksum)
	if !s.oneSided {
		add(byExpiry(s.deal), checksum)
	}
}

// A void is a row of voids.
type void struct {
	position     int64
	deal, reason []byte // PostgreSQL's text cannot hold a NUL
	sentTo       string
	delivery
}

func (*void) table() string { return "voids" }

func (v *void) fields() []any {
	return []any{&v.position, &v.deal, &v.sentTo, &v.reason, &v.class, &v.start}
}

func (v *void) enter(checksum int64, add func(list, int64)) { add(byDelivery(v, v.delivery), checksum) }

// A change is a row of changes: any trade about a deal but its first acceptance.
type change struct {
	position     int64
	deal, reason []byte
	kind         string
	sentTo       optional // of a void or an adjustment
	alone        int64    // 1 if it takes effect with no trade to the other party
	revision, wh int64    // of an adjustment
	delivery
}

func (*change) table() string { return "changes" }

func (c *change) fields() []any {
	return []any{&c.position, &c.deal, &c.kind, &c.sentTo, &c.alone, &c.revision, &c.wh, &c.reason, &c.class, &c.start}
}

func (c *change) enter(checksum int64, add func(list, int64)) {
	add(byDelivery(c, c.delivery), checksum)
	add(byPosition(c, c.position), checksum)
	if c.toOneParty() {
		add(aloneList, checksum)
	}
}

// An ending is a row of endings.
type ending struct {
	position int64
	deal     []byte
	kind     string
	delivery
}

func (*ending) table() string   { return "endings" }
func (e *ending) fields() []any { return []any{&e.position, &e.deal, &e.kind, &e.class, &e.start} }

func (e *ending) enter(checksum int64, add func(list, int64)) {
	add(byDelivery(e, e.delivery), checksum)
	add(byPosition(e, e.position), checksum)
}
