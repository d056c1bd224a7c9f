package history

import (
	"encoding/binary"
	"time"
)

// A Kind is what a trade is to its parties.
type Kind uint8

const (
	Plain  Kind = iota // it is neither a deal nor the end of one
	Deal               // it accepts an offer
	Cancel             // both parties take a deal back
	Other              // any other verdict, which no honest trade of the lab's should get
)

// A DealID names a deal, whichever trade accepts or ends it.
type DealID = [32]byte

// Sent returns what a reader of the trade must get.
func (h *History) Sent(t *Trade) Content {
	if t.Kind != Plain {
		return Content{t.From, t.To, t.Body}
	}
	return Content{t.From, t.To, SumOf(h.Bodies.Body(t.Index, int(t.Bytes)))}
}

// Excerpt returns up to size bytes that are in the trade's body and in no other. A deal with no note has none.
func (h *History) Excerpt(t *Trade, size int) []byte {
	if t.Kind != Plain {
		return h.Bodies.Note(t.Index, min(size, int(t.NoteBytes)))
	}
	return h.Bodies.Body(t.Index, min(size, int(t.Bytes)))
}

// Note returns the random text that pads the index-th deal.
func (b *Bodies) Note(index uint64, size int) []byte {
	note := b.Body(index, size)
	for i := range note {
		note[i] = '0' + note[i]&63
	}
	return note
}

// A Sale is what a deal's parties agree on.
type Sale struct {
	Seller, Buyer int32 // controllers
	Price         int64 // in millionths for a kWh
	AmountWh      uint64
	Start, End    time.Time // of delivery
}

const (
	deliverySlot  = 15 * time.Minute
	deliverySlots = 96
	// saleIndexes keeps the stream that a deal's figures are drawn from apart from that of its note.
	saleIndexes = 1 << 61
)

// Deliveries returns the period within which all the deals of a load that began at start deliver.
func Deliveries(start time.Time) (from, to time.Time) {
	from = start.Truncate(time.Hour).Add(2 * time.Hour).UTC()
	return from, from.Add(deliverySlots * deliverySlot)
}

// Sale returns the terms of a deal in a load that began at start. Every price and amount takes the same room in a body.
func (b *Bodies) Sale(start time.Time, t *Trade) Sale {
	random := b.Body(saleIndexes+t.Index, 6)
	first, _ := Deliveries(start)
	s := Sale{
		Seller: t.To, Buyer: t.From,
		Price: 70_000 + int64(binary.BigEndian.Uint16(random)), AmountWh: 256 + uint64(binary.BigEndian.Uint16(random[2:])/2),
		Start: first.Add(time.Duration(random[4]%deliverySlots) * deliverySlot),
	}
	s.End = s.Start.Add(deliverySlot)
	if random[5]%2 == 1 {
		s.Seller, s.Buyer = s.Buyer, s.Seller
	}
	return s
}

// Heard is one item that a member's inbox gave, once the member had verified and opened it.
type Heard struct {
	Member      int32
	Part        int32         // of the load; its clock gave the times
	Asked, Done time.Duration // when the watch last dialled an office, and when it gave the item
	Dated       time.Duration // the time of its block
	Through     uint64        // the cursor that came with it
	Position    uint64
	ID          ID
	Kind        Kind
	Got         Content

	Repeats, EndedBy uint64 // the office's word
}

// A Watch is how far one member had followed its inbox by the end.
type Watch struct {
	Member, Part int32
	Cursor       uint64        // up to which it was told that it had all its trades
	Whole        time.Duration // it was told that it had all that had a receipt by then
}

// An Outage is a watch's report that its office has failed, or is behind.
type Outage struct {
	Member  int32
	Next    int32 // the site of the office that the member then turned to, or stayed with
	Done    time.Duration
	Outcome Outcome
}
