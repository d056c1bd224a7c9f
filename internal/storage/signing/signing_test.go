package signing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/watermark"
)

const (
	dir        = "/engine"
	recordPath = dir + "/record-3"
	markPath   = "/key.mark"
	next       = 3 // the height to decide
)

var (
	sparePaths = []string{"/key.locked-0.mark", "/key.locked-1.mark"}
	chain      = seal.Chain{Ledger: digest.Hash{1}, Epoch: 3, Keys: []sign.PublicKey{key(0).Public(), key(1).Public(), key(2).Public(), key(3).Public()}}
	own        = chain.Keys[1]
	history    = []ibft.Record{
		{Height: 1, Lock: lock(1, 0, 9000)}, {Height: 2}, {Height: 2, Lock: lock(2, 0, 10)}, {Height: 3, Lock: lock(3, 0, 5000)},
		{Height: 3, Round: 1, Lock: lock(3, 0, 5000)}, {Height: 3, Round: 1, Lock: lock(3, 1, 20000)}, {Height: 3, Round: 2, Lock: lock(3, 2, 100)},
	}
	last = history[len(history)-1]
)

func key(seat int) *sign.PrivateKey { return sign.KeyFromSeed([32]byte{byte(seat)}) }

func lock(height uint64, round, size int) ibft.Proven {
	b := ibft.NewBlock([]byte{byte(height), byte(round)}, bytes.Repeat([]byte{7}, size))
	v := &ibft.Votes{Kind: ibft.Prepare, Round: round, Block: b.ID(), Seats: 0b111}
	for seat := range 3 {
		v.Signed = append(v.Signed, ibft.Signed{Signature: chain.SignVote(key(seat), seal.Prevote, height, round, b.ID())})
	}
	return ibft.Proven{Votes: v, Block: b}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same(a, b ibft.Record) bool { return bytes.Equal(wire.Marshal(&a), wire.Marshal(&b)) }

func describe(r ibft.Record) string {
	return fmt.Sprintf("height %d, round %d, locked %v, proven %v, forgotten %d", r.Height, r.Round, r.Lock.Votes != nil, r.Lock.Block != nil, r.Forgotten)
}

func open(fsys disk.FS) (*Store, ibft.Record, error) {
	mark, err := watermark.Open(fsys, "/key", chain.Ledger, own, watermark.Mark{Unsure: true})
	if err != nil {
		return nil, ibft.Record{}, err
	}
	return Open(Config{fsys, dir, mark, chain, own, slog.New(slog.DiscardHandler)}, next)
}

func read(t testing.TB, fsys disk.FS) ibft.Record {
	t.Helper()
	s, r, err := open(fsys)
	must(t, err)
	s.Close()
	return r
}

// saved returns the disk of a dealer that has saved some records.
func saved(t testing.TB, records []ibft.Record) *disktest.Mem {
	mem := disktest.NewMem()
	mark, err := watermark.Open(mem, "/key", chain.Ledger, own, watermark.Mark{})
	must(t, err)
	must(t, errors.Join(mark.Begin(chain.Epoch), Create(mem, dir, chain.Epoch, own)))
	s, _, err := open(mem)
	must(t, err)
	for _, r := range records {
		must(t, s.Save(r))
	}
	s.Close()
	return mem
}

func clone(mem *disktest.Mem) *disktest.Mem { return mem.Tear(100, 0) }

func content(t testing.TB, fsys disk.FS, path string) []byte {
	file, err := fsys.Open(path)
	must(t, err)
	data, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return data
}

func put(t testing.TB, fsys disk.FS, path string, data []byte) {
	must(t, errors.Join(disk.MakeDir(fsys, dir), disk.ReplaceRaw(fsys, path, slices.Clone(data))))
}

// afterEveryWrite kills a process after each of its changes in turn, and gives check what several losses of power would leave.
func afterEveryWrite(from *disktest.Mem, process func(disk.FS), check func(when string, left *disktest.Mem)) {
	for changes, more := 0, true; more; changes++ {
		mem := clone(from)
		fsys, killed := disktest.KillAfter(mem, changes)
		process(fsys)
		for seed, percent := range []int{0, 30, 70, 100} {
			check(fmt.Sprintf("after %d changes, with %d%% of the cache", changes, percent), mem.Tear(percent, uint64(4*changes+seed)))
		}
		more = killed()
	}
}

func TestPowerFailsAtEveryWrite(t *testing.T) {
	var done int
	afterEveryWrite(saved(t, history[:1]), func(fsys disk.FS) {
		s, _, err := open(fsys)
		for done = 0; err == nil && done+1 < len(history) && s.Save(history[done+1]) == nil; {
			done++
		}
	}, func(when string, left *disktest.Mem) {
		if r := read(t, left); !same(r, history[done]) && !same(r, history[min(done+1, len(history)-1)]) {
			t.Errorf("%s and %d saves: %s", when, done, describe(r))
		}
	})
}

func TestATornWriteSparesTheFoldersLastProof(t *testing.T) {
	var done int
	afterEveryWrite(saved(t, history[:4]), func(fsys disk.FS) {
		s, _, err := open(fsys)
		for done = 3; err == nil && done+1 < len(history) && s.Save(history[done+1]) == nil; {
			done++
		}
	}, func(when string, left *disktest.Mem) {
		b := history[done].Lock.Block
		if !slices.ContainsFunc(LockedBodies(left, dir, chain.Epoch, b.Header), func(body []byte) bool { return bytes.Equal(body, b.Body) }) {
			t.Errorf("%s, the block of save %d is gone", when, done)
		}
	})
}

func TestAnyOnePageMayDecayOrFailToBeRead(t *testing.T) {
	whole := saved(t, history).Crash() // without the last witness
	for _, path := range append([]string{recordPath, markPath}, sparePaths...) {
		data := content(t, whole, path)
		for at := 0; at < len(data); at += pageSize {
			decayed, damaged := clone(whole), slices.Clone(data)
			clear(damaged[at:min(at+pageSize, len(data))])
			put(t, decayed, path, damaged)
			unreadable := disktest.FailReads(clone(whole), func(name string, offset int64, length int) error {
				if name == path && int(offset) <= at && at < int(offset)+length {
					return syscall.EIO
				}
				return nil
			})
			for _, fsys := range []disk.FS{decayed, unreadable} {
				if r := read(t, fsys); !same(r, last) {
					t.Errorf("%s at %d: %s", path, at, describe(r))
				}
			}
		}
	}
}

// The mirror is old, so the folder alone must show the last record, or that it is lost.
func TestDamageToTheFolderNeverPassesForAnOlderRecord(t *testing.T) {
	whole := saved(t, history)
	put(t, whole, markPath, content(t, saved(t, history[:1]), markPath))
	for pages := range 1 << (proofsAt / pageSize) {
		mem, data := clone(whole), content(t, whole, recordPath)
		for page := range proofsAt / pageSize {
			if pages>>page&1 == 1 {
				clear(data[page*pageSize:][:pageSize])
			}
		}
		put(t, mem, recordPath, data)
		gone := func(mask int) bool { return pages&mask == mask }
		lost := gone(0b010011) || gone(0b101100) || gone(0b001111)
		if r := read(t, mem); lost && r.Forgotten != next+1 || !lost && !same(r, last) {
			t.Errorf("without the pages %06b: %s", pages, describe(r))
		}
	}
}

func TestAnUnreadableSlotStopsTheStartAndChangesNothing(t *testing.T) {
	mem := saved(t, history)
	before := content(t, mem, recordPath)
	_, _, err := open(disktest.FailReads(mem, func(path string, offset int64, _ int) error {
		if path == recordPath && offset < slotSize {
			return syscall.EIO
		}
		return nil
	}))
	if !errors.Is(err, syscall.EIO) || !bytes.Equal(before, content(t, mem, recordPath)) {
		t.Errorf("the start said %v, or changed the file", err)
	}
	if r := read(t, disktest.BadSector(mem, recordPath, false)); !same(r, last) {
		t.Errorf("beside one bad sector: %s", describe(r))
	}
}

func TestFirstOneCopyGoesBackAndThenTheOther(t *testing.T) {
	old, places := saved(t, history[:3]), [][]string{{recordPath}, append([]string{markPath}, sparePaths...)}
	for first := range places {
		mem := saved(t, history)
		for _, paths := range [][]string{places[first], places[1-first]} {
			for _, path := range paths {
				put(t, mem, path, content(t, old, path))
			}
			if r := read(t, mem); !same(r, last) {
				t.Errorf("with an old %s: %s", paths[0], describe(r))
			}
			mem = mem.Crash()
		}
	}
}

func TestALostCopyMeansAbstainingUntilTheOperatorConsents(t *testing.T) {
	f := files{epoch: chain.Epoch}
	for name, spoil := range map[string]func(disk.FS){
		"no record":    func(fsys disk.FS) { must(t, fsys.Remove(recordPath)) },
		"no folder":    func(fsys disk.FS) { must(t, fsys.RemoveAll(dir)) },
		"no watermark": func(fsys disk.FS) { must(t, fsys.Remove(markPath)) },
		"cut short":    func(fsys disk.FS) { put(t, fsys, recordPath, nil) },
		"another's": func(fsys disk.FS) {
			put(t, fsys, recordPath, f.fill(wire.Marshal(&summary{key: chain.Keys[0]}), proofsAt))
		},
		"another epoch's": func(fsys disk.FS) { put(t, fsys, recordPath, files{}.fill(wire.Marshal(&summary{key: own}), proofsAt)) },
		"damaged, beside CometBFT's": func(fsys disk.FS) {
			put(t, fsys, recordPath, nil)
			put(t, fsys, dir+"/signed-3", content(t, cometDisk(t), dir+"/signed-3"))
		},
	} {
		mem := saved(t, history)
		spoil(mem)
		put(t, mem, dir+"/vote-anyway-at-2", nil)
		for range 2 {
			if r := read(t, mem); r.Forgotten != next+1 {
				t.Errorf("%s: %s", name, describe(r))
			}
		}
		put(t, mem, dir+"/vote-anyway-at-3", nil)
		for range 2 {
			if r := read(t, mem); r.Forgotten != 0 || HasConsent(mem, dir, next) {
				t.Errorf("%s, with consent: %s", name, describe(r))
			}
		}
	}
}

func TestALockBindsWithoutItsProof(t *testing.T) {
	mem := saved(t, history)
	data := content(t, mem, recordPath)
	data[bytes.Index(data, last.Lock.Votes.Signed[0].Signature[:])]++
	put(t, mem, recordPath, data)
	must(t, errors.Join(mem.Remove(sparePaths[0]), mem.Remove(sparePaths[1])))
	for range 2 {
		if r := read(t, mem); r.Lock.Block != nil || r.Lock.Votes.Round != 2 || r.Lock.Votes.Block != last.Lock.Votes.Block || r.Forgotten != 0 {
			t.Error(describe(r))
		}
	}
}

func TestAfterAFailedWriteEverySaveFails(t *testing.T) {
	fails := false
	s, _, err := open(disktest.Intercept(saved(t, nil), func(op, path string, do func() error) error {
		if fails && op == "sync" && path == recordPath {
			return syscall.EIO
		}
		return do()
	}))
	must(t, err)
	for _, fails = range []bool{true, false} {
		if err := s.Save(last); !errors.Is(err, syscall.EIO) {
			t.Errorf("the save said %v", err)
		}
	}
}

// cometDisk holds what the CometBFT engine wrote at a dealer that precommitted block 3 in round 0, and saw no
// seal. That engine itself wrote the files, in the last commit that had it.
func cometDisk(t testing.TB) *disktest.Mem {
	mem := disktest.NewMem()
	entries, err := os.ReadDir("testdata/comet")
	must(t, err)
	for _, entry := range entries {
		data, err := os.ReadFile("testdata/comet/" + entry.Name())
		must(t, err)
		if strings.HasPrefix(entry.Name(), "key") {
			put(t, mem, "/"+entry.Name(), data)
		} else {
			put(t, mem, dir+"/"+entry.Name(), data)
		}
	}
	return mem
}

func isImported(r ibft.Record) bool {
	return r.Height == 3 && r.Round == 1 && r.Forgotten == 0 && ibft.Keys{Chain: chain}.Proves(3, r.Lock)
}

func TestPowerFailsAtEveryWriteOfTheImport(t *testing.T) {
	var err error
	afterEveryWrite(cometDisk(t), func(fsys disk.FS) { _, _, err = open(fsys) }, func(when string, left *disktest.Mem) {
		if names, _ := left.List(dir); err == nil && !slices.Equal(names, []string{"record-3"}) {
			t.Errorf("%s, the dealer may sign beside %v", when, names)
		}
		height := SignedHeight(left, dir)
		must(t, Create(left, dir, chain.Epoch, own))
		if r := read(t, left); !isImported(r) || height != 3 {
			t.Errorf("%s: %s; signed at %d", when, describe(r), height)
		}
	})
}

func TestCometBFTsProofIsFoundInEitherPlace(t *testing.T) {
	for _, gone := range [][]string{sparePaths, {dir + "/locked-3-0", dir + "/locked-3-1"}} {
		mem := cometDisk(t)
		must(t, errors.Join(mem.Remove(gone[0]), mem.Remove(gone[1])))
		if r := read(t, mem); !isImported(r) {
			t.Errorf("without %v: %s", gone, describe(r))
		}
	}
	b := read(t, cometDisk(t)).Lock.Block
	if bodies := LockedBodies(cometDisk(t), dir, chain.Epoch, b.Header); len(bodies) != 1 || !bytes.Equal(bodies[0], b.Body) {
		t.Errorf("before the import, %d bodies are found", len(bodies))
	}
}

func TestARecordThatCometBFTLostStaysLost(t *testing.T) {
	for _, path := range []string{markPath, dir + "/signed-3"} {
		mem := cometDisk(t)
		put(t, mem, path, nil)
		must(t, Create(mem, dir, chain.Epoch, own))
		afterEveryWrite(mem, func(fsys disk.FS) { _, _, _ = open(fsys) }, func(when string, left *disktest.Mem) {
			if r := read(t, left); r.Forgotten != next+1 {
				t.Errorf("without %s, %s: %s", path, when, describe(r))
			}
		})
	}
}

func TestAFolderFromBeforeTheUpgradeIsMerged(t *testing.T) {
	mem := cometDisk(t)
	s, _, err := open(mem)
	must(t, err)
	must(t, errors.Join(s.Save(last), mem.RemoveAll(dir)))
	put(t, mem, dir+"/signed-3", content(t, cometDisk(t), dir+"/signed-3"))
	if r := read(t, mem); !same(r, last) {
		t.Error(describe(r))
	}
}

// The digest is of the paths that CometBFT v0.40.1 gave for these chains and heights.
func TestTheOldPathIsCometBFTs(t *testing.T) {
	const want = "535ffbba7ae31efac85b3de501b0b1f9406c480f3f350b60f00d25fcdd5b6b79"
	sum := sha256.New()
	for _, seats := range []int{4, 7, 64} {
		c := seal.Chain{Ledger: digest.Hash{2}, Epoch: uint64(seats)}
		for seat := range seats {
			c.Keys = append(c.Keys, key(seat).Public())
		}
		for _, height := range []uint64{1, 128, 1 << 40} {
			for _, hash := range cometPath(c, height) {
				sum.Write(hash[:])
			}
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
		t.Errorf("the paths have the digest %s", got)
	}
}

func FuzzOnlyTheLocksOwnProofIsTaken(f *testing.F) {
	want := read(f, cometDisk(f))
	f.Add(encodeProof(want.Lock))
	f.Add(content(f, cometDisk(f), dir+"/locked-3-0")[4:])
	f.Fuzz(func(t *testing.T, data []byte) {
		got, ok := (&Store{cfg: Config{Chain: chain}}).check(data, want)
		if ok && !bytes.Equal(wire.Marshal(got.Block), wire.Marshal(want.Lock.Block)) {
			t.Error("another block was taken")
		}
	})
}
