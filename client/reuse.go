package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
)

// Deleting a slip frees its reference, and leaves the record of its use. A disk image takes both back. So that
// record tells a second equal order from a retry, and its salt gives the second another ID.

func saltAfter(id ID) [12]byte { return [12]byte(id[len(id)-12:]) }

// lastUse returns the latest use of a mark that is not that of these trades, or a zero one.
func (o *Outbox) lastUse(mark share.Mark, except ...ID) (member.Use, error) {
	uses, err := o.uses.Of(mark)
	if err != nil {
		return member.Use{}, fmt.Errorf("reading the outbox: %w", err)
	}
	return latest(uses, except...), nil
}

func latest(uses []member.Use, except ...ID) (last member.Use) {
	for _, u := range uses {
		u.Position = cmp.Or(u.Position, last.Position) // a reference was freed after all its earlier uses
		if u.Position >= last.Position && !slices.ContainsFunc(except, func(id ID) bool { return saltAfter(id) == u.Salt }) {
			last = u
		}
	}
	return last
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

// noteSaved must follow the writing of the trade's slip. If it fails, deleting that slip would not free the reference.
func (o *Outbox) noteSaved(mark *share.Mark, id ID, position uint64) error {
	if mark == nil {
		return nil
	}
	if err := o.addUse(member.Use{Mark: *mark, Salt: saltAfter(id), Position: position}); err != nil {
		return fmt.Errorf("listing trade %v in the outbox: %w", id, err)
	}
	return nil
}

// noteVoid sees to it that deleting a void trade's slip frees its reference.
func (o *Outbox) noteVoid(reference string, receipt *Receipt) {
	mark := markOf(reference)
	if s, _ := o.load(o.path(reference)); s == nil || s.ID != receipt.ID {
		return
	}
	if !o.lists(mark, receipt.ID) {
		_ = o.noteSaved(&mark, receipt.ID, receipt.Position) // the verdict is true without it
	}
	_ = os.Remove(o.markedPath(mark) + voidSuffix) // there may be none
}

// noteFreed gives a mark a new salt, since its last trade may be one that the outbox never had a receipt for.
func (o *Outbox) noteFreed(mark share.Mark) error {
	if err := o.ensureStamp(); err != nil {
		return err
	}
	before, err := o.uses.Of(mark)
	if err != nil {
		return err
	}
	salt, err := o.freedSalt(mark, before)
	if err != nil {
		return err
	}
	if err := o.uses.Add(member.Use{Mark: mark, Salt: salt}); err != nil {
		return err
	}
	if after, err := o.uses.Of(mark); err != nil || len(after) <= len(before)+1 {
		return err
	}
	return o.uses.Add(member.Use{Mark: mark, Salt: randomSalt()}) // another process may have taken the first meanwhile
}

// freedSalt returns the salt for a mark that is forgotten after these uses. A disk image that replays Forget
// gets the same one, and so doubles no later order. Any other folder gets another, as does this one after a recovery.
func (o *Outbox) freedSalt(mark share.Mark, uses []member.Use) ([12]byte, error) {
	birth := member.BirthOf(o.dir)
	if birth == 0 { // nothing tells this folder from one that was lost in its place
		return randomSalt(), nil
	}
	freed := 0
	for _, u := range uses {
		if u.Position == 0 {
			freed++
		}
	}
	recovery, err := o.lastUse(recoveryMark)
	sum := digest.Sum(digest.OutboxFreed, fmt.Appendf(nil, "%d %x %x %x %x %d", birth, o.lineage, recovery.Salt, mark, latest(uses).Salt, freed))
	return [12]byte(sum[:]), err
}

// recoveryMark lists a random salt for each recovery, since the list of a restored outbox may lack what Forget has added.
var recoveryMark share.Mark

func randomSalt() (salt [12]byte) {
	rand.Read(salt[:])
	return salt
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
		return o.keepAs(ctx, t, false) // it is listed, so it was adopted if a sibling made it
	}
	return nil
}

// addUse records a use, even in a folder that has no stamp yet.
func (o *Outbox) addUse(u member.Use) error {
	if err := o.ensureStamp(); err != nil {
		return err
	}
	return o.uses.Add(u)
}

func (o *Outbox) ensureStamp() error {
	stamp, err := member.ReadStamp(o.dir)
	if err == nil && stamp == noStamp {
		if stamp, err = o.stamp(); err == nil {
			err = o.writeStamp(stamp)
		}
	}
	return err
}
