package vigil

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func saveSecrets(t *testing.T, dir string, epochs ...uint64) {
	var saved handover.Saved
	for _, epoch := range epochs {
		saved.Secrets = append(saved.Secrets, &handover.Secrets{Epoch: epoch, Storage: storageKey(epoch)})
	}
	must(t, disk.Replace(disk.OS, filepath.Join(dir, keyring.Prefix), wire.Marshal(&saved)))
}

func storageKey(epoch uint64) [32]byte { return [32]byte(bytes.Repeat([]byte{byte(0xa0 + epoch)}, 32)) }

func TestSecretsAreFoundWhereverTheyAreLeft(t *testing.T) {
	dir, founding := t.TempDir(), filepath.Join(t.TempDir(), "founding.key")
	f := newFolder(dir, dir+".key", founding)
	holds := func(want ...uint64) {
		t.Helper()
		if got, _, err := f.holds(); err != nil || !slices.Equal(got, want) {
			t.Errorf("it holds %v, %v; want %v", got, err, want)
		}
	}
	holds()
	must(t, os.WriteFile(founding, nil, 0o600))
	holds(0)
	must(t, os.Remove(founding))
	saveSecrets(t, dir, 1, 2)
	holds(1, 2)
	saveSecrets(t, dir, 2)
	holds(2)

	key, draft := storageKey(1), filepath.Join(dir, keyring.Prefix+".new")
	must(t, os.WriteFile(draft, append([]byte("torn"), key[:]...), 0o600))
	holds(1, 2)
	must(t, os.WriteFile(draft, make([]byte, 100), 0o600))
	holds(2)

	shares, err := store.OpenKeyShares(disk.OS, filepath.Join(dir, node.KeySharesDir), 1, key)
	must(t, err)
	must(t, shares.Close())
	holds(1, 2)
	if _, secrets, _ := f.holds(); !slices.Equal(secrets, []uint64{2}) {
		t.Errorf("key shares count as secrets: %v", secrets)
	}
}

func TestTheSittingEpochIsReadFromTheLog(t *testing.T) {
	dir := t.TempDir()
	following, height := newFolder(dir, dir+".key", ""), uint64(0)
	for epoch := range uint64(40) {
		s, err := store.Open(disk.OS, filepath.Join(dir, node.HistoryDir))
		must(t, err)
		height++
		// Every other epoch shows only in the block that closes the one before.
		full := digest.Hash(storageKey(0))
		h := ledger.Header{Epoch: epoch - epoch%2, Height: height, First: 1, Body: full, Registry: full}
		h.Next[epoch%32] = byte(epoch % 2)
		must(t, s.Append(&ledger.Block{Header: h}))
		// Sooner or later the block lies across two windows.
		must(t, s.PutSnapshot(height, make([]byte, window-420+8*epoch)))
		must(t, s.Close())
		for _, f := range []*folder{following, following, newFolder(dir, dir+".key", "")} {
			if got, err := f.sitting(); got != epoch || err != nil {
				t.Fatalf("epoch %d sits, %v; want %d", got, err, epoch)
			}
		}
	}
}

func TestTheJournalSpansLivesAndSurvivesATornLine(t *testing.T) {
	dir, journal := t.TempDir(), filepath.Join(t.TempDir(), "vigil")
	saveSecrets(t, dir, 3)
	over, end := context.WithCancel(t.Context())
	end()
	must(t, os.WriteFile(journal, []byte(`{"life":1,"beg`), 0o600))
	for life := range int64(2) {
		must(t, Keep(over, dir, dir+".key", "", journal, time.Unix(0, 7+life), func(error) {}))
	}
	looks, err := Read(journal)
	if must(t, err); len(looks) != 2 || looks[1].Life != 8 || !slices.Equal(looks[0].Holds, []uint64{3}) {
		t.Errorf("the journal has %+v", looks)
	}
	if Keep(over, dir, dir+".key", "", "/dev/full", time.Now(), nil) == nil {
		t.Error("a node may start unwatched on a full disk")
	}
}

func TestAPauseCountsForLittle(t *testing.T) {
	last := tick{time.Now(), time.Minute}
	if busy, paused := last.ranBy(last.at.Add(maxStall/2)), last.ranBy(last.at.Add(time.Hour)); busy != time.Minute+maxStall/2 || paused != time.Minute+maxStall {
		t.Errorf("it ran for %v, and with a pause for %v", busy, paused)
	}
}

func TestTheOffsetsAreThoseOfAHeader(t *testing.T) {
	next := digest.Hash(bytes.Repeat([]byte{0xff}, len(digest.Hash{})))
	afterVersion := wire.Marshal(&ledger.Header{Next: next})[1:]
	if got := bytes.Index(afterVersion, next[:]); got != nextAt-epochAt {
		t.Errorf("the hash of the next committee is %d bytes after the epoch, and the vigil reads it at %d", got, nextAt-epochAt)
	}
}
