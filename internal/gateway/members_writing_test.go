package gateway

import (
	"log/slog"
	"path/filepath"
	"testing"
)

type onLog func()

func (do onLog) Write(line []byte) (int, error) {
	do()
	return len(line), nil
}

// A write that fails is logged before it ends, so the log shows what is locked in the midst of one.
func TestAStuckWriteOfTheRosterHoldsUpNoReload(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:2], r.authority)
	m := &members{genesis: r.genesis, path: r.roster}
	_, err := m.reload()
	r.must(err)
	lines := 0
	m.log = slog.New(slog.NewTextHandler(onLog(func() {
		lines++
		if !m.reloading.TryLock() {
			t.Error("a reload would wait for the write")
			return
		}
		m.reloading.Unlock()
	}), nil))
	m.path = filepath.Join(t.TempDir(), "missing", "roster.json")
	m.unsaved.Store(m.roster.Load())
	m.save()
	if lines == 0 || !m.unwritable {
		t.Error("the write did not fail")
	}
}
