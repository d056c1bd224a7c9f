package custody

import (
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A stagger spreads the rekeys that follow a handover over as long a time as its notice took. Each costs its
// node several syncs and every node two signatures, so hundreds at once would slow the new committee's first blocks.
type stagger struct {
	epoch uint64
	until time.Time
}

// noticeOf returns how much notice of a closing the ledger gives.
func noticeOf(s *ledger.State) time.Duration {
	return time.Duration(s.Handover.Rules().NoticeMs(s.Tip.End()-1)) * time.Millisecond
}

// waits reports whether the node's routine rekey should wait.
func (g *stagger) waits(s *ledger.State, now time.Time) bool {
	if s.Tip.Epoch != s.Committee.Epoch {
		return true // no block could hold it before the first, which its syncs would delay
	}
	if g.epoch != s.Committee.Epoch {
		spread := noticeOf(s)
		// The trades that met the closing are sent again first.
		g.epoch, g.until = s.Committee.Epoch, now.Add(spread/5+random.Duration(spread+1))
	}
	return now.Before(g.until)
}
