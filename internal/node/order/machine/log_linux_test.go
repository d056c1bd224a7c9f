package machine

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// badSector puts at path a file that opens, and fails every read and write with EIO.
func badSector(t *testing.T, path string) {
	if err := errors.Join(os.RemoveAll(path), os.Symlink("/proc/self/mem", path)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.ReadFile(path); !errors.Is(err, syscall.EIO) {
		t.Skipf("this system cannot stand in for a bad sector: %v", err)
	}
}

func TestStartsFromALogWithABadSector(t *testing.T) {
	for name, c := range map[string]struct {
		whole, bad string // suffixes of the log's path
		kept       bool
	}{
		"in the only file":        {".gone", "", false},
		"after a rotated file":    {".000", "", true},
		"before the current file": {"", ".000", false},
	} {
		t.Run(name, func(t *testing.T) {
			s, log := lockedLog(t)
			if err := os.WriteFile(s.path+c.whole, log, 0o600); err != nil {
				t.Fatal(err)
			}
			badSector(t, s.path+c.bad)
			for start := range 2 {
				history := s.start()
				if kept := len(history.Blocks) > 0; kept != c.kept || (history.Unreadable != nil) != (start == 0) {
					t.Errorf("start %d: the locked block was kept: %v; unreadable: %v", start, kept, history.Unreadable)
				}
				s.await(event{wait: ForProposal})
				s.Stop()
			}
		})
	}
}

// A log that cannot be opened may be whole, as when the process is out of descriptors.
func TestALogThatCannotBeOpenedIsKept(t *testing.T) {
	s, _ := lockedLog(t)
	if err := errors.Join(os.Remove(s.path), os.Symlink(s.path, s.path)); err != nil {
		t.Fatal(err)
	}
	if _, err := (&Log{Path: s.path}).Recover(s.rules, testHeight); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("got %v, want the error of the open", err)
	}
}
