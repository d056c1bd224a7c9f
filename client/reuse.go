package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"

	"tidewater.example/sealed/internal/base/code"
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

// hasHad reports whether the outbox has had a trade's slip, though that may have been deleted since.
func (o *Outbox) hasHad(t *Trade) bool {
	return o.lists(*t.mark, t.ID) || o.hasDrafted(t.ID) && !o.ofSibling(t) && !o.wasDamaged(*t.mark)
}

func (o *Outbox) lists(mark share.Mark, id ID) bool {
	uses, _ := o.uses.Of(mark)
	return slices.ContainsFunc(uses, func(u member.Use) bool { return u.Salt == saltAfter(id) })
}

// draftMark lists a draft apart from its reference, since only a trade that is saved may change the next one's salt.
func draftMark(id ID) share.Mark { return saltAfter(id) }

// noteDrafted must come between the writing of a draft's slip and its sending.
func (o *Outbox) noteDrafted(id ID) error {
	return o.addUse(member.Use{Mark: draftMark(id), Position: o.changedAt()})
}

// hasDrafted reports whether the folder has held a draft. A snapshot can have a later stamp than its files, and then has an earlier time.
func (o *Outbox) hasDrafted(id ID) bool {
	uses, _ := o.uses.Of(draftMark(id))
	return len(uses) > 0 && uses[0].Position <= o.changedAt()
}

// changedAt returns when the folder's list of files last changed, in nanoseconds, or zero.
func (o *Outbox) changedAt() uint64 {
	info, err := os.Stat(o.dir)
	if err != nil {
		return 0
	}
	return uint64(info.ModTime().UnixNano())
}

func damageMark(mark share.Mark) share.Mark {
	slices.Reverse(mark[:])
	return mark
}

// noteDamaged records that a reference's slip may be removed for the sake of a retry, and not to free it.
func (o *Outbox) noteDamaged(mark share.Mark) {
	if !o.wasDamaged(mark) {
		_ = o.uses.Add(member.Use{Mark: damageMark(mark)}) // or else the error's advice must be followed
	}
}

func (o *Outbox) wasDamaged(mark share.Mark) bool { return o.lists(damageMark(mark), ID{}) }

// freedUnanswered reports whether a new draft's ID is that of an earlier one, which was saved, and whose
// slip was deleted though its receipt never came. It then records that use, so that the next draft has another ID.
func (o *Outbox) freedUnanswered(ctx context.Context, ord *order, id ID) (bool, error) {
	if ord.Common || !o.hasDrafted(id) || o.wasDamaged(markOf(ord.Reference)) {
		return false, nil
	} else if held, _ := o.Has(ord.Reference); held {
		return false, nil
	}
	t, err := o.member.readOwn(ctx, id)
	if code.Of(err) == code.UnknownID {
		return false, nil
	} else if t == nil || t.mark == nil || o.ofSibling(t) {
		return false, undecided(err)
	}
	return true, o.addUse(member.Use{Mark: *t.mark, Salt: saltAfter(id), Position: t.Position})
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
