package custody

import (
	"fmt"

	"tidewater.example/sealed/internal/protocol/ledger"
)

// An offerBeneath stands for the keys that a volatile Keeper found on the real disks, of an attempt that had yet to end.
type offerBeneath struct {
	attempt uint64
	voidAt  uint64 // the height by which the attempt had ended without seating them, or 0
}

// dropBeneath erases such keys once the block that voids them has a successor, whose signers have it on their disks.
func (k *Keeper) dropBeneath(s *ledger.State, sitting uint64) error {
	for epoch, o := range k.beneath {
		switch {
		case epoch < sitting: // they go with their epoch
			delete(k.beneath, epoch)
		case k.participant.Holds(epoch, o.attempt):
		case o.voidAt == 0:
			o.voidAt = s.Tip.Height
		case s.Tip.Height > o.voidAt:
			delete(k.beneath, epoch)
			if err := k.Sentry.drop(epoch); err != nil {
				return fmt.Errorf("erasing unused keys from the full disk: %w", err)
			}
		}
	}
	return nil
}
