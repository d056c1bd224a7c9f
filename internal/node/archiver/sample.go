package archiver

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
)

// samplePause is the time between a dealer's samples, in waits. By default 64 dealers take about two a minute between them.
const samplePause = 6

// A sample is how many seats could show their column of the batch with one position. The zero sample is of nothing.
type sample struct {
	position uint64
	seats    int
}

// countSeats keeps fewestSeats up to date. No node sees another operator's archive, so a dealer asks all dealers for the
// columns of a batch that it picks by chance, and again for those of the worst so far. Only a new count of that batch replaces
// its old one. A standby goes on asking about one that is at risk, or else the alert would end with its seat.
func (a *Archiver) countSeats(ctx context.Context) {
	loop, size := a.newLoop(ctx), a.Genesis.Size()
	none := sample{seats: int(size)}
	worst := none
	atRisk := func() bool { return worst.seats < 2*size.Threshold()-1 }
	for pause := a.stagger * samplePause; loop.sleep(time.Duration(pause * float64(a.Wait))); pause = samplePause {
		dropped, deals := a.Store.Base().Volumes, a.Host.Deals()
		if dropped == 0 || !deals && !atRisk() {
			continue
		}
		if a.isWrittenOff(worst.position) {
			worst = none
		} else if again, ok := a.sample(ctx, worst.position); ok {
			worst = again
		}
		if r := a.catalogue.At(rand.Uint64N(dropped)); deals && r.Trades() > 0 {
			if other, ok := a.sample(ctx, r.FirstPosition+rand.Uint64N(r.Trades())); ok && other.seats < worst.seats {
				worst = other
			}
		}
		a.fewestSeats.Store(int64(worst.seats))
		if atRisk() {
			a.Log.Warn("too few seats could show their part of an old trade; see the runbook's section \"Archive\"", "position", worst.position, "seats", worst.seats)
		}
		if worst.seats == none.seats {
			worst = none
		}
	}
}

func (a *Archiver) isWrittenOff(position uint64) bool {
	return position > 0 && a.Host.State().WrittenOff.Covers(ledger.Span{First: position, Last: position})
}

// sample counts the seats that hold the batch with a position, or reports that it could not.
func (a *Archiver) sample(ctx context.Context, position uint64) (_ sample, ok bool) {
	if position == 0 || a.isWrittenOff(position) {
		return sample{}, false
	}
	entry, err := a.entryAt(ctx, position)
	if err != nil {
		return sample{}, false // this node's own archive has its alerts
	}
	m, err := a.Reader.Manifest(ctx, a.Store.FirstOrdered(entry.Batch), entry.Batch)
	if err != nil {
		return sample{}, false
	}
	seats, ok := a.Host.CountHolders(ctx, entry.Batch, m)
	return sample{position, seats}, ok
}
