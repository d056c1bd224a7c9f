package custody

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

func TestACopyOfANodeErasesNothingInTheOriginalsDataFolder(t *testing.T) {
	g := ledgertest.New(t, 4).Genesis
	start := func(dir, keyFolder string) *Keeper {
		files := Files{FS: disk.OS, Dir: dir, KeyFS: disk.OS, Key: filepath.Join(keyFolder, "key")}
		k := newKeeper(Config{Files: files, Genesis: g, Log: slog.New(slog.DiscardHandler)})
		saved := handover.Saved{Ledger: g.ID(), Secrets: []*handover.Secrets{{Epoch: 1}}}
		if err := errors.Join(os.WriteFile(files.Key, nil, 0o600), k.noteDataFolder(), keyring.New(files.place()).Save(saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		return k
	}
	data, keys, copiedKeys := t.TempDir(), t.TempDir(), t.TempDir()
	start(data, keys)
	if err := os.CopyFS(copiedKeys, os.DirFS(keys)); err != nil {
		t.Fatal(err)
	}
	share := filepath.Join(data, "secrets-1")

	err := start(t.TempDir(), copiedKeys).eraseInFormer(data, 2)
	if state := disk.Verify(disk.OS, share); state != nil || err == nil {
		t.Fatalf("the copy says %v, and leaves the original's share as: %v", err, state)
	}
	err = start(t.TempDir(), keys).eraseInFormer(data, 2)
	if state := disk.Verify(disk.OS, share); state == nil || err != nil {
		t.Errorf("the original says %v in a new folder, and leaves the share in its old one as: %v", err, state)
	}
}

func TestAFormerFolderThatHangsHoldsUpNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		running, thaw := make(formerFolders), make(chan struct{})
		var hung, sound atomic.Int64
		work := func(folder string) error {
			if folder == "hung" {
				hung.Add(1)
				<-thaw
			} else {
				sound.Add(1)
			}
			return nil
		}
		folders := []string{"hung", "sound"}
		for range 3 {
			began := time.Now()
			if err := running.each(folders, time.Second, work); err == nil || time.Since(began) > time.Second {
				t.Errorf("after %v it says %v", time.Since(began), err)
			}
		}
		close(thaw)
		if err := running.each(folders, time.Second, work); err != nil || hung.Load() != 1 || sound.Load() != 4 {
			t.Errorf("the hung folder was tried %d times, and the other %d: %v", hung.Load(), sound.Load(), err)
		}
	})
}

const asEraser = "SEALED_TEST_ERASER"

func TestAChildProcessErasesWhereTheNodeWasBefore(t *testing.T) {
	if os.Getenv(asEraser) != "" {
		if err := ServeErasure(os.Stdin, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	g := ledgertest.New(t, 4).Genesis
	for program, starts := range map[string]bool{os.Args[0]: true, filepath.Join(t.TempDir(), "missing"): false} {
		was := Files{FS: disk.OS, Dir: t.TempDir(), KeyFS: disk.OS, Key: filepath.Join(t.TempDir(), "key")}
		k := newKeeper(Config{Files: was, Genesis: g, Log: slog.New(slog.DiscardHandler)})
		saved := handover.Saved{Ledger: g.ID(), Secrets: []*handover.Secrets{{Epoch: 1}}}
		if err := errors.Join(os.WriteFile(was.Key, nil, 0o600), k.noteDataFolder(), keyring.New(was.place()).Save(saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		var touched atomic.Bool
		k.FS = disktest.Intercept(disk.OS, func(_, _ string, do func() error) error {
			touched.Store(true)
			return do()
		})
		k.KeyFS, k.Dir = k.FS, t.TempDir()
		k.Eraser = func() *exec.Cmd {
			child := exec.Command(program, "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), asEraser+"=1", "GORACE=atexit_sleep_ms=0")
			return child
		}
		err := k.eraseInFormer(was.Dir, 2)
		k.Key = filepath.Join(t.TempDir(), "key")
		_, twinErr := k.eraseAt(was.Key, true, 2)
		share, twin := disk.Verify(disk.OS, filepath.Join(was.Dir, "secrets-1")), disk.Verify(disk.OS, keyring.TwinPath(was.Key, 1))
		if err := errors.Join(err, twinErr); err != nil || share == nil || twin == nil || touched.Load() == starts {
			t.Errorf("with a child: %v, it says %v, leaves the share as %v and its twin as %v, and has itself touched a file: %v", starts, err, share, twin, touched.Load())
		}
	}
}

func TestAFolderIsRememberedThoughItsLinkHasChanged(t *testing.T) {
	g := ledgertest.New(t, 4).Genesis
	for _, linked := range []string{"data", "keys"} {
		top := t.TempDir()
		at := func(names ...string) string { return filepath.Join(top, filepath.Join(names...)) }
		files := Files{FS: disk.OS, Dir: at("data"), KeyFS: disk.OS, Key: at("keys", "key")}
		k := newKeeper(Config{Files: files, Genesis: g, Log: slog.New(slog.DiscardHandler)})
		saved := handover.Saved{Ledger: g.ID(), Secrets: []*handover.Secrets{{Epoch: 1}}}
		err := errors.Join(os.Mkdir(at("data"), 0o700), os.Mkdir(at("keys"), 0o700), os.Rename(at(linked), at("old")), os.Symlink("old", at(linked)),
			os.WriteFile(files.Key, nil, 0o600), k.noteDataFolder(), keyring.New(files.place()).Save(saved.Marshal()),
			os.CopyFS(at("new"), os.DirFS(at("old"))), os.Remove(at(linked)), os.Symlink("new", at(linked)), k.noteDataFolder())
		share := map[string]string{"data": at("old", "secrets-1"), "keys": keyring.TwinPath(at("old", "key"), 1)}[linked]
		if err := errors.Join(err, disk.Verify(disk.OS, share)); err != nil {
			t.Fatal(err)
		}
		for wasKey, trail := range map[bool]trail{true: k.keyTrail(), false: k.dataTrail()} {
			places, _ := trail.update()
			for _, former := range places {
				if _, err := k.eraseAt(former, wasKey, 2); err != nil {
					t.Error(err)
				}
			}
		}
		if disk.Verify(disk.OS, share) == nil {
			t.Errorf("the share stays where the link %q led before", linked)
		}
	}
}
