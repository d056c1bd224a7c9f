package archiver

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/watermark"
)

// An expiring bucket has a rule that deletes its files, for as long as that is set.
type expiring struct {
	*bucket
	rule *atomic.Bool
}

func (e expiring) CheckLasts(context.Context) error {
	if e.rule.Load() {
		return archive.ErrUnsafe
	}
	return nil
}

func TestNothingIsDroppedIntoABucketWhoseRulesWouldEmptyIt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b, mem := expiring{newBucket(), new(atomic.Bool)}, disktest.NewMem()
		b.rule.Store(true)
		r.fill(mem, 0)
		m := r.open(mem, 0, b)
		m.KeyMayDelete = true // which excuses only the key
		m.run()
		time.Sleep(settle)
		m.wantDropped(0)
		b.rule.Store(false)
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestAMoveToTheSamePlaceUnderAnotherNameNeverLooksFinished(t *testing.T) {
	for _, fault := range []string{"", full} {
		t.Run("fault="+fault, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				b := newBucket()
				m := r.settled(b)
				b.set(fault)
				m = m.restart(b, elsewhere{b})
				for range 2 * settle / time.Second {
					if c := m.count(); c.unlisted == 0 || c.unproven[1] == 0 {
						t.Fatalf("the gauges say that the old archive may go: %+v", c)
					}
					time.Sleep(time.Second)
				}
				if err := m.Whole(); err != nil {
					t.Errorf("the node still has all its volumes, and says: %v", err)
				}
			})
		})
	}
}

func TestAnArchiveThatWasCopiedIntoTheOtherIsNotTakenForIt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		old, next := newBucket(), elsewhere{newBucket()}
		m := r.settled(old).restart(old, next)
		time.Sleep(settle)
		old.with(func() {
			next.with(func() {
				maps.Copy(next.copies, old.copies)
				maps.Copy(old.copies, next.copies)
			})
		})
		time.Sleep(settle)
		if c := m.count(); c.lost > 0 || c.unlisted > 0 {
			t.Errorf("the move never ends: %+v", c)
		}
	})
}

// A frozen bucket lists its files, and reads none while it is cold.
type frozen struct {
	*bucket
	cold *atomic.Bool
}

func (f frozen) Read(ctx context.Context, c archive.Copy, buf []byte, offset int64) error {
	if f.cold.Load() {
		return errors.New("the object must be restored first")
	}
	return f.bucket.Read(ctx, c, buf, offset)
}

type lockedBuffer struct {
	sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(p)
}

func TestFilesThatCannotBeReadForNowAreNotCalledLost(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := frozen{newBucket(), new(atomic.Bool)}
		m := r.start(0, b)
		time.Sleep(settle)
		m.stop()
		b.cold.Store(true)
		r.peersAway.Store(true) // their archives are as cold
		var log lockedBuffer
		m = r.openMarked(m.fsys, 0, m.Verified(), b)
		m.Log = slog.New(slog.NewTextHandler(&log, nil))
		m.run()
		for range 2 * settle / time.Second {
			if time.Sleep(time.Second); m.count().lost > 0 {
				t.Fatalf("%d volumes are called lost", m.count().lost)
			}
		}
		log.Lock()
		said := log.text.String()
		log.Unlock()
		if strings.Contains(said, "positions_of_lost_volumes") || !strings.Contains(said, "fails to read a volume that it lists") {
			t.Errorf("the log says:\n%s", said)
		}
		if m.count().unreadable == 0 || m.Whole() == nil {
			t.Errorf("nothing shows the fault: %+v, %v", m.count(), m.Whole())
		}
		b.cold.Store(false)
		time.Sleep((maxPutPause + 4) * DefaultWait)
		if c := m.count(); m.Whole() != nil || c.unreadable > 0 || c.unlisted > 0 {
			t.Errorf("once the files can be read: %+v, %v", c, m.Whole())
		}
	})
}

// A samplingHost finds so many holders of every old batch, or cannot ask if that is negative.
type samplingHost struct {
	*member
	holders, asked atomic.Int64
	standby        atomic.Bool
}

func (h *samplingHost) Deals() bool { return !h.standby.Load() }

func (h *samplingHost) CountHolders(context.Context, batch.ID, *batch.Manifest) (int, bool) {
	h.asked.Add(1)
	holders := int(h.holders.Load())
	return holders, holders >= 0
}

func TestOnlyANewCountEndsTheAlarmOfAVolumeAtRisk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		mem := disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, newBucket())
		host := &samplingHost{member: m}
		m.Host = host
		m.run()
		for _, step := range []struct {
			standby       bool
			holders, want int64
		}{{false, 2, 2}, {false, -1, 2}, {true, -1, 2}, {true, 2, 2}, {true, 4, 4}} {
			host.standby.Store(step.standby)
			host.holders.Store(step.holders)
			time.Sleep(2 * time.Hour)
			if got := m.fewestSeats.Load(); got != step.want {
				t.Fatalf("the gauge is %d after %+v", got, step)
			}
		}
		asked := host.asked.Load()
		if time.Sleep(2 * time.Hour); host.asked.Load() != asked {
			t.Error("a standby goes on asking when nothing is at risk")
		}
	})
}

func TestARestartKeepsTheAlarmOfAVolumeAtRisk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		mem, b := disktest.NewMem(), newBucket()
		r.fill(mem, 0)
		var mark watermark.Verified
		before := int64(4)
		for _, step := range []struct{ holders, want int64 }{{2, 2}, {-1, 2}, {4, 4}, {-1, 4}} {
			m := r.openMarked(mem, 0, mark, b)
			if got := m.fewestSeats.Load(); got != before {
				t.Fatalf("the gauge was %d, and is %d after a restart", before, got)
			}
			host := &samplingHost{member: m}
			host.holders.Store(step.holders)
			m.Host = host
			m.run()
			time.Sleep(2 * time.Hour)
			m.stop()
			if before, mark = m.fewestSeats.Load(), m.Verified(); before != step.want {
				t.Fatalf("the gauge is %d after %+v", before, step)
			}
		}
	})
}
