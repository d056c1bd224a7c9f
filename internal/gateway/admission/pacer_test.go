package admission

import (
	"testing"
	"time"
)

func TestBulkDataTakesWhatTradesLeave(t *testing.T) {
	p, now := NewPacer(), start
	lastSecond := func(yield bool, span time.Duration) (sent int) {
		for end := now.Add(span); now.Before(end); now = now.Add(Tick) {
			for p.AllowN(now, 64<<10) {
				if end.Sub(now) <= time.Second {
					sent += 64 << 10
				}
			}
			p.Adjust(yield, now)
		}
		return sent
	}
	if sent := lastSecond(false, 10*time.Second); sent < 10*restingBulk {
		t.Errorf("beside prompt trades, %d bytes were sent in a second", sent)
	}
	if sent := lastSecond(true, 4*time.Second); sent != leastBulk {
		t.Errorf("beside slow trades, %d bytes were sent in a second", sent)
	}
}

func TestNoBurstOfBulkDataPassesSlowTrades(t *testing.T) {
	p := NewPacer()
	p.Adjust(true, start)
	if p.AllowN(start, 2*leastBulk) || !p.AllowN(start, leastBulk) {
		t.Error("want one page to go at once, and no more")
	}
}
