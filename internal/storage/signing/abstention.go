package signing

import "tidewater.example/sealed/internal/protocol/ibft"

// A mirrorCopy is what a start finds in the mirror.
type mirrorCopy struct {
	ibft.Record
	lost        bool
	provisional bool // its abstention is only for a lost file, and ends if the true one returns
}

// An abstention holds the last height at which a dealer abstains because the file was lost, and because the mirror was.
// They are kept apart since a copy that seems lost may only be away, as on a volume that is mounted late.
//
// The file stores only the first. So the second goes with the stand-in when the true mirror is put back. The mirror
// stores the greater, and marks it as provisional if that is only the first.
type abstention struct{ file, mirror uint64 }

func (a abstention) through() uint64   { return max(a.file, a.mirror) }
func (a abstention) provisional() bool { return a.file > 0 && a.mirror == 0 }

// abstentionOf judges the two copies at a start. next is the height to decide.
func abstentionOf(own ibft.Record, ownLost bool, mirrored mirrorCopy, next uint64) abstention {
	a := abstention{file: own.Forgotten}
	switch {
	case mirrored.lost:
		a.mirror = next + 1
	case !mirrored.provisional:
		a.mirror = mirrored.Forgotten
	case ownLost || isBehind(own, mirrored.Record): // no file has returned, or one that may be a backup
		a.file = max(a.file, mirrored.Forgotten)
	}
	if ownLost {
		a.file = max(a.file, next+1)
		// An abstention that ended long ago must not make this one final. A node may come to decide its last block again, but no earlier one.
		if a.mirror+1 < next {
			a.mirror = 0
		}
	}
	return a
}

// isBehind reports whether other shows a height, a round or a lock that r lacks.
func isBehind(r, other ibft.Record) bool {
	joined := r.Join(other)
	return joined.Height != r.Height || joined.Round != r.Round || joined.Lock.Votes != r.Lock.Votes
}
