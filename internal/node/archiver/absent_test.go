package archiver

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A measured disk has as much room as the test says.
type measured struct {
	disk.FS
	free atomic.Uint64
}

func (d *measured) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 30}, nil
}

// keeping returns a node that has dropped its volumes while another was absent.
func (r *rig) keeping(b *bucket) (*member, *measured) {
	fsys := &measured{FS: disktest.NewMem()}
	fsys.free.Store(1 << 30)
	r.absent.Store(true)
	r.fill(fsys, 0)
	m := r.open(fsys, 0, b).run()
	time.Sleep(settle)
	m.wantDropped(droppable)
	return m, fsys
}

func (m *member) wantKept(when string, want bool) {
	m.rig.t.Helper()
	if _, err := m.fsys.Stat("/kept"); (err == nil) != want {
		m.rig.t.Errorf("%s, volumes are kept: %v", when, !want)
	}
}

func TestVolumesAreKeptUntilAnAbsentNodeHasHadTimeToFetchThem(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m, _ := r.keeping(b)
		b.set(down)
		m = m.restart(b)
		time.Sleep(2 * returnWaits * DefaultWait)
		r.absent.Store(false)
		time.Sleep(returnWaits / 2 * DefaultWait)
		first := r.firstEntry()
		_, err := m.Reader.Block(t.Context(), first.Height)
		ok(t, err)
		_, err = m.Reader.Columns(t.Context(), first.Height, first.Batch, m.seat)
		if ok(t, err); m.Whole() == nil {
			t.Error("what it keeps passes for its archive")
		}
		time.Sleep(returnWaits * DefaultWait)
		m.wantKept("long after the return", false)
	})
}

func TestKeptVolumesGiveWayAsTheDiskFills(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		m, fsys := r.keeping(newBucket())
		m.wantKept("with room", true)
		fsys.free.Store(1 << 10)
		time.Sleep(2 * m.poll())
		m.wantKept("without room", false)
		m.wantWhole()
	})
}

func TestNothingIsKeptForANodeThatIsBackBeforeADrop(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.absent.Store(true)
		m := r.start(0, newBucket())
		time.Sleep(2 * m.poll())
		r.absent.Store(false)
		for m.Store.Base().Volumes == 0 {
			time.Sleep(m.poll())
		}
		m.wantKept("after the drop", false)
	})
}

func TestNothingIsKeptForAnOverdueNodeThatFollowsTheLedger(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.following.Store(true)
		m, _ := r.keeping(newBucket())
		m.wantKept("after the drops", false)
	})
}
