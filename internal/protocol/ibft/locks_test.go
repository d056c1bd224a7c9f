package ibft

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/seal"
)

// All have lost power, so only a dealer that locked on a block still has it. One lock is an honest dealer's. The
// liar alone has seen the prepares of the other, and withholds that block.
func TestALockWhoseBlockNobodyHasHoldsUpNoProposer(t *testing.T) {
	for liarsRound := range 2 {
		b, kept := newBench(2), stamp{salt: 1}.block()
		liar, locked, unlocked := b.order[0], b.order[1], b.order[3]
		report := func(seat int, lock *Votes) []Action {
			b.hear(seat, &Status{Round: 2, Wish: 2, Active: true})
			return b.hear(seat, &Vote{*b.votes(only(seat), Report, 2, seal.BlockID{}, lock.mark()), lock})
		}
		actions := slices.Concat(
			report(liar, b.votes(b.others(), Prepare, liarsRound, stamp{}.block().ID(), 0)),
			report(unlocked, nil),
			report(locked, b.votes(b.others(), Prepare, 1-liarsRound, kept.ID(), 0)),
		)
		for began := b.time; b.proposal == nil && b.time < began+LeastWait/2; actions = b.give(nil) {
			for _, s := range all[Send](actions) {
				if r, ok := s.Message.Payload.(*Request); ok && s.To.Has(locked) && r.Block == kept.ID() {
					b.hear(locked, kept)
				}
			}
		}
		if b.proposal == nil || b.proposal.Block.ID() != kept.ID() || !b.justified(b.proposal) {
			t.Errorf("beside a liar's lock of round %d, it proposed %+v", liarsRound, b.proposal)
		}
	}
}

// No honest block fits the least wait, since the liars abstain and one honest dealer is slow. The liars' own
// blocks are sealed quickly in honest turns, which must not pass for proof that those turns have time enough.
func TestLiarsCannotKeepTheWaitsFromGrowing(t *testing.T) {
	t.Parallel()
	holds(t, scenario{Seats: 64, Faulty: foist, Slow: 400 * ms, For: second}, time.Minute)
}
