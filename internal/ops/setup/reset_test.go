package setup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A resetter is the first operator of a founded ledger, and one of its nodes.
type resetter struct {
	*ceremony
	genesis *genesis.Genesis
	node    *config.Node
	table   ratchet.Table

	ledgerTime time.Time // what the tool is told
}

func newResetter(t *testing.T) *resetter {
	r := &resetter{ceremony: newCeremony(t)}
	terms := r.assemble()
	var err error
	r.genesis, err = Draw(terms, r.reveal(terms))
	check(t, err)
	r.node, err = config.LoadNode(r.folders[0].ConfigPath("a0"))
	check(t, err)
	check(t, os.WriteFile(r.node.Genesis, r.genesis.JSON(), 0o600))
	r.table, err = r.table.List(slices.Concat(r.genesis.Pools...)...)
	check(t, err)
	return r
}

// reset runs the tool, and returns the note that it made.
func (r *resetter) reset(now time.Time) *ratchet.Note {
	r.Helper()
	out := filepath.Join(r.TempDir(), "key.reset")
	check(r, r.folders[0].Reset(r.node, nil, out, now, r.ledgerTime))
	file, whole, err := keyring.ReadKeyFile(disk.OS, out)
	check(r, err)
	if info, err := os.Stat(out); err != nil || !whole || info.Mode().Perm() != 0o600 || file.ID != r.node.ID {
		r.Fatalf("the file is damaged, open to others, or another node's: %v", err)
	}
	return &file.Pending.Note
}

func (r *resetter) post(n *ratchet.Note) (err error) {
	r.table, err = r.table.Renew([]sign.PublicKey{n.Node}).Apply(r.genesis.ID(), n, 1)
	return err
}

// The tool's clock is a year fast once, and a thief copies the reset, which is never used. If the
// generation were the time alone, that copy would outrank every true reset for a year.
func TestAResetMadeByAFastClockDiesWithTheNext(t *testing.T) {
	r, now := newResetter(t), time.Unix(1_800_000_000, 0)
	stolen := r.reset(now.AddDate(1, 0, 0))
	check(t, r.post(r.reset(now)))
	if err := r.post(stolen); !errors.Is(err, code.Replayed) {
		t.Fatalf("the old copy got %v", err)
	}
}

func TestAResetLastsADay(t *testing.T) {
	r, now := newResetter(t), time.Unix(1_800_000_000, 0)
	r.reset(now.AddDate(1, 0, 0)) // a clock that was fast once raises the generation, and must not prolong later resets
	note, end := r.reset(now), uint64(now.Add(24*time.Hour).UnixMilli())
	if note.Expired(end-1) || !note.Expired(end) {
		t.Errorf("the reset expires at %d, want %d", note.ExpiresMs, end)
	}
}

func TestAResetLastsADayOnALedgerThatIsDatedAhead(t *testing.T) {
	r, now := newResetter(t), time.Unix(1_800_000_000, 0)
	for lead, life := range map[time.Duration]time.Duration{time.Hour: 24 * time.Hour, 48 * time.Hour: 60 * time.Hour} {
		r.ledgerTime = now.Add(lead)
		if note, end := r.reset(now), uint64(now.Add(life).UnixMilli()); note.ExpiresMs != end {
			t.Errorf("with a lead of %v, the reset expires at %d, want %d", lead, note.ExpiresMs, end)
		}
	}
}

func TestEachResetOutranksTheLast(t *testing.T) {
	r, now := newResetter(t), time.Unix(1_800_000_000, 0)
	for _, clock := range []time.Time{time.Unix(-5, 0), now, now, now.Add(-time.Hour)} {
		check(t, r.post(r.reset(clock)))
	}
	// An operator's folder that is restored from a backup has no record, and goes by the clock.
	check(t, os.Remove(r.folders[0].path("generation")))
	check(t, r.post(r.reset(now.Add(time.Minute))))
}

func TestAResetCarriesTheKeysInTheSpare(t *testing.T) {
	r, out := newResetter(t), filepath.Join(t.TempDir(), "key.reset")
	lost, _, err := keyring.ReadKeyFile(disk.OS, r.node.Key)
	check(t, err)
	var sealed ratchet.Spare
	sealed.Follow(r.genesis.ID(), lost, r.table.Entry(r.node.ID), sign.PublicKey{})
	spare := wire.Marshal(&sealed)
	check(t, disk.MakeDir(disk.OS, r.node.Dir))
	check(t, disk.Replace(disk.OS, filepath.Join(r.node.Dir, keyring.SpareName), spare))
	refused(t, r.folders[0].Reset(r.node, spare[1:], out, time.Now(), time.Time{}), "cannot open the spare")
	check(t, r.folders[0].Reset(r.node, Spare(r.node), out, time.Now(), time.Time{}))
	reset, _, err := keyring.ReadKeyFile(disk.OS, out)
	check(t, err)
	if len(reset.Recovered) != 1 || *reset.Recovered[0] != *lost.Key {
		t.Fatal("the reset does not hold the lost key")
	}
}

func TestResetNeverOverwrites(t *testing.T) {
	r := newResetter(t)
	waiting := r.node.Key + keyring.ResetSuffix
	check(t, r.folders[0].Reset(r.node, nil, waiting, time.Now(), time.Time{}))
	for _, path := range []string{r.node.Key, waiting, r.folders[0].KeyPath()} {
		before, err := os.ReadFile(path)
		check(t, err)
		refused(t, r.folders[0].Reset(r.node, nil, path, time.Now(), time.Time{}), "never overwritten")
		if after, _ := os.ReadFile(path); !bytes.Equal(before, after) {
			t.Errorf("%s has changed", path)
		}
	}
}

func TestResetRefusesAndWritesNothing(t *testing.T) {
	r := newResetter(t)
	out := filepath.Join(t.TempDir(), "key.reset")
	if err := r.folders[1].Reset(r.node, nil, out, time.Now(), time.Time{}); !errors.Is(err, code.Unauthenticated) {
		t.Errorf("another operator's folder: %v", err)
	}
	r.reset(time.Now())
	check(t, disktest.Flip(disk.OS, r.folders[0].path("generation"), 3))
	refused(t, r.folders[0].Reset(r.node, nil, out, time.Now(), time.Time{}), "is damaged")
	if _, err := os.Stat(out); err == nil {
		t.Error("a refused reset left a file")
	}
}

func TestAFolderFromABackupOutranksAResetByAFastClock(t *testing.T) {
	r, now := newResetter(t), time.Unix(1_800_000_000, 0)
	reset := func(after uint64, spare []byte, now time.Time) *ratchet.File {
		out := filepath.Join(t.TempDir(), "key.reset")
		check(t, os.RemoveAll(r.folders[0].path("generation")))
		check(t, r.folders[0].ResetAfter(after, r.node, spare, out, now, time.Time{}))
		file, _, err := keyring.ReadKeyFile(disk.OS, out)
		check(t, errors.Join(err, r.post(&file.Pending.Note)))
		return file
	}
	fast := reset(0, nil, now.AddDate(1, 0, 0))
	var spare ratchet.Spare
	spare.Follow(r.genesis.ID(), fast, r.table.Entry(r.node.ID), sign.PublicKey{})
	bySpare := reset(0, wire.Marshal(&spare), now)
	reset(bySpare.Generation, nil, now)
	furthest := reset(uint64(now.Unix())+maxLead, nil, now)
	reset(furthest.Generation, nil, now.Add(time.Second))
	refused(t, r.folders[0].ResetAfter(1<<63, r.node, nil, filepath.Join(t.TempDir(), "key.reset"), now, time.Time{}), "no reset has had")
}
