package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/plain"
)

// An uploaded roster lies beside the gateway's own until that has caught up, since the authority uploads it only once.
const (
	stagedInfix  = ".staged-"
	stagedFormat = "%d-%x" // its number and digest
)

// keepStaged writes an uploaded roster that is not yet served, unless it is on disk already.
func (m *members) keepStaged(r *member.Roster) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	named := r.Ref()
	path := m.path + stagedInfix + fmt.Sprintf(stagedFormat, named.Number, named.Digest[:8])
	if _, err := os.Stat(path); err == nil || r.Number <= m.roster.Load().Number {
		return nil
	}
	if err := plain.Replace(path, r.JSON()); err != nil {
		m.log.Warn("an uploaded roster cannot be written; make the roster's folder writable", "error", err)
		return code.Unavailable.Errorf("this gateway cannot write roster %d, so a restart would lose it", r.Number)
	}
	return nil
}

// stagedFiles returns the number of the roster in each such file.
func (m *members) stagedFiles() map[string]uint64 {
	dir, own := filepath.Split(m.path)
	entries, _ := os.ReadDir(dir + ".") // a folder that cannot be listed costs only what a full one does
	files := make(map[string]uint64)
	for _, e := range entries {
		var number uint64
		if rest, staged := strings.CutPrefix(e.Name(), own+stagedInfix); staged {
			_, _ = fmt.Sscanf(rest, "%d-", &number)
			files[dir+e.Name()] = number
		}
	}
	return files
}

// loadStaged takes up what an earlier run kept. Like an upload, none is served until a block names it.
func (m *members) loadStaged() {
	for path := range m.stagedFiles() {
		r, err := member.LoadRoster(path, m.genesis)
		if err != nil {
			m.log.Warn("an uploaded roster cannot be read, so it must come from another gateway", "error", err)
			continue
		}
		m.staging.Add(r)
	}
}

// dropStaged removes the files that the gateway's own, with this number, has overtaken.
func (m *members) dropStaged(kept uint64) {
	for path, number := range m.stagedFiles() {
		if number <= kept {
			_ = os.Remove(path) // the next roster tries again
		}
	}
}
