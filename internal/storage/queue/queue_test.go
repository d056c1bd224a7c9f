package queue_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/storage/queue"
	"tidewater.example/sealed/internal/storage/queue/queuetest"
)

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func put(ctx context.Context, l *queue.Log, key, body string) error {
	_, err := queue.Do(ctx, l, func(tx *queue.Tx) (queue.Record, error) { return tx.Put(key, []byte("label"), []byte(body)) })
	return err
}

func erase(ctx context.Context, l *queue.Log, key string) error {
	_, err := queue.Do(ctx, l, func(tx *queue.Tx) (any, error) {
		r, _ := tx.Get(key)
		return nil, tx.Erase(r)
	})
	return err
}

// contents returns the sound bodies by their keys, and how many records are damaged.
func contents(t testing.TB, l *queue.Log) (bodies map[string]string, damaged int) {
	t.Helper()
	bodies = make(map[string]string)
	_, err := queue.Do(t.Context(), l, func(tx *queue.Tx) (any, error) {
		for _, r := range tx.All() {
			body, err := tx.Body(r)
			if errors.Is(err, queue.ErrDamaged) {
				damaged++
			} else if err != nil {
				return nil, err
			} else {
				bodies[r.Key] = string(body)
			}
		}
		return nil, nil
	})
	must(t, err)
	return bodies, damaged
}

// Two handles work on one disk, whose calls sometimes fail. Its power is cut, in a copy, before every call and after every step.
func TestAPowerCutLosesNothingThatWasAcknowledged(t *testing.T) {
	compactions := 0
	for seed := range uint64(30) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), queuetest.New()
		logs := []*queue.Log{queue.New(disk), queue.New(disk)}
		// A key in required must be found after a cut, with one of these bodies.
		required := make(map[string][]string)
		var mu sync.Mutex
		cut := func(disk *queuetest.Disk) {
			found, _ := contents(t, queue.New(disk.AfterPowerCut(random)))
			for key, bodies := range required {
				if body, ok := found[key]; !ok || !slices.Contains(bodies, body) {
					t.Errorf("seed %d: after a cut %s is found: %t, and has %.10q", seed, key, ok, body)
				}
			}
		}
		disk.Before(func(string) error {
			mu.Lock()
			defer mu.Unlock()
			cut(disk)
			if random.IntN(25) == 0 {
				return syscall.EIO
			}
			return nil
		})
		for step := 0; step < 120 && !t.Failed(); step++ {
			mu.Lock()
			l, key, erasing := logs[random.IntN(2)], fmt.Sprint(random.IntN(2+int(seed%4))), random.IntN(2) == 0
			body := fmt.Sprint(step, strings.Repeat("x", []int{0, 700, 60_000}[random.IntN(3)]))
			if erasing {
				delete(required, key)
			} else if required[key] != nil {
				required[key] = append(required[key], body)
			}
			mu.Unlock()
			if erasing {
				_ = erase(t.Context(), l, key)
			} else if put(t.Context(), l, key, body) == nil {
				mu.Lock()
				required[key] = []string{body}
				cut(disk)
				mu.Unlock()
			}
			// A failed sync leaves an erasure to be made. Any call that follows waits for it.
			_, _ = queue.Do(t.Context(), l, func(*queue.Tx) (any, error) { return nil, nil })
		}
		compactions += disk.Calls()["replace"]
	}
	if compactions == 0 {
		t.Error("no run compacted its file")
	}
}

func threeRecords(t *testing.T) (content []byte, bodies map[string]string) {
	disk := queuetest.New()
	l := queue.New(disk)
	bodies = map[string]string{"a": "first", "b": strings.Repeat("second", 30), "c": "third"}
	for _, key := range []string{"a", "gone", "b", "c"} {
		must(t, put(t.Context(), l, key, bodies[key]))
	}
	must(t, erase(t.Context(), l, "gone"))
	return disk.Content(), bodies
}

func TestAFlippedBitIsReportedAndHarmsOneRecordAtMost(t *testing.T) {
	content, want := threeRecords(t)
	for i := range content {
		flipped := bytes.Clone(content)
		flipped[i] ^= 1 << (i % 8)
		l := queue.New(queuetest.With(flipped))
		found, damaged := contents(t, l)
		for key, body := range found {
			if want[key] != body {
				t.Fatalf("byte %d: %q has the body %q", i, key, body)
			}
		}
		if lost := len(want) - len(found); lost > damaged || damaged > 1 {
			t.Fatalf("byte %d: %d records are lost, and %d reported", i, lost, damaged)
		}
		must(t, put(t.Context(), l, "later", "body"))
		if after, _ := contents(t, l); len(after) != len(found)+1 {
			t.Fatalf("byte %d: a later record is not found", i)
		}
	}
}

func TestATornRecordHidesNoLaterOne(t *testing.T) {
	content, want := threeRecords(t)
	for size := range content {
		disk := queuetest.With(content[:size])
		must(t, put(t.Context(), queue.New(disk), "later", "body"))
		found, damaged := contents(t, queue.New(disk))
		if found["later"] != "body" || damaged > 0 || found["c"] != "" || size > len(content)-64 && found["b"] != want["b"] {
			t.Fatalf("cut to %d bytes, the file holds %q and %d damaged records", size, found, damaged)
		}
	}
}

func TestAFileOfALaterBuildIsLeftAlone(t *testing.T) {
	content, _ := threeRecords(t)
	content[3]++
	binary.BigEndian.PutUint32(content[60:], crc32.Checksum(content[:60], crc32.MakeTable(crc32.Castagnoli)))
	disk := queuetest.With(content)
	if err := put(t.Context(), queue.New(disk), "later", "body"); !errors.Is(err, queue.ErrNewer) || !bytes.Equal(disk.Content(), content) {
		t.Errorf("a write gives %v, or changes the file", err)
	}
}

func TestCallsThatComeTogetherShareASync(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := queuetest.New()
		disk.Before(func(call string) error {
			if call == "sync" {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
		l := queue.New(disk)
		var calling sync.WaitGroup
		for i := range 200 {
			calling.Go(func() { must(t, put(t.Context(), l, fmt.Sprint(i), "body")) })
		}
		calling.Wait()
		if found, _ := contents(t, l); len(found) != 200 || disk.Calls()["sync"] > 2 {
			t.Errorf("%d records took %v", len(found), disk.Calls())
		}
	}) // which also fails if a goroutine is left
}

func TestACallKeepsItsDeadlineBesideASlowSyncOrAHeldLock(t *testing.T) {
	for _, hindrance := range []string{"sync", "lock"} {
		bubble.Test(t, func(t *testing.T) {
			disk := queuetest.New()
			disk.Before(func(call string) error {
				if call == hindrance {
					time.Sleep(time.Minute)
				}
				return nil
			})
			if hindrance == "lock" {
				_, unlock, _ := disk.Lock(t.Context(), true)
				time.AfterFunc(time.Minute, unlock)
			}
			l := queue.New(disk)
			for _, key := range []string{"first", "behind it"} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				began := time.Now()
				if err := put(ctx, l, key, "body"); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != time.Second {
					t.Errorf("beside a %s the call gives %v after %v", hindrance, err, time.Since(began))
				}
				cancel()
			}
			if found, _ := contents(t, l); found["behind it"] != "" {
				t.Error("a call that had ended before its turn was made")
			}
		})
	}
}

func TestASlowSyncKeepsNoOtherProcessOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := queuetest.New()
		disk.Before(func(call string) error {
			if call == "sync" {
				time.Sleep(time.Minute)
			}
			return nil
		})
		var calling sync.WaitGroup
		calling.Go(func() { must(t, put(t.Context(), queue.New(disk), "a", "body")) })
		synctest.Wait()
		began := time.Now()
		if contents(t, queue.New(disk)); time.Since(began) > 0 {
			t.Errorf("another handle waited %v", time.Since(began))
		}
		calling.Wait()
	})
}

func TestWhatFailsToBeWrittenOrSyncedIsNotKept(t *testing.T) {
	for _, failing := range []string{"write", "sync"} {
		disk := queuetest.New()
		l := queue.New(disk)
		must(t, put(t.Context(), l, "kept", "body"))
		seen := 0
		disk.Before(func(call string) error {
			if call == failing {
				seen++
			}
			if call == failing && seen == map[string]int{"write": 2, "sync": 1}[call] { // the first write is the head's
				return syscall.ENOSPC
			}
			return nil
		})
		if err := put(t.Context(), l, "refused", strings.Repeat("x", 5000)); !queue.IsFull(err) {
			t.Errorf("a failed %s gives %v", failing, err)
		}
		must(t, put(t.Context(), l, "later", "body"))
		if found, damaged := contents(t, queue.New(disk)); damaged > 0 || !slices.Equal(slices.Sorted(maps.Keys(found)), []string{"kept", "later"}) {
			t.Errorf("after a failed %s the file holds %q, and %d damaged records", failing, slices.Collect(maps.Keys(found)), damaged)
		}
	}
}

func TestTheFileStaysBoundedAndKeepsNoSecretOfAnErasedRecord(t *testing.T) {
	disk := queuetest.New()
	l, body := queue.New(disk), strings.Repeat("confidential", 1000)
	must(t, put(t.Context(), l, "stays", "body"))
	for i := range 100 {
		before := len(disk.Content())
		must(t, put(t.Context(), l, "passes", body))
		secret := disk.Content()[before+24:][:32]
		must(t, erase(t.Context(), l, "passes"))
		if left := disk.Content(); len(left) > 300<<10 || bytes.Contains(left, secret) || bytes.Contains(left, []byte("confidential")) {
			t.Fatalf("after %d records the file has %d bytes, or can still open the last", i, len(left))
		}
	}
	if found, _ := contents(t, l); found["stays"] != "body" {
		t.Error("compaction lost a record")
	}
	must(t, erase(t.Context(), l, "stays"))
	if left := len(disk.Content()); left != 64 {
		t.Errorf("an empty queue has %d bytes", left)
	}
}
