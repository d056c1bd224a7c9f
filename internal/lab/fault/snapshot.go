package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"tidewater.example/sealed/internal/lab/clone"
	"tidewater.example/sealed/internal/ops/devnet"
)

// A node only appends to its segments and its index's tables. So for the large ones
// of those a snapshot keeps a hard link and a length, and it copies all other
// files. It stops the node for about a millisecond, however long its history.
const smallFile = 64 << 10

const lengthsFile = "lengths.json"

func oldDisk(dir string, f *fault) string { return fmt.Sprint(dir, ".old", f.number) }

// rememberDisks takes every node's disk, since the victims are yet to be picked.
func (d *Director) rememberDisks(f *fault) error {
	for _, p := range d.local {
		if p.IsGateway() {
			continue
		}
		d.acting.Lock()
		err := freeze(d.cluster, p, oldDisk(d.cluster.DataDir(p), f), !d.wanted(p).paused)
		d.acting.Unlock()
		if err != nil {
			return fmt.Errorf("copying the disk of %s: %w", p.Name, err)
		}
	}
	return nil
}

func (d *Director) forgetDisks(f *fault) {
	for _, p := range d.local {
		os.RemoveAll(oldDisk(d.cluster.DataDir(p), f))
	}
}

func freeze(c *devnet.Cluster, p devnet.Process, to string, resume bool) (err error) {
	if resume {
		defer func() { err = errors.Join(err, c.Signal(syscall.SIGCONT, p)) }()
	}
	if err := c.Signal(syscall.SIGSTOP, p); err != nil {
		return err
	}
	if err := until(context.Background(), obeyPatience, "it to stop", func() bool { return !c.Running(p) || stopped(c.PID(p)) }); err != nil {
		return err
	}
	return keep(c.DataDir(p), to)
}

// keep makes a snapshot of a folder to which nobody is writing.
func keep(from, to string) error {
	lengths := make(map[string]int64)
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(from, 0o700)); err != nil {
		return err
	}
	if err := filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		switch name := path[len(from):]; {
		case err != nil:
			return err
		case info.IsDir():
			return os.Mkdir(to+name, 0o700)
		case info.Size() <= smallFile || filepath.Ext(name) != ".seg" && filepath.Ext(name) != ".sst":
			lengths[name] = info.Size()
			return clone.File(path, to+name, info.Size())
		default:
			lengths[name] = info.Size()
			return os.Link(path, to+name)
		}
	}); err != nil {
		return err
	}
	data, err := json.Marshal(lengths)
	return errors.Join(err, os.WriteFile(filepath.Join(to, lengthsFile), data, 0o600))
}

// restore makes a new folder of what keep kept.
func restore(from, to string) error {
	var lengths map[string]int64
	data, err := os.ReadFile(filepath.Join(from, lengthsFile))
	if err := errors.Join(err, json.Unmarshal(data, &lengths)); err != nil {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		name := path[len(from):]
		if length, kept := lengths[name]; err == nil && kept {
			return clone.File(path, to+name, length)
		} else if err == nil && entry.IsDir() {
			return os.Mkdir(to+name, 0o700)
		}
		return err
	})
}

func size(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// stopped reports whether every thread of a process has stopped, and so left its last system call.
// A thread may start another after they are listed and before it stops, so it looks twice.
func stopped(pid int) bool {
	threads := stoppedThreads(pid)
	return len(threads) > 0 && slices.Equal(threads, stoppedThreads(pid))
}

// stoppedThreads lists a process's threads, or none if one of them runs.
func stoppedThreads(pid int) (ids []int) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return nil
		}
		ids = append(ids, thread.PID)
	}
	return ids
}
