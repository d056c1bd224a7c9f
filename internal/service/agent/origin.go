package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/storage/plain"
)

// An origin tells the agent's folder from a copy of it. One file notes the identity of another, which no copy has.
type origin struct{ dir string }

func (o origin) paths() (subject, note string) {
	return filepath.Join(o.dir, "origin"), filepath.Join(o.dir, "origin.seen")
}

// isCopy reports whether the folder has another's mark. It marks one that has none.
func (o origin) isCopy() (bool, error) {
	subject, note := o.paths()
	noted, err := os.ReadFile(note)
	if errors.Is(err, fs.ErrNotExist) {
		return false, o.mark()
	}
	identity, unknown := identityOf(subject)
	return unknown != nil || identity != string(noted), err
}

// mark writes both files anew, so that a restore which skips unchanged files still replaces them.
func (o origin) mark() error {
	subject, note := o.paths()
	if err := plain.Replace(subject, nil); err != nil {
		return err
	}
	identity, err := identityOf(subject)
	if err != nil {
		return err
	}
	return plain.Replace(note, []byte(identity))
}
