package order

import (
	"errors"
	"log/slog"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

var signingKey = sign.KeyFromSeed([32]byte{})

// start begins a signer at height 5 as an engine does, from whatever is on the disk.
func start(fs disk.FS) (*signer, error) {
	f := files{fs, "/", 0}
	r, err := recoverRecord(&Config{Key: signingKey, Log: slog.New(slog.DiscardHandler)}, f, 5)
	if err != nil {
		return nil, err
	}
	return openSigner(f.recordFile(), nil, r, seal.Chain{}, signingKey)
}

func reopen(t *testing.T, fs disk.FS) *signer {
	t.Helper()
	if err := CreateRecord(fs, "/", 0, signingKey.Public()); err != nil {
		t.Fatal(err)
	}
	s, err := start(fs)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

var (
	blockA = seal.BlockID{Hash: digest.Hash{'a'}, Parts: seal.Parts{Count: 1}}
	blockB = seal.BlockID{Hash: digest.Hash{'b'}, Parts: seal.Parts{Count: 1}}
)

func TestSignerNeverGoesBack(t *testing.T) {
	rising := []position{{5, 0, 0}, {5, 0, 1}, {5, 0, 2}, {5, 3, 1}, {6, 0, 0}, {6, 0, 2}}
	mem := disktest.NewMem()
	for i, p := range rising {
		if err := reopen(t, mem).claim(mark{p, blockA}); err != nil {
			t.Fatal(err)
		}
		mem = mem.Crash()
		for _, old := range rising[:i+1] {
			if err := reopen(t, mem).claim(mark{old, blockB}); !errors.Is(err, errSigned) {
				t.Errorf("after %v, at %v: %v", p, old, err)
			}
		}
	}
}

func TestSignerStaysBrokenAfterAFailedSync(t *testing.T) {
	broken, fail := errors.New("broken"), false
	s := reopen(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if err := do(); err != nil || !fail || op != "sync" {
			return err
		}
		return broken
	}))
	for round := range 2 {
		fail = round == 0
		if _, err := s.vote(seal.Prevote, 5, round, blockA); !errors.Is(err, broken) {
			t.Errorf("round %d: %v", round, err)
		}
	}
}
