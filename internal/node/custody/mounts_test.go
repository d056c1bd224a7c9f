package custody

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// One of the two folders is empty at a start. The other's note says that it was a mount point, or that it was none.
func TestNoSecretIsWrittenToABareMountPoint(t *testing.T) {
	for empty := range 2 {
		for _, wasMounted := range []bool{true, false} {
			folders := [2]string{t.TempDir(), t.TempDir()}
			files := Files{FS: disk.OS, Dir: folders[0], KeyFS: disk.OS, Key: filepath.Join(folders[1], "key")}
			copies := [2]string{filepath.Join(files.Dir, "secrets-4"), keyring.TwinPath(files.Key, 4)}
			notes := [2]string{filepath.Join(files.Dir, MountsName), files.Key + "." + MountsName}
			note := []string{folders[0], "", folders[1], ""}
			if wasMounted {
				note[2*empty+1] = folders[empty]
			}
			saved := handover.Saved{Secrets: []*handover.Secrets{{Epoch: 4}}}
			if err := errors.Join(keyring.New(files.place()).Save(saved.Marshal()), os.Remove(copies[empty]),
				disk.Replace(disk.OS, notes[1-empty], []byte(strings.Join(note, "\x00")))); err != nil {
				t.Fatal(err)
			}
			for start := range uint64(2) {
				k := newKeeper(Config{Files: files, Log: slog.New(slog.DiscardHandler)})
				_, _, loading := k.ring.Load(4)
				k.watchMounts()
				_, mending := k.ring.Mend()
				saved.Secrets[0].Attempt = start + 1
				if err := errors.Join(loading, mending, k.ring.Save(saved.Marshal()), disk.Verify(disk.OS, copies[1-empty])); err != nil {
					t.Fatal(err)
				}
				if _, err := os.Stat(copies[empty]); (err == nil) == wasMounted {
					t.Errorf("folder %d, a mount point: %v; after start %d its copy gives %v", empty, wasMounted, start, err)
				}
			}
		}
	}
}

func TestAFoldersMountPointIsFound(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink("/dev", link); err != nil || mountOf(link) != "/dev" || mountOf("/") != "" {
		t.Errorf("it finds %q and %q (%v)", mountOf(link), mountOf("/"), err)
	}
}

func TestAKeyVolumeThatComesBackIsBroughtUpToDate(t *testing.T) {
	top := t.TempDir()
	keys, elsewhere := filepath.Join(top, "keys"), filepath.Join(top, "elsewhere")
	s, file, away, sent := ledgertest.New(t, 4).State, ratchet.First(sign.NewKey()), false, false
	host := bystander{posted: func() { sent = true }}
	k := newKeeper(Config{
		ID: s.Committee.Seats[0].Key, Network: host, Log: slog.New(slog.DiscardHandler),
		Files: Files{FS: disk.OS, Dir: t.TempDir(), KeyFS: disk.OS, Key: filepath.Join(keys, "key")},
	})
	k.participant, _ = handover.NewParticipant(handover.Rules{}, file, nil, rand.Reader)
	k.ring.Away = func(side int) bool { return away && side == keyring.KeySide }
	secretsOf := func(epoch uint64) []byte {
		return (&handover.Saved{Secrets: []*handover.Secrets{{Epoch: epoch}}}).Marshal()
	}
	err := errors.Join(os.Mkdir(keys, 0o700), k.ring.Save(secretsOf(4)), os.Rename(keys, elsewhere), os.Mkdir(keys, 0o700))

	away = true
	err = errors.Join(err, k.act(host, s, handover.Output{Save: secretsOf(5), KeyFile: file.Marshal(), Rekey: []byte("note"), RekeyTo: 1}), k.ring.Retire(5))
	if err := errors.Join(err, k.mend(), os.Remove(keys), os.Rename(elsewhere, keys)); err != nil || sent {
		t.Fatalf("the mount point must stay empty (%v), and the rekey unsent (%v)", err, sent)
	}

	away = false
	err = errors.Join(k.mend(), k.act(host, s, handover.Output{Rekey: []byte("note"), RekeyTo: 1}), disk.Verify(disk.OS, keyring.TwinPath(k.Key, 5)))
	if left := readableIn(disk.OS, k.Dir, k.Key); err != nil || !sent || !k.keyFileIsWhole() || len(left) != 1 {
		t.Errorf("it has the secrets of %v; the rekey was sent: %v; %v", left, sent, err)
	}
}

// The key's volume has died, and the operator has put a reset in the folder that was left.
func TestAResetInABareMountPointBringsBackTheSecondCopy(t *testing.T) {
	l, keys := ledgertest.New(t, 4), t.TempDir()
	id := l.State.Registry.Pools[0][0].Key
	files := Files{FS: disk.OS, Dir: t.TempDir(), KeyFS: disk.OS, Key: filepath.Join(keys, "key")}
	note := strings.Join([]string{files.Dir, "", keys, keys}, "\x00")
	if err := disk.Replace(disk.OS, filepath.Join(files.Dir, MountsName), []byte(note)); err != nil {
		t.Fatal(err)
	}
	start := func() *Keeper {
		k, err := Open(Config{Genesis: l.Genesis, ID: id, Files: files, Network: bystander{}, Log: slog.New(slog.DiscardHandler)}, l.State)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(k.Close)
		return k
	}
	k, host := start(), recorder{bystander{posted: func() {}}}
	step := func() {
		if err := errors.Join(k.step(host, l.State, handover.Input{CaughtUp: true}), k.mend()); err != nil {
			t.Fatal(err)
		}
	}
	if step(); !k.VolumeAway() {
		t.Fatal("the volume is not missed")
	}
	expiresMs := max(uint64(time.Now().UnixMilli()), l.State.Tip.TimeMs) + 3_600_000
	reset := ratchet.Reset(l.State.Ledger, id, 1, expiresMs, l.Operator, rand.Reader)
	if err := keyring.SaveKeyFile(disk.OS, files.Key+keyring.ResetSuffix, reset.Marshal()); err != nil {
		t.Fatal(err)
	}
	for _, when := range []string{"after the reset", "after a restart"} {
		step()
		if k.VolumeAway() || k.ring.Away(keyring.KeySide) {
			t.Errorf("%s, no twin may lie beside the key", when)
		}
		k = start()
	}
}
