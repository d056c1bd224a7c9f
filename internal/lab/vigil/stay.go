package vigil

import (
	"slices"
	"time"
)

// A Stay is what a journal shows of one epoch's secrets and key shares.
type Stay struct {
	Held bool // they were seen on the disk
	// Overstayed is the running time, over all lives, for which the disk had both them
	// and the epoch's closing block. It errs upwards: it counts from the look before the
	// first that saw both, to the look after the last.
	Overstayed time.Duration
	// SecretsOverstayed is the same for the secrets alone.
	SecretsOverstayed time.Duration
	// Gone says that the last look found the closing block and none of them.
	Gone bool
	// Unseen says that both the block came and they went with no look in between, in
	// the part of a life that the journal lacks.
	Unseen bool
}

// StayOf follows an epoch through a journal. The disk was wiped or rolled back at
// the times in lost, and what it held before each is not charged to what came after.
func StayOf(epoch uint64, looks []Look, lost []time.Time) Stay {
	s := trace(epoch, looks, lost, func(l Look) []uint64 { return l.Holds })
	s.SecretsOverstayed = trace(epoch, looks, lost, func(l Look) []uint64 { return l.Secrets }).Overstayed
	return s
}

func trace(epoch uint64, looks []Look, lost []time.Time, found func(Look) []uint64) (s Stay) {
	var last Look
	var sum, counted time.Duration // counted is how far into this life the sum reaches
	for _, l := range looks {
		reborn := l.Life != last.Life
		if reborn {
			if slices.ContainsFunc(lost, func(t time.Time) bool { return last.Life < t.UnixNano() && t.UnixNano() < l.Life }) {
				last, sum = Look{}, 0
			}
			last.Began, counted = 0, 0
		}
		held, holds := slices.Contains(found(last), epoch), slices.Contains(found(l), epoch)
		if (held || holds) && max(last.Sitting, l.Sitting) > epoch {
			sum += l.Ended - max(last.Began, counted)
			counted = l.Ended
		}
		s.Held, s.Gone, s.Overstayed = s.Held || holds, !holds && l.Sitting > epoch, max(s.Overstayed, sum)
		s.Unseen = s.Unseen || reborn && held && last.Sitting <= epoch && s.Gone
		last = l
	}
	return s
}
