package keyring

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

const keyPath = "/keys/key"

// midRekey returns the content of a key file that has two keys.
func midRekey() []byte {
	f := ratchet.First(sign.NewKey())
	f.Rekey(digest.Hash{1}, 1, []byte("offer"), rand.Reader)
	return f.Marshal()
}

// diskWithKeyFile returns a disk on which the key file is exactly these bytes.
func diskWithKeyFile(t *testing.T, data []byte) *disktest.Mem {
	mem := disktest.NewMem()
	must(t, errors.Join(disk.MakeDir(mem, "/keys"), disk.ReplaceRaw(mem, keyPath, bytes.Clone(data))))
	return mem
}

func TestAKeyFileSurvivesAnyOneBit(t *testing.T) {
	content := midRekey()
	good := twice(content)
	for bit := range 8 * len(good) {
		data := slices.Clone(good)
		data[bit/8] ^= 1 << (bit % 8)
		f, whole, err := ReadKeyFile(diskWithKeyFile(t, data), keyPath)
		if err != nil || whole || !bytes.Equal(f.Marshal(), content) {
			t.Fatalf("bit %d: whole: %v, error: %v", bit, whole, err)
		}
		// The same bit in both copies must give no key at all, and never a wrong one.
		data[(bit/8+len(good)/2)%len(good)] ^= 1 << (bit % 8)
		if _, _, err := ReadKeyFile(diskWithKeyFile(t, data), keyPath); !Gone(err) {
			t.Fatalf("bit %d of both copies: %v", bit, err)
		}
	}
}

func TestAKeyFileThatIsCutShortGivesNoWrongKey(t *testing.T) {
	content := midRekey()
	good := twice(content)
	for length := range good {
		f, whole, err := ReadKeyFile(diskWithKeyFile(t, good[:length]), keyPath)
		if !Gone(err) && (err != nil || whole || !bytes.Equal(f.Marshal(), content)) {
			t.Fatalf("%d bytes: whole: %v, error: %v", length, whole, err)
		}
	}
}

func TestPowerFailsAtEveryWriteOfAKeyFile(t *testing.T) {
	old, next := midRekey(), midRekey()
	mem, operations := diskWithKeyFile(t, twice(old)), 0
	survives := func(allowed ...[]byte) {
		t.Helper()
		for seed := range uint64(30) {
			f, whole, err := ReadKeyFile(mem.Tear(int(seed%3)*50, seed), keyPath)
			if err != nil || !whole || !slices.ContainsFunc(allowed, func(c []byte) bool { return bytes.Equal(c, f.Marshal()) }) {
				t.Fatalf("after %d operations, seed %d: whole: %v, error: %v", operations, seed, whole, err)
			}
		}
	}
	must(t, SaveKeyFile(disktest.Intercept(mem, func(_, _ string, do func() error) error {
		err := do()
		operations++
		survives(old, next)
		return err
	}), keyPath, next))
	if survives(next); operations < 4 {
		t.Fatalf("only %d operations were seen", operations)
	}
}

func TestAFailedSaveIsReportedAndKeepsAKey(t *testing.T) {
	old, next := midRekey(), midRekey()
	for failAt, done := 1, false; !done; failAt++ {
		mem, operations := diskWithKeyFile(t, twice(old)), 0
		err := SaveKeyFile(disktest.Intercept(mem, func(_, _ string, do func() error) error {
			operations++
			if operations == failAt {
				return syscall.ENOSPC
			}
			return do()
		}), keyPath, next)
		done = operations < failAt
		f, _, unreadable := ReadKeyFile(mem.Crash(), keyPath)
		must(t, unreadable)
		if got := f.Marshal(); (err == nil) != done || !bytes.Equal(got, next) && (done || !bytes.Equal(got, old)) {
			t.Fatalf("operation %d failed, and the save returned %v", failAt, err)
		}
	}
}

func TestSavingOverwritesTheOldKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	first := ratchet.First(sign.NewKey())
	must(t, CreateKeyFile(path, first))
	old, err := os.Open(path) // the blocks that the rename frees
	must(t, err)
	defer old.Close()
	must(t, SaveKeyFile(disk.OS, path, midRekey()))
	left, err := io.ReadAll(old)
	must(t, err)
	if seed := first.Key.Seed(); bytes.Contains(left, seed[:]) {
		t.Fatal("the old key is still in the old file")
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the new file is open to others: %v, %v", info.Mode(), err)
	}
}

func TestAKeyFileIsNeverCreatedOverAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	first := ratchet.First(sign.NewKey())
	must(t, CreateKeyFile(path, first))
	if err := CreateKeyFile(path, ratchet.First(sign.NewKey())); !errors.Is(err, code.BadConfig) {
		t.Fatal(err)
	}
	if f, whole, err := ReadKeyFile(disk.OS, path); err != nil || !whole || f.ID != first.ID {
		t.Fatalf("the first file is gone: %v", err)
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(twice(midRekey()))
	f.Add(midRekey())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, data := range [][]byte{data, twice(data)} {
			switch file, whole, err := ReadKeyFile(diskWithKeyFile(t, data), keyPath); {
			case err != nil && !Gone(err):
				t.Fatal(err)
			case err == nil && whole != bytes.Equal(twice(file.Marshal()), data):
				t.Fatalf("whole is %v", whole)
			}
		}
	})
}

func TestAKeyFileSurvivesABadSector(t *testing.T) {
	knownbug.Fails(t, 148, `one sector took both copies: .*input/output error`, func(t *testing.T) {
		fsys := disktest.BadSector(diskWithKeyFile(t, twice(midRekey())), keyPath, true)
		if _, _, err := ReadKeyFile(fsys, keyPath); err != nil {
			t.Errorf("one sector took both copies: %v", err)
		}
	})
}
