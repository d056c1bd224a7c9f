package vigil

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/disk"
)

const (
	lookEvery = 200 * time.Millisecond
	// syncEvery bounds the time with a retired secret that a loss of power can hide.
	// A sync after each look would take a slow disk from the node.
	syncEvery = time.Second
	// maxStall is the most that is counted of a time in which the process stood still.
	maxStall = time.Second
)

// A Look is one line of the journal.
type Look struct {
	Life    int64         `json:"life"`  // when the process started, in ns since 1970
	Began   time.Duration `json:"began"` // in running time since then
	Ended   time.Duration `json:"ended"`
	Sitting uint64        `json:"sitting"` // the epoch after the last block; those before it have closed
	Holds   []uint64      `json:"holds"`   // the epochs of which there is any secret or key share
	Secrets []uint64      `json:"secrets"` // those of which there is more than key shares
}

// Keep watches the node's folder in data, the twins beside its key file, and the file of its founding key,
// until ctx ends. It must come before the node touches them. Fail is told if it cannot go on,
// and must stop the node.
func Keep(ctx context.Context, data, keyFile, founding, journal string, life time.Time, fail func(error)) error {
	out, err := openJournal(journal)
	if err != nil {
		return err
	}
	v := &vigil{life: life.UnixNano(), folder: newFolder(data, keyFile, founding), out: json.NewEncoder(out), unsynced: make(chan struct{}, 1)}
	v.clock.start(ctx)
	if err := v.look(); err != nil {
		out.Close()
		return err
	}
	go func() {
		defer close(v.unsynced)
		for retry.Sleep(ctx, lookEvery) {
			if err := v.look(); err != nil {
				fail(err)
			}
		}
	}()
	go func() { // apart, so that a slow disk delays no look
		defer out.Close()
		for range v.unsynced {
			if err := out.Sync(); err != nil {
				fail(err)
			}
		}
	}()
	return nil
}

func openJournal(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Size() == 0 {
		err = disk.MakeDir(disk.OS, filepath.Dir(path))
		if err == nil {
			err = disk.SyncDir(disk.OS, filepath.Dir(path))
		}
	}
	if err == nil {
		_, err = f.WriteString("\n") // the last life may have left half a line
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

type vigil struct {
	life     int64
	folder   *folder
	clock    clock
	out      *json.Encoder
	unsynced chan struct{}
	synced   Look // the last for which a sync was asked
}

func (v *vigil) look() (err error) {
	l := Look{Life: v.life, Began: v.clock.now()}
	l.Holds, l.Secrets, err = v.folder.holds()
	if err != nil {
		return err
	}
	l.Sitting, err = v.folder.sitting()
	if err != nil {
		return err
	}
	l.Ended = v.clock.now()
	if err := v.out.Encode(l); err != nil {
		return err
	}
	news := l.Life != v.synced.Life || l.Sitting != v.synced.Sitting || !slices.Equal(l.Holds, v.synced.Holds) || !slices.Equal(l.Secrets, v.synced.Secrets)
	if retired := len(l.Holds) > 0 && l.Holds[0] < l.Sitting; news || retired && l.Ended-v.synced.Ended >= syncEvery {
		v.synced = l
		select {
		case v.unsynced <- struct{}{}:
		default:
		}
	}
	return nil
}

// A clock tells for how long the process has run. It ticks apart from the looks,
// so that waiting for the disk is not taken for a pause.
type clock struct{ last atomic.Pointer[tick] }

type tick struct {
	at  time.Time
	ran time.Duration
}

func (t *tick) ranBy(now time.Time) time.Duration { return t.ran + min(now.Sub(t.at), maxStall) }

func (c *clock) start(ctx context.Context) {
	c.last.Store(&tick{at: time.Now()})
	go func() {
		for retry.Sleep(ctx, lookEvery) {
			now := time.Now()
			c.last.Store(&tick{now, c.last.Load().ranBy(now)})
		}
	}()
}

func (c *clock) now() time.Duration { return c.last.Load().ranBy(time.Now()) }

// Read returns a journal's looks, but for those that a crash tore.
func Read(journal string) (looks []Look, err error) {
	f, err := os.Open(journal)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	for lines.Buffer(nil, 1<<30); lines.Scan(); {
		if l := new(Look); json.Unmarshal(lines.Bytes(), l) == nil {
			looks = append(looks, *l)
		}
	}
	return looks, lines.Err()
}
