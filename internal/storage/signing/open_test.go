package signing

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/watermark"
)

// Every new committee's first block waits for these.
func TestOpeningSyncsOnlyTheNewFileAndItsName(t *testing.T) {
	mem := saved(t, nil)
	put(t, mem, dir+"/record-1", []byte("of a past epoch"))
	mark, err := watermark.Open(mem, "/key", chain.Ledger, own, watermark.Mark{})
	must(t, err)
	var synced []string
	fsys := disktest.Intercept(mem, func(op, path string, do func() error) error {
		if op == "sync" {
			synced = append(synced, path)
		}
		return do()
	})
	s, _, err := Open(Config{FS: fsys, Dir: dir, Mirror: mark, Chain: chain, Key: own}, next)
	must(t, err)
	s.Close()
	if !slices.Equal(synced, []string{recordPath + ".new", dir}) {
		t.Errorf("it synced %v", synced)
	}
}

// The mirror then looks sound, and the file is old.
func TestALossIsRememberedThoughOnlyTheMirrorWasWrittenAgain(t *testing.T) {
	for _, lost := range []string{markPath, recordPath} {
		mem, old := saved(t, history), content(t, saved(t, history[:2]), recordPath)
		put(t, mem, recordPath, old)
		must(t, mem.Remove(lost))
		_, _, err := open(disktest.Intercept(mem, func(op, path string, do func() error) error {
			if op == "write" && strings.HasPrefix(path, recordPath) {
				return syscall.EIO
			}
			return do()
		}))
		if err == nil {
			t.Fatal("the file was written")
		}
		put(t, mem, recordPath, old)
		if r := read(t, mem); r.Forgotten != next+1 {
			t.Errorf("after the loss of %s: %s", lost, describe(r))
		}
	}
}

// The slot was synced, and a vote left. Its witness was not yet durable, and then the whole slot decayed.
func TestADestroyedSlotThatLooksTornLosesNoVote(t *testing.T) {
	mem := saved(t, history)
	file, before := content(t, mem, recordPath), content(t, saved(t, history[:len(history)-1]), recordPath)
	copy(file[2*slotSize:proofsAt], before[2*slotSize:])
	clear(file[slotAt(len(history)%2):][:slotSize])
	put(t, mem, recordPath, file)
	if own, err := (files{mem, dir, chain.Epoch}).read(); err != nil || own.Round == last.Round {
		t.Fatalf("the slot does not pass for torn: %v", err)
	}
	if r := read(t, mem); !same(r, last) {
		t.Errorf("it resumes from %s", describe(r))
	}
}

// A volume is mounted late, so the dealer first starts, twice, without one of the copies.
func TestACopyThatIsPutBackEndsTheAbstention(t *testing.T) {
	for _, path := range []string{recordPath, markPath} {
		mem := saved(t, history)
		away := content(t, mem, path)
		must(t, mem.Remove(path))
		for range 2 {
			if r := read(t, mem); r.Forgotten != next+1 {
				t.Errorf("without %s: %s", path, describe(r))
			}
		}
		put(t, mem, path, away)
		if r := read(t, mem); !same(r, last) {
			t.Errorf("with %s back: %s", path, describe(r))
		}
	}
}

func TestOneCopyThatIsPutBackDoesNotEndAnAbstentionForBoth(t *testing.T) {
	for _, path := range []string{recordPath, markPath} {
		mem := saved(t, history)
		away := content(t, mem, path)
		must(t, mem.Remove(recordPath))
		must(t, mem.Remove(markPath))
		read(t, mem)
		put(t, mem, path, away)
		if r := read(t, mem); r.Forgotten != next+1 {
			t.Errorf("with only %s back: %s", path, describe(r))
		}
	}
}

func TestOnlyARecordAsLateAsTheMirrorEndsTheAbstention(t *testing.T) {
	for saves := range len(history) {
		mem := saved(t, history)
		must(t, mem.Remove(recordPath))
		read(t, mem)
		read(t, mem)
		put(t, mem, recordPath, content(t, saved(t, history[:saves]), recordPath))
		for range 2 {
			if r := read(t, mem); r.Forgotten != next+1 {
				t.Errorf("with a file of %d saves: %s", saves, describe(r))
			}
		}
	}
}

// An operator rebuilds a machine from a backup of one folder, sees it abstain, and then restores a backup of the other, twice.
func TestBackupsOfTwoMomentsEndNoAbstention(t *testing.T) {
	for _, path := range []string{recordPath, markPath} {
		for first := range len(history) {
			for second := range len(history) {
				mem, backup := saved(t, history[:first]), content(t, saved(t, history[:second]), path)
				must(t, mem.Remove(path))
				read(t, mem)
				for range 2 {
					put(t, mem, path, backup)
					if r := read(t, mem); (r.Forgotten == next+1) != (first != second) {
						t.Errorf("with %s of %d saves, and the other copy of %d: %s", path, second, first, describe(r))
					}
				}
			}
		}
	}
}

func TestAnAbstentionOfLongAgoDoesNotMakeTheNextFinal(t *testing.T) {
	for forgotten, provisional := range map[uint64]bool{0: true, 8: true, 9: false, 11: false} {
		a := abstentionOf(recordCopy{lost: true}, recordCopy{Record: ibft.Record{Forgotten: forgotten}}, 10)
		if a.through() != 11 || a.provisionalInMirror() != provisional {
			t.Errorf("after one through height %d: %+v", forgotten, a)
		}
	}
}
