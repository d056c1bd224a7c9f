package custody

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A bid is what is public of the keys that a node has made for an attempt, and has not seen seated.
// If the attempt has lapsed, they still open the sub-shares that it left on the ledger.
type bid struct {
	epoch, attempt uint64
	seat           int
	signing        sign.PublicKey
}

func bidOf(k *handover.Secrets) bid {
	key := sign.KeyFromSeed(k.Signing)
	defer clear(key[:])
	return bid{k.Epoch, k.Attempt, k.Seat, key.Public()}
}

func (o bid) is(k *handover.Secrets) bool { return !k.Seated && bidOf(k) == o }

// lapsedBy reports whether a node says that the attempt is over, and the committee before it still sits.
func (o bid) lapsedBy(s *remote.StatusReply) bool {
	p := s.Progress
	return p != nil && s.Epoch+1 == o.epoch && (p.Attempt > o.attempt || p.Attempt == o.attempt && p.Phase == handover.Idle)
}

// pollEvery is how often a claim of a lapse, which may be a liar's, has a Sentry ask all the dealers.
const pollEvery = 3 * time.Second

// voids reports whether the inquiry's offer is proven to have failed, as a node's status may suggest. A lapse
// takes the whole state to see, so it rests on the word of a threshold of the committee, under their voting keys.
func (q *inquiry) voids(ctx context.Context, from remote.Node, claim *remote.StatusReply) bool {
	if !q.voiding.TryLock() { // long walks must leave room for the calls that a share's erasure needs
		return false
	}
	defer q.voiding.Unlock()
	o := q.offer
	// The walker takes a committee from before its pin on the word of the chain key, and a liar's page can move the pin past any goal.
	if _, unknown := q.walker.Committee(o.epoch); unknown == nil || claim.Epoch >= o.epoch {
		seated, err := follow.Learn(ctx, from, q.walker, o.epoch)
		return err == nil && q.walked(seated) && seated.Seats[o.seat].Signing != o.signing
	}
	if !o.lapsedBy(claim) {
		return false
	}
	sitting, err := follow.Learn(ctx, from, q.walker, o.epoch-1)
	if err != nil || !q.walked(sitting) || !q.polls.Allow() {
		return false
	}
	dealers, agreed := remote.Dealers(q.sentry.c.Network, sitting.Committee), 0
	return follow.Ask(ctx, follow.Search{Sources: dealers, Width: len(dealers), Hedge: askFor},
		func(ctx context.Context, from remote.Node) (*remote.StatusReply, error) {
			return from.VotersStatus(ctx, remote.StatusRequest{Brief: true, Progress: true})
		}, func(_ remote.Node, s *remote.StatusReply, err error) (useful, enough bool) {
			if useful = err == nil && o.lapsedBy(s); useful {
				agreed++
			}
			return useful, agreed >= sitting.Size().Threshold()
		}) == nil
}

// walked reports whether the walk by seals has ended at c.
func (q *inquiry) walked(c *ledger.ProvenCommittee) bool { return c.Summary() == q.walker.Pin() }

// void erases the keys of an offer that has failed.
func (s *Sentry) void(o bid) {
	defer s.lock()()
	defer wipe.HeapSoon()
	if held, _ := s.oldest(); held.offer != o {
		return
	}
	s.voided.Store(o.attempt)
	s.c.Log.Info("an attempt at a handover has lapsed, so its keys go before this node has caught up", "epoch", o.epoch, "attempt", o.attempt)
	k := s.keeper
	if k != nil {
		var held bool
		k.inMemory(func() {
			held = k.participant.Holds(o.epoch, o.attempt)
			k.participant.Void(o.attempt)
		})
		k.show()
		if held && !s.runs { // one that runs saves the change, and may by now have other keys for that epoch
			s.report(k.ring.Drop(o.epoch, o.is))
		}
	}
	if k == nil || k.Volatile {
		s.report(newKeeper(s.c).ring.Drop(o.epoch, o.is))
	}
}
