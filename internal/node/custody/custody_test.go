package custody

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A calendar is a host that only tells which epoch sits.
type calendar struct {
	Host
	sitting atomic.Uint64
	changed chan struct{}
}

func (c *calendar) Sitting() uint64          { return c.sitting.Load() }
func (c *calendar) Changed() <-chan struct{} { return c.changed }

// seat returns after the 5 s in which the earlier epochs' secrets must go.
func (c *calendar) seat(epoch uint64) {
	synctest.Wait()
	c.sitting.Store(epoch)
	c.changed <- struct{}{}
	time.Sleep(5 * time.Second)
}

// retiring returns a keeper with the secrets of epochs 4 to 6 and a founding key that a crash left blank.
// Its changes to the disk pass through step.
func retiring(t *testing.T, step disktest.Step) (*Keeper, *disktest.Mem) {
	mem := disktest.NewMem()
	saved := handover.Saved{Secrets: []*handover.Secrets{{Epoch: 4}, {Epoch: 5}, {Epoch: 6}}}
	if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(saved.Marshal()),
		disk.ReplaceRaw(mem, "/keys/founding.key", make([]byte, 32))); err != nil {
		t.Fatal(err)
	}
	fsys := disktest.Intercept(mem, step)
	return &Keeper{
		Config: Config{Files: Files{KeyFS: fsys, FoundingKey: "/keys/founding.key"}, Log: slog.New(slog.DiscardHandler)},
		ring:   ringOn(fsys),
	}, mem
}

// readable returns the epochs of which some copy is not blank.
func readable(fsys disk.FS) []uint64 { return readableIn(fsys, "/data", "/keys/key") }

func readableIn(fsys disk.FS, dir, keyFile string) (epochs []uint64) {
	for epoch := uint64(4); epoch <= 6; epoch++ {
		for _, path := range []string{fmt.Sprint(dir, "/secrets-", epoch), keyring.TwinPath(keyFile, epoch)} {
			if _, err := disk.Read(fsys, path); err == nil || errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrBlank) {
				epochs = append(epochs, epoch)
			}
		}
	}
	return slices.Compact(epochs)
}

func TestSecretsGoInTimeThoughAnEarlierErasureIsSlowToSync(t *testing.T) {
	for _, slow := range []string{"/data/secrets-4", "/data", "/keys/founding.key"} {
		bubble.Test(t, func(t *testing.T) {
			free := make(chan struct{})
			k, mem := retiring(t, func(op, path string, do func() error) error {
				if op == "sync" && path == slow {
					<-free
				}
				return do()
			})
			host, ended := &calendar{changed: make(chan struct{}, 1)}, make(chan error, 1)
			ctx, stop := context.WithCancel(t.Context())
			go func() { ended <- k.retire(ctx, host) }()
			for i, want := range [][]uint64{{5, 6}, {6}} {
				host.seat(uint64(5 + i))
				if got := readable(mem); !slices.Equal(got, want) {
					t.Errorf("%s is slow to sync: 5 s into epoch %d the disk has the secrets of %v", slow, 5+i, got)
				}
			}
			for _, crashed := range []*disktest.Mem{mem.Crash(), mem.Tear(50, 1), mem.Tear(100, 0)} {
				data, lost, err := ringOn(crashed).Load(6)
				var s handover.Saved
				if err := errors.Join(err, wire.Unmarshal(data, &s)); err != nil || len(lost) > 0 ||
					!slices.ContainsFunc(s.Secrets, func(k *handover.Secrets) bool { return k.Epoch == 6 }) {
					t.Errorf("%s is slow to sync: a start after a loss of power lacks the sitting epoch, or has lost %v: %v", slow, lost, err)
				}
			}
			stop()
			if synctest.Wait(); len(ended) > 0 {
				t.Errorf("%s is slow to sync: the keeper ended in the middle of an erasure", slow)
			}
			close(free)
			err := <-ended
			keys, _ := mem.Crash().List("/keys")
			if left := readable(mem.Crash()); err != nil || !slices.Equal(left, []uint64{6}) || !slices.Equal(keys, []string{"key.secrets-6.copy"}) {
				t.Errorf("%s was slow to sync: the secrets of %v are left, and %v: %v", slow, left, keys, err)
			}
		})
	}
}

func TestAFailedErasureStopsTheKeeper(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		k, _ := retiring(t, func(string, string, func() error) error { return syscall.EROFS })
		host := new(calendar)
		host.sitting.Store(5)
		if err := k.retire(t.Context(), host); !errors.Is(err, syscall.EROFS) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// plainReads hides the descriptors of the files that are opened for reading, so that every read calls ReadAt.
type plainReads struct{ disk.FS }

func (p plainReads) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	f, err := p.FS.Open(path, opts...)
	return noDescriptor{f}, err
}

type noDescriptor struct{ disk.File }

func (noDescriptor) Fd() uintptr { return vfs.InvalidFd }

// On ext4 a read that bypasses the page cache holds up writes to its file until the device answers.
// That lock is modelled here. The files are real, since one in memory cannot be mapped.
func TestSecretsGoInTimeThoughTheirFileIsSlowToVerify(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir, keys := t.TempDir(), t.TempDir()
		slow := dir + "/secrets-4"
		inode := make(chan struct{}, 1)
		k, mem := retiring(t, func(_, _ string, do func() error) error { return do() })
		for from, to := range map[string]string{"/data": dir, "/keys": keys} {
			if _, err := vfs.Clone(mem, disk.OS, from, to); err != nil {
				t.Fatal(err)
			}
		}
		var verifying atomic.Bool
		k.ring = keyring.New(keyring.On(disktest.FailReads(disktest.Intercept(plainReads{disk.OS}, func(op, path string, do func() error) error {
			if op == "write" && path == slow {
				inode <- struct{}{}
				defer func() { <-inode }()
			}
			return do()
		}), func(path string, _ int64, _ int) error {
			if path == slow && verifying.Load() {
				inode <- struct{}{}
				time.Sleep(7 * time.Second)
				<-inode
			}
			return nil
		}), dir, keys+"/key"))
		if _, _, err := k.ring.Load(4); err != nil {
			t.Fatal(err)
		}
		verifying.Store(true)
		host := &calendar{changed: make(chan struct{}, 1)}
		ctx, stop := context.WithCancel(t.Context())
		var work errgroup.Group
		work.Go(func() error { _, err := k.ring.Mend(); return err })
		work.Go(func() error { return k.retire(ctx, host) })
		host.seat(5)
		if got := readableIn(disk.OS, dir, keys+"/key"); !slices.Equal(got, []uint64{5, 6}) {
			t.Errorf("5 s into epoch 5 the disk has the secrets of %v", got)
		}
		if len(inode) == 0 {
			t.Error("no read was under way")
		}
		stop()
		if err := work.Wait(); err != nil {
			t.Error(err)
		}
		if got := readableIn(disk.OS, dir, keys+"/key"); !slices.Equal(got, []uint64{5, 6}) {
			t.Errorf("after the read the disk has the secrets of %v", got)
		}
	})
}

func ringOn(fsys disk.FS) *keyring.Ring { return keyring.New(keyring.On(fsys, "/data", "/keys/key")) }
