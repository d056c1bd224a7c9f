package history

import "time"

// A Block is what the lab notes of each block of the ledger.
type Block struct {
	Height, Epoch uint64
	Time          time.Time // by its proposer's clock
	First, Trades uint64    // the positions that it fills
	NoteBytes     int       // of handover messages and decrees
	HandsOver     bool      // it has a step of a draw or a handover
	Proposers     []string  // of each turn after the last block's, up to the one in which this block was first proposed

	Batched          int // trades in the batches that it is the first to order, saved or not
	CertificateBytes int
	ComplaintBytes   int // of those, the refusals, and whole certificates of batches ordered before
}

// An Erasure sums up how the honest dealers of one epoch destroyed its secrets.
type Erasure struct {
	Epoch          uint64
	Timed          int           // dealers that were seen to do so by the deadline
	Excused        int           // dealers that lost their disks first, or never recovered from a fault
	Slowest        time.Duration // from the closing block on its disk until its key shares were gone too, at most
	SlowestNode    string
	SlowestSecrets time.Duration // likewise, until its keys and vault share were gone
}
