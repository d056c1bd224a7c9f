package officeapi

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/fate"
)

// StandingProtocol is WatchProtocol with the frames Standing and Losses, which a member of that one would refuse.
const StandingProtocol = "sealed-watch/2"

// WatchProtocols returns what both ends offer, the better first.
func WatchProtocols() []string { return []string{StandingProtocol, WatchProtocol} }

// A Standing completes the next Record or Amended. None is sent if all of it would be zero.
type Standing struct {
	Revision, AmountWh uint64 // of the deal's adjustment that bills count
	Pending            bool   // the trade is half of a void or an adjustment, and would take effect with its other half
	AmendedAt          uint64 // the position in whose place an Amended comes
	Recovered          bool   // the record comes in order, but the ledger has written its place off, so another watch may have passed it by
}

// A Loss is a span of written-off trades that an office has not read, and so cannot give to their parties.
type Loss struct {
	Last    uint64 `json:"last"`     // its last position
	FromMs  uint64 `json:"from_ms"`  // when its first trade was saved
	UntilMs uint64 `json:"until_ms"` // when its last was
}

// Times returns the loss as an offer's fate needs it.
func (l Loss) Times() fate.Loss {
	return fate.Loss{From: time.UnixMilli(int64(l.FromMs)).UTC(), Until: time.UnixMilli(int64(l.UntilMs)).UTC()}
}

// Losses are all that the office has. It comes whenever they change, and before any frame that passes a new one.
// A loss that is no longer among them is over at the next Pong that has a time, since its trades have been sent by then.
type Losses struct{ Spans []Loss }

// JoinLosses returns at most MaxLosses that cover all of two lists.
func JoinLosses(a, b []Loss) []Loss {
	all := slices.Clone(a)
	for _, l := range b {
		if !slices.Contains(all, l) {
			all = append(all, l)
		}
	}
	for ; len(all) > MaxLosses; all = all[1:] {
		all[1] = Loss{max(all[0].Last, all[1].Last), min(all[0].FromMs, all[1].FromMs), max(all[0].UntilMs, all[1].UntilMs)}
	}
	return all
}

// Code implements wire.Value.
func (s *Standing) Code(c *wire.Codec) {
	c.U64(&s.Revision)
	c.U64(&s.AmountWh)
	c.Bool(&s.Pending)
	c.U64(&s.AmendedAt)
	c.Bool(&s.Recovered)
}

// Code implements wire.Value.
func (l *Losses) Code(c *wire.Codec) {
	wire.Each(c, &l.Spans, MaxLosses, func(span *Loss) {
		c.U64(&span.Last)
		c.U64(&span.FromMs)
		c.U64(&span.UntilMs)
	})
}
