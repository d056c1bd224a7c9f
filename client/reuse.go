package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
)

// Deleting a slip frees its reference, and leaves the record of its use. A disk image takes both back. So that
// record tells a second equal order from a retry, and its salt gives the second another ID.

func saltAfter(id ID) [12]byte { return [12]byte(id[len(id)-12:]) }

// lastUse returns the latest use of a mark that is not that of these trades, or a zero one.
func (o *Outbox) lastUse(mark share.Mark, except ...ID) (last member.Use, _ error) {
	uses, err := o.uses.Of(mark)
	if err != nil {
		return last, fmt.Errorf("reading the outbox: %w", err)
	}
	for _, u := range uses {
		u.Position = cmp.Or(u.Position, last.Position) // a reference was freed after all its earlier uses
		if u.Position >= last.Position && !slices.ContainsFunc(except, func(id ID) bool { return saltAfter(id) == u.Salt }) {
			last = u
		}
	}
	return last, nil
}

// saltOf returns that of a reference's present trade, which follows the last whose slip is gone.
func (o *Outbox) saltOf(reference string) ([12]byte, error) {
	var kept []ID
	mark := markOf(reference)
	for _, path := range []string{o.path(reference), o.markedPath(mark), o.markedPath(mark) + voidSuffix} {
		if s, err := o.load(path); err == nil {
			kept = append(kept, s.ID)
		}
	}
	last, err := o.lastUse(mark, kept...)
	return last.Salt, err
}

// noteSaved must follow the writing of the trade's slip. A failure is no reason to withhold the receipt.
func (o *Outbox) noteSaved(mark *share.Mark, id ID, position uint64) {
	if mark != nil {
		_ = o.uses.Add(member.Use{Mark: *mark, Salt: saltAfter(id), Position: position})
	}
}

// noteVoid sees to it that deleting a void trade's slip frees its reference.
func (o *Outbox) noteVoid(reference string, receipt *Receipt) {
	mark := markOf(reference)
	if s, _ := o.load(o.path(reference)); s == nil || s.ID != receipt.ID {
		return
	}
	if !o.lists(mark, receipt.ID) {
		o.noteSaved(&mark, receipt.ID, receipt.Position)
	}
	_ = os.Remove(o.markedPath(mark) + voidSuffix) // there may be none
}

// noteFreed gives a mark a random salt, since its last trade may be one that the outbox never had a receipt for.
func (o *Outbox) noteFreed(mark share.Mark) error {
	u := member.Use{Mark: mark}
	rand.Read(u.Salt[:])
	return o.addUse(u)
}

// lists reports whether the outbox has had a trade's receipt, though its slip may have been deleted since.
func (o *Outbox) lists(mark share.Mark, id ID) bool {
	uses, _ := o.uses.Of(mark)
	return slices.ContainsFunc(uses, func(u member.Use) bool { return u.Salt == saltAfter(id) })
}

// reviveCommon reads a common order's trade back if its slip was deleted, or takes a sibling's.
func (o *Outbox) reviveCommon(ctx context.Context, ord *order) error {
	if !ord.Common {
		return nil
	}
	mark := markOf(ord.Reference)
	if err := cmp.Or(o.adopt(o.pathIn(beforeFolder, mark)), o.adopt(o.pathIn(besideFolder, mark))); err != nil {
		return err
	}
	last, err := o.lastUse(mark)
	if held, _ := o.Has(ord.Reference); held || last.Position == 0 {
		return err
	}
	for entry, err := range o.member.find(ctx, last.Position, false, (*Keys).MarkAuthored) {
		if err != nil || saltAfter(entry.ID) != last.Salt { // Forget has given it another
			return err
		}
		t, err := o.member.readOwn(ctx, entry.ID)
		if t == nil || t.WrittenOff {
			return err
		}
		return o.keep(ctx, t)
	}
	return nil
}

// addUse records a use, even in a folder that has no stamp yet.
func (o *Outbox) addUse(u member.Use) error {
	stamp, err := member.ReadStamp(o.dir)
	if err == nil && stamp == noStamp {
		if stamp, err = o.stamp(); err == nil {
			err = o.writeStamp(stamp)
		}
	}
	if err != nil {
		return err
	}
	return o.uses.Add(u)
}
