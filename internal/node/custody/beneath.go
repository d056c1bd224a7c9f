package custody

import (
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// An offerBeneath stands for the keys that a volatile Keeper found on the real disks, of an attempt that had yet to end.
type offerBeneath struct {
	attempt uint64
	voidAt  uint64 // the height by which the attempt had ended without seating them, or 0
}

// dropBeneath erases such keys once the block that voids them has a successor, whose signers have it on their disks.
func (k *Keeper) dropBeneath(s *ledger.State, sitting uint64) error {
	for epoch, o := range k.beneath {
		var held bool
		k.inMemory(func() { held = k.participant.Holds(epoch, o.attempt) })
		switch {
		case epoch < sitting: // they go with their epoch
			delete(k.beneath, epoch)
		case held:
		case o.voidAt == 0:
			o.voidAt = s.Tip.Height
		case s.Tip.Height > o.voidAt:
			delete(k.beneath, epoch)
			if err := k.Sentry.drop(epoch, o.attempt); err != nil {
				return fmt.Errorf("erasing unused keys from the full disk: %w", err)
			}
		}
	}
	return nil
}

// A rekeyBeneath stands for the rekey that a volatile Keeper found pending in the real key file.
type rekeyBeneath struct {
	old, next sign.PublicKey
	spentAt   uint64 // the height by which the old key was of no more use, or 0
}

func pendingIn(f *ratchet.File) *rekeyBeneath {
	if f.Key == nil || f.Pending == nil {
		return nil
	}
	return &rekeyBeneath{old: f.Key.Public(), next: f.Pending.Note.Next}
}

// rekeyTheRealFile erases the old key once the ledger has the next. If it has become a late
// winner's voting key it must outlast that epoch, since the node cannot make another durable copy.
func (k *Keeper) rekeyTheRealFile(s *ledger.State) error {
	switch r := k.rekeyBeneath; {
	case r == nil:
	case r.spentAt == 0:
		if e := s.Handover.KeyEntry(k.ID); e != nil && e.Key == r.next && !slices.Contains(s.Committee.SigningKeys(), r.old) {
			r.spentAt = s.Tip.Height
		}
	case s.Tip.Height > r.spentAt:
		k.rekeyBeneath = nil
		err := keyring.SupersedeKey(k.Sentry.c.KeyFS, k.Key, s.Ledger)
		if !disk.NoRoom(err) {
			return err
		}
		k.Log.Warn("this disk cannot overwrite while it is full, so a replaced node key stays until there is room", "error", err)
	}
	return nil
}
