package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/internal/storage/plain"
)

// fingerprintSize is the length of a fingerprint's text.
const fingerprintSize = 32

// fingerprint returns a short hash of a value's JSON.
func fingerprint(value any) string {
	sum := sha256.Sum256(mustMarshal(value))
	return hex.EncodeToString(sum[:fingerprintSize/2])
}

func mustMarshal(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("agent: a %T does not encode: %v", value, err))
	}
	return data
}

// records is a folder of durable files. Each is named by a fingerprint, and holds a line of JSON and then its checksum.
type records struct{ dir string }

// openRecords also removes what a crash left half written, since that may hold a trade.
func openRecords(dir string) (records, error) {
	if err := plain.MakeDir(dir); err != nil {
		return records{}, err
	}
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if strings.IndexByte(f.Name(), '.') == fingerprintSize {
			err = errors.Join(err, os.Remove(filepath.Join(dir, f.Name())))
		}
	}
	return records{dir}, err
}

func (r records) path(name string) string { return filepath.Join(r.dir, name) }

func (r records) names() (names []string, _ error) {
	files, err := os.ReadDir(r.dir)
	for _, f := range files {
		if len(f.Name()) == fingerprintSize {
			names = append(names, f.Name())
		}
	}
	return names, err
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line))
}

// create fails with fs.ErrExist if the name is taken.
func (r records) create(name string, value any) error {
	return r.write(plain.Create, name, value)
}

func (r records) replace(name string, value any) error {
	return r.write(plain.Replace, name, value)
}

// write makes the folder again if somebody has removed it.
func (r records) write(put func(string, []byte) error, name string, value any) error {
	data := withChecksum(mustMarshal(value))
	err := put(r.path(name), data)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := plain.MakeDir(r.dir); err != nil {
		return err
	}
	return put(r.path(name), data)
}

// rewrite is replace for a record that keeps its age, by which users choose what to delete.
func (r records) rewrite(name string, value any) error {
	before, err := os.Stat(r.path(name))
	if err != nil {
		return err
	}
	if err := r.replace(name, value); err != nil {
		return err
	}
	return os.Chtimes(r.path(name), time.Time{}, before.ModTime())
}

func (r records) read(name string, value any) error {
	data, err := os.ReadFile(r.path(name))
	if err != nil {
		return err
	}
	line, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(withChecksum(line), data) || json.Unmarshal(line, value) != nil {
		return errDamaged.Errorf("%s fails its checksum", r.path(name))
	}
	return nil
}
