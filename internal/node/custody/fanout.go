package custody

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// firstRecipients is how many dealers are sent a note at first. At ten blocks a second among 64,
// one of them proposes before the note is repeated in four cases of five.
const firstRecipients = 10

// A fanOut sends each note of a handover to a few dealers at first, and to all when it is repeated. If 64
// nodes sent theirs to 64 dealers at once, live trades would wait behind 4,096 handshakes and as many checks in each phase.
// See journal/notice.md.
type fanOut struct {
	attempt uint64
	sent    map[string]bool // the notes of that attempt
}

// recipients returns the dealers to which a node sends a note now.
func (f *fanOut) recipients(s *ledger.State, self sign.PublicKey, note []byte) quorum.Seats {
	_, seat, listed := s.Registry.Node(self)
	if !listed || noticeOf(s) == 0 { // a ledger that gives no notice has few trades to spare
		return s.Committee.Size().All()
	}
	return f.pick(s.Committee.Size(), s.Handover.Status(), seat, note)
}

// pick always begins with the same seats, so that a node's notes share their links, and every dealer gets as many.
func (f *fanOut) pick(n quorum.Size, status handover.Status, seat int, note []byte) (to quorum.Seats) {
	// A quorum of offers starts the dealers' patience, within which each must hear the last winners.
	urgent := status.Phase == handover.Keying && status.Offered.Len() >= n.Quorum()
	if urgent || status.Phase == handover.Idle {
		return n.All()
	}
	if f.sent == nil || f.attempt != status.Attempt {
		*f = fanOut{status.Attempt, make(map[string]bool)}
	}
	if f.sent[string(note)] {
		return n.All()
	}
	f.sent[string(note)] = true
	for i := range firstRecipients {
		to.Add((seat + i) % int(n))
	}
	return to
}
