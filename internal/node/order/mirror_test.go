package order

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/watermark"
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

// A crash leaves a signature in the data folder alone, so it never left. The dealer starts on an earlier
// folder and signs something else. Then the folder of the crash is put back.
func TestAFolderWithASignatureThatNeverLeftContradictsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ unsent, sent mark }{
		"at the same position": {mark{position{5, 0, 1}, blockA}, mark{position{5, 0, 1}, blockB}},
		"beyond a lock":        {mark{position{5, 1, 1}, blockA}, mark{position{5, 0, 2}, blockB}},
	} {
		data, keys := disktest.NewMem(), disktest.NewMem()
		s := startMirrored(t, data, keys, false)
		earlier, keys := data.Crash(), keys.Crash()
		check(t, s.claim(c.unsent))
		s = startMirrored(t, earlier, keys, true)
		check(t, s.claim(c.sent))

		for _, when := range []string{"put back once", "put back twice"} {
			keys = keys.Crash()
			r := startMirrored(t, data.Crash(), keys, true).remembered()
			if slices.Contains(r.votes[:], c.unsent) {
				t.Errorf("%s, %s: it would send a vote that contradicts one that has left", name, when)
			}
			if r.lock != s.remembered().lock || r.allows(c.sent.position) {
				t.Errorf("%s, %s: it has forgotten what it signed", name, when)
			}
		}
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

// A dealer precommits one block in round 0, and in round 1 another, which may revoke a grant and be sealed.
// It restarts with its log as it was after round 0, and so replays its precommit for the first block.
// The node forgets a revocation when it is told of another block, so it must not be told of the first.
func TestAnEarlierRoundDoesNotTakeThePlaceOfAPrecommit(t *testing.T) {
	t.Parallel()
	inWild(t, scenario{Seats: 7, Seed: 1}, []int{0, 1, 2, 3, 4, 5, 6}, func(w *wild) {
		const victim = 6
		w.mute = true
		bodies := []string{"harmless", "revocation"}
		polka := func(round int) {
			e := w.seats[victim].engine.Load()
			c := content{wire.Marshal(&stamp{turn: viewOf(e).h.turn(round), kind: goodBlock}), []byte(bodies[round])}
			id, at := w.learn(e, 1, c), position{1, round, step(seal.Prevote)}
			e.Receive(round, encode(1, 1, &proposal{round, -1, w.chain.SignProposal(w.keys[round], 1, round, -1, id), c}))
			e.Receive(0, encode(1, 1, w.votesOf(at, id, w.size.All()&^only(victim))))
			w.pass(20 * ms)
		}
		expect := func(when, want string) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if got := w.announced[victim]; got != want {
				w.t.Errorf("%s, the node was last told of the block %q, and not of %q", when, got, want)
			}
		}
		w.pass(20 * ms)
		polka(0)
		expect("in round 0", "harmless")
		old, err := os.ReadFile(w.runs[victim].logPath())
		check(w.t, err)
		polka(1)
		expect("in round 1", "revocation")

		w.runs[victim].powerOff()
		w.runs[victim].log = old
		w.announced[victim] = "" // it is told again, since it may have lost its watermark
		w.reboot(victim)
		w.pass(20 * ms)
		expect("after the restart", "revocation")
	})
}

// The liar's prevote completes a polka for one dealer alone, which locks and then restarts. The liar says no more.
func restartsWithALock(t *testing.T, onOldFolder bool) {
	inWild(t, scenario{Seats: 4, Seed: 1}, []int{0, 1, 2, 3}, func(w *wild) {
		const other, victim = 1, 3
		w.marked, w.mute = true, true
		w.reboot(victim)
		old := w.seats[victim].mem.Crash()
		w.pass(20 * ms)
		c := content{header: wire.Marshal(&stamp{kind: goodBlock})}
		id := w.learn(w.seats[victim].engine.Load(), 1, c)
		for _, seat := range []int{other, victim} {
			w.seats[seat].engine.Load().Receive(0, encode(1, 1, &proposal{0, -1, w.chain.SignProposal(w.keys[0], 1, 0, -1, id), c}))
		}
		w.pass(20 * ms)
		w.show(victim, position{1, 0, step(seal.Prevote)}, id)
		w.pass(500 * ms) // the third dealer prevotes for no block

		r := w.runs[victim]
		r.powerOff()
		if onOldFolder {
			r.left, r.log = old, nil
		}
		w.reboot(victim)
		w.mute = false
		if !w.makes(time.Minute) {
			w.describe(victim)
			w.t.Error("no block in a minute")
		}
	})
}

func TestALockThatOneDealerAloneHasStopsNothing(t *testing.T) {
	t.Parallel()
	restartsWithALock(t, false)
}

func TestALockedDealerOnAnOldFolderStopsNothing(t *testing.T) {
	t.Parallel()
	restartsWithALock(t, true)
}

// A dealer's two records contradict each other, so it can neither repeat its last vote nor sign it anew.
// The others have not had that vote, and the liar is silent. The round must end without it.
func TestAVoteThatCannotBeRepeatedStopsNothing(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]seal.Kind{"prevote": seal.Prevote, "precommit": seal.Precommit} {
		t.Run(name, func(t *testing.T) {
			inWild(t, scenario{Seats: 4, Seed: 1}, []int{0, 1, 2, 3}, func(w *wild) {
				const victim = 3
				w.marked, w.mute = true, true
				w.reboot(victim)
				w.pass(500 * ms) // all prevote for no block
				if kind == seal.Precommit {
					w.show(victim, position{1, 0, step(seal.Prevote)}, seal.BlockID{})
					w.pass(20 * ms)
				}
				unsent := w.seats[victim].engine.Load().signer.remembered()
				if unsent.last.position != (position{1, 0, step(kind)}) {
					w.t.Fatalf("it last signed at %v", unsent.last.position)
				}
				unsent.last.block, unsent.votes[kind-1].block = blockA, blockA

				r := w.runs[victim]
				r.powerOff()
				check(w.t, files{r.left, r.folder(), w.chain.Epoch}.recordFile().replace(&unsent))
				r.log = nil
				w.reboot(victim)
				w.mute = false
				if !w.makes(time.Minute) {
					w.describe(victim)
					w.t.Error("no block in a minute")
				}
			})
		})
	}
}
