package order

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/sign"
)

func reopen(t *testing.T, fs disk.FS) *signer {
	t.Helper()
	s, err := openSigner(fs, "/signed", seal.Chain{}, sign.KeyFromSeed([32]byte{}))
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

func TestSignerSurvivesATornWriteButNotTwoBadSlots(t *testing.T) {
	mem := disktest.NewMem()
	s := reopen(t, mem)
	locked := mark{position{5, 0, step(seal.Precommit)}, blockA}
	if err := errors.Join(s.claim(locked), s.claim(mark{position{5, 1, 1}, blockA}),
		disktest.Flip(mem, "/signed", 20)); err != nil || s.slot != 0 {
		t.Fatal(err, s.slot)
	}
	if r := reopen(t, mem).remembered(); r.last != locked || r.lock != locked {
		t.Errorf("remembered %+v", r)
	}
	if err := disktest.Flip(mem, "/signed", slotSize+20); err != nil {
		t.Fatal(err)
	}
	if _, err := openSigner(mem, "/signed", seal.Chain{}, nil); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("opened with %v", err)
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
