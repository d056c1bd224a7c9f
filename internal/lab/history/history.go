// Package history is the record of a run: what each client sent and got, and
// when. It judges nothing, so that a checker can be written from the promises
// alone.
//
// The long lists hold no pointers, which keeps the garbage collector of a
// running load from walking them.
package history

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// A History is the record of one part of a load, or of several merged. All its
// times count from Start.
type History struct {
	Start    time.Time
	Bodies   Bodies
	Trades   []Trade
	Resends  []Trade // second submissions, each through another gateway
	Endings  []Trade // cancellations, each with the Index, From and To of its deal
	Lookups  []Lookup
	Reads    []Read
	Settled  []Settled // in the order in which they came
	Receipts []Receipt // a sample
	Failures []Failure // indexed by Outcome, less one

	Heard   []Heard
	Watches []Watch
	Outages []Outage
	Calls   uint64 // by members to gateways, to save and hear of their trades

	Bad      []BadTrade
	Setbacks map[Setback]int // attempts at an honest trade that failed, whatever came of it
	Faults   []Fault         // in the workload's order
	Outside  []ID            // trades that another tool says it saved
}

// An ID names a trade on the ledger.
type ID = [20]byte

// A Trade is one submission. If the load fell so far behind that it was never
// made, its ID is zero.
type Trade struct {
	Index            uint64 // in the schedule; it fixes the body
	From, To         int32  // controllers
	Bytes            int32
	Part             int32 // of the load; its clock gave the times
	Due, Began, Done time.Duration
	ID               ID
	Outcome          Outcome
	Position         uint64 // from the verified receipt
	Calls            Calls

	// These are zero for a plain trade, whose body follows from its Index.
	Kind      Kind
	NoteBytes int32
	Deal      DealID
	Body      Sum
}

// Calls says when a trade's author called gateways for it.
type Calls struct {
	First, Last time.Duration // when those began
	Count       int32
}

// A Setback is the code with which an attempt at one gateway ended.
type Setback struct {
	Gateway string
	Code    code.Code
}

// Blames reports whether the gateway found fault with the trade or its author.
func (s Setback) Blames() bool {
	return s.Code == code.BadShare || s.Code == code.Malformed || s.Code == code.TooLarge || s.Code == code.Throttled
}

// A Lookup asks one gateway for a trade, the moment that its receipt has come.
type Lookup struct {
	Trade    uint64 // its Index
	Gateway  string
	Outcome  Outcome
	Position uint64
}

// A Read is one attempt to rebuild a saved trade.
type Read struct {
	Index            uint64 // in the schedule of reads
	Trade            uint64 // the trade's Index, or NoTrade
	Reader           int32  // a controller, who may be a stranger to the trade
	Due, Began, Done time.Duration
	Outcome          Outcome
	Got              Content
}

// NoTrade is the Trade of a read that failed because nothing was ever saved.
const NoTrade = math.MaxUint64

// Settled is one line of the settlement stream.
type Settled struct {
	Position uint64
	ID       ID
	Done     time.Duration
	Outcome  Outcome
	Got      Content
}

// Content is a rebuilt trade.
type Content struct {
	From, To int32 // controllers, or -1 for anybody else
	Body     Sum
}

// A Receipt is kept as the client would hand it to a third party.
type Receipt struct {
	Trade uint64 // its Index
	JSON  []byte
}

// An Outcome is OK, or stands for a Failure.
type Outcome uint16

const OK Outcome = 0

// A Failure is a code that clients got, with the first message that bore it.
type Failure struct {
	Code    code.Code
	Example string
}

// Unanswered is the code of whatever was still waiting when the run ended.
const Unanswered code.Code = "unanswered"

// Failure returns what o stands for, which is zero for OK.
func (h *History) Failure(o Outcome) Failure {
	if o == OK {
		return Failure{}
	}
	return h.Failures[o-1]
}

// outcome returns the Outcome that stands for f's code.
func (h *History) outcome(f Failure) Outcome {
	if f.Code == "" {
		return OK
	}
	for i, known := range h.Failures {
		if known.Code == f.Code {
			return Outcome(i + 1)
		}
	}
	h.Failures = append(h.Failures, f)
	return Outcome(len(h.Failures))
}

// Merge adds another part of the same load to h.
func (h *History) Merge(part *History) error {
	if !h.Start.Equal(part.Start) || h.Bodies != part.Bodies {
		return code.BadConfig.Errorf("the parts are of different runs; give every part the same cluster and start time")
	}
	translate := func(o *Outcome) { *o = h.outcome(part.Failure(*o)) }
	h.Trades = appendEach(h.Trades, part.Trades, func(t *Trade) { translate(&t.Outcome) })
	h.Resends = appendEach(h.Resends, part.Resends, func(t *Trade) { translate(&t.Outcome) })
	h.Endings = appendEach(h.Endings, part.Endings, func(t *Trade) { translate(&t.Outcome) })
	h.Outages = appendEach(h.Outages, part.Outages, func(p *Outage) { translate(&p.Outcome) })
	h.Heard, h.Watches, h.Calls = append(h.Heard, part.Heard...), append(h.Watches, part.Watches...), h.Calls+part.Calls
	h.Lookups = appendEach(h.Lookups, part.Lookups, func(l *Lookup) { translate(&l.Outcome) })
	h.Reads = appendEach(h.Reads, part.Reads, func(r *Read) { translate(&r.Outcome) })
	h.Settled = appendEach(h.Settled, part.Settled, func(s *Settled) { translate(&s.Outcome) })
	h.Bad = appendEach(h.Bad, part.Bad, func(t *BadTrade) { translate(&t.Outcome) })
	for s, n := range part.Setbacks {
		h.setback(s, n)
	}
	h.Receipts = append(h.Receipts, part.Receipts...)
	return nil
}

func (h *History) setback(s Setback, n int) {
	if h.Setbacks == nil {
		h.Setbacks = make(map[Setback]int)
	}
	h.Setbacks[s] += n
}

func appendEach[T any](to, from []T, adjust func(*T)) []T {
	to = append(to, from...)
	for i := range from {
		adjust(&to[len(to)-len(from)+i])
	}
	return to
}

// Bodies is the key from which a run's trades are made. Each body is a stretch
// of an AES key stream: as good as random, and never needing to be kept.
type Bodies [32]byte

// Body returns the body of the index-th trade.
func (b *Bodies) Body(index uint64, size int) []byte {
	block, err := aes.NewCipher(b[:])
	if err != nil {
		panic(err)
	}
	var iv [aes.BlockSize]byte
	binary.BigEndian.PutUint64(iv[:], index)
	body := make([]byte, size)
	cipher.NewCTR(block, iv[:]).XORKeyStream(body, body)
	return body
}

// A Sum stands for a body.
type Sum [16]byte

// SumOf returns the first half of body's SHA-256.
func SumOf(body []byte) Sum {
	sum := sha256.Sum256(body)
	return Sum(sum[:])
}
