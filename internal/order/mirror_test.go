package order

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/watermark"
)

func openMirror(t testing.TB, keys disk.FS) *watermark.File {
	mark, err := watermark.Open(keys, "/key", digest.Hash{}, sign.PublicKey{}, watermark.Mark{})
	if err != nil {
		t.Fatal(err)
	}
	return mark
}

// startMirrored is start, with the mirror on a disk of its own. If seated is false, it first begins both records.
func startMirrored(t *testing.T, data, keys disk.FS, seated bool) *signer {
	t.Helper()
	mirror, f := openMirror(t, keys), files{data, "/", 0}
	if !seated {
		check(t, mirror.Begin(0))
		check(t, CreateRecord(data, "/", 0, signingKey.Public()))
	}
	r, err := recoverRecord(&Config{Key: signingKey, Mirror: mirror, Log: slog.New(slog.DiscardHandler)}, f, 5)
	check(t, err)
	s, err := openSigner(f.recordFile(), mirror, r, seal.Chain{}, signingKey)
	check(t, err)
	return s
}

var risingMarks = []mark{{position{5, 0, 0}, blockA}, {position{5, 0, 1}, blockA}, {position{5, 0, 2}, blockA}, {position{5, 1, 1}, blockB}}

// Power fails at every write to either disk, and each disk keeps what it had then or at any other
// moment of that signature. The dealer must remember what has left, and must not lose its vote.
func TestPowerFailsAtEveryWriteOfARecordAndItsMirror(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var images [2][]*disktest.Mem
	var disks [2]disk.FS
	var tears [2]func()
	for i := range disks {
		mem := disktest.NewMem()
		tears[i] = func() {
			for seed := range uint64(3) {
				images[i] = append(images[i], mem.Tear(int(seed)*50, seed))
			}
		}
		disks[i] = disktest.Intercept(mem, func(_, _ string, do func() error) error {
			mu.Lock()
			defer mu.Unlock()
			tears[i]()
			return do()
		})
	}
	expect := func(seated bool, before, after record) {
		t.Helper()
		tears[0]()
		tears[1]()
		for _, data := range images[0] {
			for _, keys := range images[1] {
				r := startMirrored(t, data.Tear(100, 0), keys.Tear(100, 0), seated).remembered()
				if r != before && r != after {
					t.Fatalf("on the way to %v it remembers %v, and abstains through %d", after.last.position, r.last.position, r.forgotten)
				}
			}
		}
		images = [2][]*disktest.Mem{}
	}
	s := startMirrored(t, disks[0], disks[1], false)
	expect(false, s.remembered(), s.remembered())
	for _, m := range risingMarks {
		before := s.remembered()
		check(t, s.claim(m))
		expect(true, before, s.remembered())
	}
}

// Either disk goes back to any earlier moment, or is emptied, as a founder's data folder can be.
func TestNoRollbackOfOneDiskMakesTheSignerForget(t *testing.T) {
	t.Parallel()
	data, keys := disktest.NewMem(), disktest.NewMem()
	s := startMirrored(t, data, keys, false)
	var oldData, oldKeys []*disktest.Mem
	for _, m := range risingMarks {
		oldData, oldKeys = append(oldData, data.Crash()), append(oldKeys, keys.Crash())
		check(t, s.claim(m))
		remembers := func(what string, started *signer) {
			t.Helper()
			if r := started.remembered(); r != s.remembered() {
				t.Errorf("after %v, with %s: it remembers %v, and abstains through %d", m.position, what, r.last.position, r.forgotten)
			}
		}
		remembers("an empty data folder", startMirrored(t, disktest.NewMem(), keys.Crash(), false))
		for i := range oldData {
			remembers("an old data folder", startMirrored(t, oldData[i].Crash(), keys.Crash(), true))
			remembers("an old mirror", startMirrored(t, data.Crash(), oldKeys[i].Crash(), true))
		}
	}

	// Without the mirror, nothing shows that the data folder is not old.
	data, keys = oldData[0], disktest.NewMem()
	for range 2 { // a restart does not lift the doubt
		if err := startMirrored(t, data, keys, true).claim(mark{position{6, seal.MaxRound, 2}, blockB}); !errors.Is(err, errSigned) {
			t.Errorf("with no mirror: %v", err)
		}
		data, keys = data.Crash(), keys.Crash()
	}
}

func TestNoSignatureLeavesIfTheMirrorFails(t *testing.T) {
	broken, fail := errors.New("broken"), false
	s := startMirrored(t, disktest.NewMem(), disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if fail && op == "sync" {
			return broken
		}
		return do()
	}), false)
	fail = true
	if _, err := s.vote(seal.Prevote, 5, 0, blockA); !errors.Is(err, broken) {
		t.Errorf("it voted with %v", err)
	}
}

// Seat 0 lies, which is allowed. Seat 1 commits and is cut off. Seat 2 has precommitted, and comes
// back with a copy of its folder from the same height. No seal that it holds shows the loss.
func TestAnOldFolderDoesNotForkTheOrder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.turns = []int{0, 1, 3, 2}
	liar, first, victim, other := c.dealers[0], c.dealers[1], c.dealers[2], c.dealers[3]
	liar.liar = true
	mirror := openMirror(t, disktest.NewMem())
	check(t, mirror.Begin(c.chain.Epoch))
	victim.mirror = mirror
	var crashed atomic.Bool
	var asked atomic.Int32
	c.setRoute(func(from, to *dealer, m *message) (time.Duration, bool) {
		switch p := m.payload.(type) {
		case *status:
			if from == other {
				asked.Add(1)
			}
		case *verdict:
			return 0, crashed.Load()
		case *votes:
			return 0, crashed.Load() || to == first || p.kind == seal.Prevote || p.block.IsZero()
		}
		return 0, true
	})
	check(t, CreateRecord(victim.mem, victim.dir, c.chain.Epoch, c.chain.Keys[victim.seat]))
	backup := victim.mem.Crash()
	for _, d := range []*dealer{first, victim, liar} {
		d.noCatchUp = true
		d.start()
	}
	c.reach(firstHeight, first)
	for _, d := range c.dealers {
		d.stop()
	}
	for _, d := range c.dealers {
		eventually(t, "what was on its way is dropped", func() bool { return len(d.inbox) == 0 })
	}
	victim.loseLogs()
	victim.mem = backup
	liar.loseFolder()
	liar.seated = false
	crashed.Store(true)
	for _, d := range []*dealer{victim, other, liar} {
		d.start()
	}
	// The liar joins whichever round decided the first block.
	lie := c.votesBy(only(liar.seat), seal.Prevote, firstHeight, c.block(firstHeight).Seal.Round, seal.BlockID{})
	other.deliver(liar.seat, encode(c.chain.Epoch, firstHeight, lie))
	eventually(t, "the three have decided or stalled", func() bool { return other.height() >= firstHeight || asked.Load() > 30 })
	first.start()
	c.reach(firstHeight, c.dealers...)
}
