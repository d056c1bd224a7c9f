package agenda

import (
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
)

// ClockSlack is how far a proposer's clock may be from a voter's.
const ClockSlack = 10 * time.Second

// A sighting is when this dealer got a block.
type sighting struct {
	height uint64
	at     time.Time
}

// Saw notes when this dealer got its latest block.
func (a *Agenda) Saw(height uint64, now time.Time) { a.tip = sighting{height, now} }

// sinceTip returns how long this dealer has had the last block of s.
func (a *Agenda) sinceTip(s *ledger.State, now time.Time) time.Duration {
	if a.tip.at.IsZero() || a.tip.height != s.Tip.Height {
		return 0
	}
	return max(now.Sub(a.tip.at), 0)
}

// date returns the time that this dealer gives to the block after s, in Unix milliseconds.
//
// That is its own clock, unless wrong clocks have dated the ledger far ahead. A block's time
// never runs backwards, and if it stood still no handover would fall due. So it then advances
// at half speed until true time overtakes it. The other half is the margin for voters that
// got the last block later than the proposer did.
func (a *Agenda) date(s *ledger.State, now time.Time) uint64 {
	if s.Tip.TimeMs <= uint64(now.Add(2*ClockSlack).UnixMilli()) {
		return uint64(now.UnixMilli())
	}
	return s.Tip.TimeMs + uint64(a.sinceTip(s, now).Milliseconds()/2)
}

// CheckDate refuses the time of a proposed block after s if it is ahead of this dealer's
// clock, and also further from the last block than this dealer has waited. So liars cannot
// add to the lead of a ledger that is dated ahead.
func (a *Agenda) CheckDate(s *ledger.State, timeMs uint64, now time.Time) error {
	byClock := uint64(now.Add(ClockSlack).UnixMilli())
	byWait := s.Tip.TimeMs + uint64(a.sinceTip(s, now).Milliseconds())
	if timeMs > max(byClock, byWait) {
		return code.BadBlock.Errorf("it is dated %v ahead of this clock", time.UnixMilli(int64(timeMs)).Sub(now))
	}
	return nil
}
