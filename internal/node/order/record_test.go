package order

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func recordBytes(t *testing.T, fs disk.FS) []byte {
	f, err := fs.Open("/signed-0")
	check(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	check(t, err)
	return data
}

func diskWith(t *testing.T, file []byte) *disktest.Mem {
	mem := disktest.NewMem()
	f, err := mem.Create("/signed-0", disk.Category)
	check(t, err)
	_, err = f.Write(slices.Clone(file))
	check(t, errors.Join(err, f.Close()))
	return mem
}

// A signing is one signature's effect on the record and its file.
type signing struct {
	before, after record
	// The file as a loss of power would leave it before the signature and after it, and
	// as it is once the kernel has written everything.
	durableBefore, durableAfter, settled []byte
}

// signings signs at three positions, so that each slot is written and one is overwritten.
func signings(t *testing.T) (all []signing) {
	mem := disktest.NewMem()
	s := reopen(t, mem)
	for _, m := range []mark{{position{5, 0, 1}, blockA}, {position{5, 0, 2}, blockA}, {position{5, 1, 1}, blockB}} {
		before, durable := s.remembered(), recordBytes(t, mem.Crash())
		check(t, s.claim(m))
		all = append(all, signing{before, s.remembered(), durable, recordBytes(t, mem.Crash()), recordBytes(t, mem)})
	}
	return all
}

// spoil fills with junk the pages of a file whose bits are set.
func spoil(file []byte, pages uint) []byte {
	file = slices.Clone(file)
	for page := range len(file) / pageSize {
		if pages>>page&1 == 1 {
			copy(file[page*pageSize:], bytes.Repeat([]byte{0xa5}, pageSize))
		}
	}
	return file
}

// changedPages returns, as bits, the pages in which two files differ.
func changedPages(a, b []byte) (pages uint) {
	for page := range len(a) / pageSize {
		if !bytes.Equal(a[page*pageSize:][:pageSize], b[page*pageSize:][:pageSize]) {
			pages |= 1 << page
		}
	}
	return pages
}

// Damage after a signature has left must never make the signer forget it and go on. A
// write that was cut short released no signature, and must not cost the dealer its vote.
func TestSignerForgetsNoSignatureThatLeft(t *testing.T) {
	t.Parallel()
	all := signings(t)
	t.Run("every bit", func(t *testing.T) {
		t.Parallel()
		// The file has the fewest copies of the signature just after a loss of power.
		s := all[2]
		file := slices.Clone(s.durableAfter)
		for bit := range 8 * len(file) {
			file[bit/8] ^= 1 << (bit % 8)
			if r, err := (recordFile{}).decode(file); err != nil || r != s.after {
				t.Fatalf("with bit %d flipped it remembers %+v: %v", bit, r.last.position, err)
			}
			file[bit/8] ^= 1 << (bit % 8)
		}
	})
	t.Run("every tear", func(t *testing.T) {
		t.Parallel()
		for i, s := range all {
			survives := func(file []byte, how string, at int) {
				if r, err := (recordFile{}).decode(file); err != nil || r != s.before && r != s.after {
					t.Fatalf("signature %d, %s %d: it remembers %+v: %v", i, how, at, r.last.position, err)
				}
			}
			old, written := s.durableBefore, s.durableAfter
			for at := range written {
				survives(slices.Concat(written[:at], old[at:]), "written up to byte", at)
				survives(slices.Concat(old[:at], written[at:]), "written from byte", at)
			}
			for pages := range uint(1 << 6) {
				survives(spoil(old, pages&changedPages(old, written)), "with junk in the pages being written, of", int(pages))
				survives(spoil(written, pages&changedPages(old, written)), "with junk in the pages just written, of", int(pages))
			}
		}
	})
	t.Run("whole pages and slots", func(t *testing.T) {
		for i, s := range all {
			for pages := range uint(1 << 6) {
				// Any two pages can go, and so can either slot. More may cost the vote.
				few := bits.OnesCount(pages) <= 2
				r := startFrom(t, spoil(s.settled, pages))
				if r != s.after && (few || !abstains(r)) {
					t.Errorf("signature %d, without pages %06b: it remembers %+v", i, pages, r)
				}
			}
			for page := range 6 {
				if r := startFrom(t, spoil(s.durableAfter, 1<<page)); r != s.after {
					t.Errorf("signature %d, after a loss of power and of page %d: it remembers %+v", i, page, r)
				}
			}
			for _, file := range [][]byte{s.settled, s.durableAfter} {
				if r := startFrom(t, spoil(file, 0b1111)); !abstains(r) {
					t.Errorf("signature %d, without both slots: it remembers %+v", i, r)
				}
				for size := 0; size < fileSize; size += 100 {
					if r := startFrom(t, file[:size]); r != s.after && !abstains(r) {
						t.Errorf("signature %d, cut to %d bytes: it remembers %+v", i, size, r)
					}
				}
			}
		}
	})
}

// startFrom returns what a signer remembers after a start on this file, and another loss of power.
func startFrom(t *testing.T, file []byte) record {
	mem := diskWith(t, file)
	s, err := start(mem)
	check(t, err)
	if !bytes.Equal(recordBytes(t, mem.Crash()), s.layout.encode(&s.record, fileSize)) {
		t.Error("the start left the file damaged")
	}
	return s.remembered()
}

func abstains(r record) bool { return r.forgotten == 6 }

func TestASignatureCostsOneSync(t *testing.T) {
	syncs := 0
	s := reopen(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if op == "sync" {
			syncs++
		}
		return do()
	}))
	syncs = 0
	check(t, s.claim(mark{position{5, 0, 1}, blockA}))
	if syncs != 1 {
		t.Errorf("%d syncs", syncs)
	}
}

func TestSignerAbstainsWithoutItsOwnRecord(t *testing.T) {
	// The first version had two pages, each a checksum, a version and four marks.
	first := slices.Concat([]byte{1}, slices.Repeat(wire.Marshal(new(mark)), 4))
	page := make([]byte, pageSize)
	copy(page, append(binary.BigEndian.AppendUint32(nil, disk.Checksum(1, first)), first...))

	for name, mem := range map[string]*disktest.Mem{
		"missing":          disktest.NewMem(),
		"empty":            diskWith(t, nil),
		"an older version": diskWith(t, slices.Repeat(page, 2)),
		"another epoch's":  diskWith(t, recordFile{epoch: 1}.encode(&record{key: signingKey.Public()}, fileSize)),
		"another dealer's": diskWith(t, recordFile{}.encode(&record{key: sign.PublicKey{1}}, fileSize)),
	} {
		for range 2 { // a restart does not lift the doubt
			s, err := start(mem)
			check(t, err)
			for _, p := range []position{{5, 0, 0}, {6, seal.MaxRound, 2}} {
				if err := s.claim(mark{p, blockA}); !errors.Is(err, errSigned) {
					t.Errorf("%s, at %v: %v", name, p, err)
				}
			}
			mem = mem.Crash()
		}
		check(t, reopen(t, mem).claim(mark{position{7, 0, 0}, blockA}))
		if height := SignedHeight(mem, "/"); height != 7 {
			t.Errorf("%s: it has signed at height %d", name, height)
		}
	}
}

func TestAReadErrorIsNotTakenForALostRecord(t *testing.T) {
	s := signings(t)[2]
	mem := diskWith(t, s.settled)
	if _, err := start(disktest.FailReads(mem, func(string, int64, int) error { return syscall.EIO })); !errors.Is(err, syscall.EIO) {
		t.Errorf("it started with %v", err)
	}
	if r := reopen(t, mem).remembered(); r != s.after {
		t.Errorf("it remembers %+v", r)
	}
}

// A disk answers a read of a decayed or torn sector with an error more often than with junk.
func TestABadSectorInTheRecordCostsNothing(t *testing.T) {
	for i, s := range signings(t) {
		for pages := range uint(1 << 6) {
			mem := diskWith(t, s.durableAfter)
			started, err := start(disktest.FailReads(mem, func(_ string, offset int64, length int) error {
				for page := int(offset) / pageSize; page*pageSize < int(offset)+length; page++ {
					if pages>>page&1 == 1 {
						return syscall.EIO
					}
				}
				return nil
			}))
			// A whole slot may hold the only copies of a signature, and may be readable later.
			wholeSlot := pages&0b11 == 0b11 || pages&0b1100 == 0b1100
			if errors.Is(err, syscall.EIO) != wholeSlot {
				t.Fatalf("signature %d, with pages %06b unreadable: it started with %v", i, pages, err)
			}
			if wholeSlot {
				started = reopen(t, mem)
			}
			if r := started.remembered(); r != s.after {
				t.Fatalf("signature %d, with pages %06b unreadable: it remembers %+v", i, pages, r)
			}
		}
	}
}

// A process is killed at some step of beginning its record. Its next run finds what is only in the
// page cache, begins the record again and notes that it has. The power then fails.
func TestARecordThatWasBegunAcrossAKillSurvivesALossOfPower(t *testing.T) {
	for steps, finished := 0, false; !finished; steps++ {
		mem, left := disktest.NewMem(), steps
		killed := disktest.Intercept(mem, func(_, _ string, do func() error) error {
			left--
			if left < 0 {
				return errors.New("killed")
			}
			return do()
		})
		finished = CreateRecord(killed, "/engine", 0, signingKey.Public()) == nil
		check(t, CreateRecord(mem, "/engine", 0, signingKey.Public()))
		if _, err := (files{mem.Crash(), "/engine", 0}).recordFile().read(); err != nil {
			t.Errorf("after a kill at step %d and a loss of power, the record is lost: %v", steps, err)
		}
	}
}
