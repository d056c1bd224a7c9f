package signing

import "tidewater.example/sealed/internal/protocol/ibft"

// A recordCopy is what a start finds in the file, or in the mirror.
type recordCopy struct {
	ibft.Record
	lost        bool
	provisional bool // its abstention is only for the loss of the other copy, and ends if the true one returns
}

// An abstention holds the last height at which a dealer abstains because the file was lost, and because the mirror was.
// They are kept apart since a copy that seems lost may only be away, as on a volume that is mounted late.
//
// Both copies store the greater. The one that was not lost marks it as provisional, so that it goes with the other's stand-in.
type abstention struct{ file, mirror uint64 }

func (a abstention) through() uint64           { return max(a.file, a.mirror) }
func (a abstention) provisionalInFile() bool   { return a.mirror > 0 && a.file == 0 }
func (a abstention) provisionalInMirror() bool { return a.file > 0 && a.mirror == 0 }

// abstentionOf judges the two copies at a start. next is the height to decide.
func abstentionOf(file, mirror recordCopy, next uint64) abstention {
	a := abstention{file: abstentionFor(file, mirror, next), mirror: abstentionFor(mirror, file, next)}
	bothFound := !file.lost && !mirror.lost
	if bothFound && (file.provisional || mirror.provisional) && !agree(file.Record, mirror.Record) {
		// The copy that has returned is not the one that left, or the other is old. Nothing shows that either is current.
		through := max(file.Forgotten, mirror.Forgotten)
		return abstention{through, through}
	}
	return a
}

// abstentionFor returns the last height at which the dealer abstains for the loss of c, now or earlier, or 0.
func abstentionFor(c, other recordCopy, next uint64) uint64 {
	switch {
	case c.lost && other.provisional:
		return max(next+1, other.Forgotten)
	case c.lost:
		return next + 1
	case c.provisional:
		return 0
	case other.lost && c.Forgotten+1 < next:
		// An abstention that ended long ago must not make the new one final. A node may come to decide its last block again, but no earlier one.
		return 0
	}
	return c.Forgotten
}

// agree reports whether two records show the same height, round and lock.
func agree(r, other ibft.Record) bool { return !isBehind(r, other) && !isBehind(other, r) }

// isBehind reports whether other shows a height, a round or a lock that r lacks.
func isBehind(r, other ibft.Record) bool {
	joined := r.Join(other)
	return joined.Height != r.Height || joined.Round != r.Round || joined.Lock.Votes != r.Lock.Votes
}
