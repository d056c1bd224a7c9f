package archiver

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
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
	none, worst := sample{seats: int(size)}, a.recallSample()
	stored := worst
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
		alarm := none
		if atRisk() {
			alarm = worst
			a.Log.Warn("too few seats could show their part of an old trade; see the runbook's section \"Archive\"", "position", worst.position, "seats", worst.seats)
		}
		if alarm != stored && a.storeSample(ctx, alarm) {
			stored = alarm
		}
		a.fewestSeats.Store(int64(worst.seats))
		if worst.seats == none.seats {
			worst = none
		}
	}
}

// Code implements wire.Value.
func (s *sample) Code(c *wire.Codec) {
	version := uint8(1)
	if c.U8(&version); version != 1 {
		c.Fail("version %d", version)
	}
	c.U64(&s.position)
	c.Int(&s.seats, quorum.MaxSeats)
}

// recallSample returns the sample that an earlier run found at risk, or else one of nothing that every seat has.
func (a *Archiver) recallSample() (s sample) {
	data, err := disk.Read(a.FS, a.RiskFile)
	if err != nil || wire.Unmarshal(data, &s) != nil {
		return sample{seats: int(a.Genesis.Size())}
	}
	return s
}

// storeSample reports whether a restart would recall s.
func (a *Archiver) storeSample(ctx context.Context, s sample) bool {
	err := disk.Replace(a.FS, a.RiskFile, wire.Marshal(&s))
	a.warn(ctx, "could not note which old trade is at risk", err)
	return err == nil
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
