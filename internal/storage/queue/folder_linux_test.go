package queue_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/storage/queue"
)

// TestMain also serves as a writer that a test kills. It prints each key that it has durably put, and keeps the file busy with others.
func TestMain(m *testing.M) {
	dir := os.Getenv("QUEUE_TEST_WRITER")
	if dir == "" {
		os.Exit(m.Run())
	}
	l, ctx := queue.New(queue.Folder(dir)), context.Background()
	for i := 0; ; i++ {
		key := fmt.Sprint(os.Getpid(), "-", i)
		if put(ctx, l, key, key) != nil || put(ctx, l, "passing", strings.Repeat("x", 60_000)) != nil || erase(ctx, l, "passing") != nil {
			os.Exit(1)
		}
		fmt.Println(key)
	}
}

func TestProcessesThatAreKilledLoseNothingOfEachOther(t *testing.T) {
	dir := t.TempDir()
	var mu sync.Mutex
	var acknowledged []string
	var writing sync.WaitGroup
	for writer := range 4 {
		writing.Go(func() {
			for life := range 4 {
				child := exec.Command(os.Args[0])
				child.Env = append(os.Environ(), "QUEUE_TEST_WRITER="+dir)
				stdout, _ := child.StdoutPipe()
				if err := child.Start(); err != nil {
					t.Error(err)
					return
				}
				lines := bufio.NewScanner(stdout)
				for i := 0; i < 1+writer+life; i++ {
					if !lines.Scan() {
						t.Error("a writer failed")
						break
					}
					mu.Lock()
					acknowledged = append(acknowledged, lines.Text())
					mu.Unlock()
				}
				child.Process.Kill()
				child.Wait()
			}
		})
	}
	writing.Wait()
	found, damaged := contents(t, queue.New(queue.Folder(dir)))
	for _, key := range acknowledged {
		if found[key] != key {
			t.Errorf("%s is lost", key)
		}
	}
	if files, _ := os.ReadDir(dir); damaged > 0 || len(files) != 1 {
		t.Errorf("%d records are damaged, and the folder holds %v", damaged, files)
	}
}

func TestAHandleFollowsAFileThatIsDeletedOrRestored(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "outbox")
	path, l := filepath.Join(dir, queue.FileName), queue.New(queue.Folder(dir))
	must(t, put(t.Context(), l, "a", "body"))
	backup, err := os.ReadFile(path)
	must(t, err, os.RemoveAll(dir), put(t.Context(), l, "b", "body"))
	if found, _ := contents(t, l); len(found) != 1 || found["b"] == "" {
		t.Errorf("after a deletion the queue holds %v", found)
	}
	must(t, os.WriteFile(path, backup, 0o600)) // of the same size
	if found, _ := contents(t, l); len(found) != 1 || found["a"] == "" {
		t.Errorf("after a restoration it holds %v", found)
	}
}

func TestALateErasureDoesNotMakeADeletedFolderAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "outbox")
	l := queue.New(queue.Folder(dir))
	r, err := queue.Do(t.Context(), l, func(tx *queue.Tx) (queue.Record, error) { return tx.Put("a", nil, nil) })
	must(t, err, os.RemoveAll(dir), l.Erase(t.Context(), r))
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder is there")
	}
}

func TestAnIdleQueueHoldsNoDescriptor(t *testing.T) {
	dir := t.TempDir()
	must(t, put(t.Context(), queue.New(queue.Folder(dir)), "a", "body"))
	open, _ := filepath.Glob("/proc/self/fd/*")
	if i := slices.IndexFunc(open, func(fd string) bool {
		target, _ := os.Readlink(fd)
		return strings.HasPrefix(target, dir)
	}); i >= 0 {
		t.Errorf("%s is still open", open[i])
	}
}

// Under any other user than root, the folder's owner is that user, and the test shows only that nothing changes it.
func TestWhatRootMakesBelongsToTheProfilesOwner(t *testing.T) {
	profile, owner := t.TempDir(), os.Geteuid()
	if owner == 0 {
		owner = 65534
		must(t, os.Chown(profile, owner, owner))
	}
	folder := queue.Folder(filepath.Join(profile, "outbox"))
	l := queue.New(folder)
	must(t, folder.Make(), put(t.Context(), l, "stays", "body"))
	for range 6 { // the fifth has it compacted
		for _, path := range []string{string(folder), filepath.Join(string(folder), queue.FileName)} {
			info, err := os.Stat(path)
			must(t, err)
			if got := int(info.Sys().(*syscall.Stat_t).Uid); got != owner || info.Mode().Perm()&0o077 != 0 {
				t.Fatalf("%s belongs to %d, and has the mode %v", path, got, info.Mode())
			}
		}
		must(t, put(t.Context(), l, "passing", strings.Repeat("x", 60_000)), erase(t.Context(), l, "passing"))
	}
}
