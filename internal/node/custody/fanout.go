package custody

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// firstRecipients is how many dealers are sent a note at first. With a third faulty, one note in 30 needs more.
	firstRecipients = 3
	// spreadTurns is over how many blocks the notes of a phase are spread. At the shortest beat that is within one repeat.
	spreadTurns = 6
	// fewSeats is the largest committee whose notes may all go to everyone, while its ledger is too young to give notice.
	fewSeats = 22
)

// A fanOut sends each note of a handover to the dealers that will soon propose, and to more once those have
// let their turns go by. If 64 nodes sent theirs to 64 dealers, live trades would wait behind 4,096 handshakes and as
// many checks. A note that waits only because blocks are slow must not cause that, since it slows them further.
// See journal/notice.md.
type fanOut struct {
	attempt uint64
	sent    map[string]sending // by note, in that attempt
}

// A sending is where a note last went.
type sending struct {
	count    int    // of its recipients
	lastTurn uint64 // by which all of them could propose it
	quorate  bool   // a quorum of winners had offered
}

// recipients returns the dealers to which a node sends a note now.
func (f *fanOut) recipients(s *ledger.State, self sign.PublicKey, note []byte) quorum.Seats {
	c := s.Committee
	_, seat, listed := s.Registry.Node(self)
	if !listed || c.Epoch == 0 || c.Size() <= fewSeats && noticeOf(s) == 0 {
		return c.Size().All()
	}
	return f.pick(&ibft.Turns{Seats: c.Size(), Seed: c.Seed}, s.Tip.Turn.Number, s.Handover.Status(), seat, note)
}

// pick chooses the recipients of a seat's note, given the turn of the last block.
func (f *fanOut) pick(turns *ibft.Turns, turn uint64, status handover.Status, seat int, note []byte) (to quorum.Seats) {
	n := turns.Seats
	if status.Phase == handover.Idle {
		return n.All()
	}
	if f.sent == nil || f.attempt != status.Attempt {
		*f = fanOut{status.Attempt, make(map[string]sending)}
	}
	last, repeated := f.sent[string(note)]
	quorate := status.Phase == handover.Keying && status.Offered.Len() >= n.Quorum()
	first, count := turn+1, last.count
	switch {
	case quorate && (last.quorate || !repeated): // the dealers' patience runs, within which each must hear the last winners
		count = int(n)
	case !repeated:
		first, count = first+uint64(seat%spreadTurns), firstRecipients
	case status.Phase == handover.Drawing: // it has no ticks, so no turn need pass until many dealers have work
		count = int(n)
	case turn >= last.lastTurn:
		count *= firstRecipients
	default: // in case this node's last block is an old one
		count++
	}
	count = min(count, int(n))
	f.sent[string(note)] = sending{count, first + uint64(count) - 1, quorate}
	for _, dealer := range turns.Queue(first)[:count] {
		to.Add(dealer)
	}
	return to
}
