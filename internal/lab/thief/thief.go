package thief

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	pollEvery = 50 * time.Millisecond
	// patience outlasts a handover that lapses, and its retry.
	patience = 3 * time.Minute
	// stragglerWait is how long a round waits for the last nodes to rekey. When blocks are
	// slow, the last of many can take minutes.
	stragglerWait = 10 * time.Second
)

// Config is what a thief needs. Every process of the cluster must be on this machine.
type Config struct {
	Cluster *devnet.Cluster
	Log     *slog.Logger
	// State returns the ledger as of a recent block.
	State func() *ledger.State
	// Handover calls a draw, and returns once its committee has signed a block.
	Handover func(context.Context) error
	// Rounds has the earliest time for each draw.
	Rounds []time.Time
}

type thief struct {
	Config
	faulty int // the seats that a committee tolerates

	unused    []*copied
	nextSeat  int    // where the copying goes on
	epoch     uint64 // the last in which it copied
	fresh     []int  // the seats that it copied in that epoch
	impostors []*impostor
	running   sync.WaitGroup

	mu     sync.Mutex // guards record.Loot, which impostors add to
	record history.Theft
}

// Run plays all the rounds. Even with an error it returns what the thief got.
func Run(ctx context.Context, c Config) (*history.Theft, error) {
	t := &thief{Config: c, faulty: c.Cluster.Genesis.Size().Faulty()}
	ctx, stop := context.WithCancel(ctx)
	err := t.play(ctx)
	stop()
	t.running.Wait()
	return &t.record, err
}

func (t *thief) play(ctx context.Context) error {
	for i, due := range t.Rounds {
		retry.Sleep(ctx, time.Until(due))
		if err := t.round(ctx); err != nil {
			return fmt.Errorf("in the thief's round %d: %w", i+1, err)
		}
		t.record.Rounds++
		t.Log.Info("the thief's round is over", "round", i+1, "copies", t.record.Copies, "taken_over", len(t.record.TakenOver), "resets", t.record.Resets)
	}
	return nil
}

func (t *thief) round(ctx context.Context) error {
	seats, err := t.chooseSeats(ctx)
	if err != nil {
		return err
	}
	t.useOldCopies(ctx, seats)
	if err := t.useFreshCopies(ctx, seats); err != nil {
		return err
	}
	if err := t.await(ctx, "the ledger to take the thief's rekeys", t.inControl); err != nil {
		return err
	}
	for _, i := range t.impostors {
		t.record.TakenOver = append(t.record.TakenOver, i.Name)
	}
	if err := t.Handover(ctx); err != nil {
		return err
	}
	if err := t.await(ctx, "the new dealers' shares", t.fillQuota); err != nil {
		return err
	}
	if err := t.answerAlarms(ctx); err != nil {
		return err
	}
	if err := t.await(ctx, "the ledger to take the resets", t.reset); err != nil {
		return err
	}
	err = t.await(ctx, "the thief to be evicted", t.calm)
	t.impostors = nil
	return err
}

// chooseSeats returns half of the seats that were just copied. It takes those whose nodes have
// all rekeyed since the last draw, so that no rekey of theirs is on its way to cross the thief's.
func (t *thief) chooseSeats(ctx context.Context) (seats []int, err error) {
	began, wanted := time.Now(), (t.faulty+1)/2
	err = t.await(ctx, "the nodes to rekey", func(s *ledger.State) (bool, error) {
		if calm, err := t.calm(s); !calm {
			return false, err
		}
		unheard := t.Cluster.Where(func(p devnet.Process) bool { return !p.IsGateway() && !heard(s, p) })
		seats = slices.DeleteFunc(slices.Clone(t.fresh), func(seat int) bool {
			return slices.ContainsFunc(unheard, func(p devnet.Process) bool { return p.Seat == seat })
		})
		return len(seats) >= wanted && (len(unheard) == 0 || time.Since(began) > stragglerWait), nil
	})
	return seats[:min(wanted, len(seats))], err
}

// heard reports whether the ledger has a rekey that a node made after the last draw.
func heard(s *ledger.State, p devnet.Process) bool {
	return s.Handover.KeyEntry(p.Key).Draws >= s.Committee.Round
}

// useFreshCopies takes over every node in the pools of some seats. The thief does not wait
// to see who wins, because it would then have to race the true node's offer.
func (t *thief) useFreshCopies(ctx context.Context, seats []int) error {
	for _, p := range t.Cluster.Where(func(p devnet.Process) bool { return slices.Contains(seats, p.Seat) }) {
		c, err := t.copyNode(p)
		if err != nil {
			return err
		}
		if !t.use(ctx, c, false) {
			return fmt.Errorf("the ledger refuses a fresh copy of %s", p.Name)
		}
	}
	return nil
}

// useOldCopies tries the copies from before the last draw, for seats in the round after
// this one. A node that has not been heard since is still exposed and would count, so its copy
// waits for another round. It takes no more pools than it can leave silent without halting the ledger.
func (t *thief) useOldCopies(ctx context.Context, spared []int) {
	s, room := t.State(), max(1, t.faulty-len(spared))
	var taken []int
	var kept []*copied
	for _, c := range t.unused {
		switch {
		case c.round == s.Committee.Round, !heard(s, c.Process), slices.Contains(spared, c.Seat), len(taken) == room && !slices.Contains(taken, c.Seat):
			kept = append(kept, c)
		case t.impersonates(c.Process):
		case t.use(ctx, c, true) && !slices.Contains(taken, c.Seat):
			taken = append(taken, c.Seat)
		}
	}
	t.unused = kept
}

func (t *thief) impersonates(p devnet.Process) bool {
	return slices.ContainsFunc(t.impostors, func(i *impostor) bool { return i.Process == p })
}

// inControl drops the impostors that lost their race, and reports whether all others have won.
func (t *thief) inControl(*ledger.State) (bool, error) {
	t.impostors = slices.DeleteFunc(t.impostors, func(i *impostor) bool { return i.beaten.Load() })
	return !slices.ContainsFunc(t.impostors, func(i *impostor) bool { return !i.inControl.Load() }), nil
}

// answerAlarms plays the operators, who know nothing but the alarms. It returns once they
// have reset every node that the thief took over.
func (t *thief) answerAlarms(ctx context.Context) error {
	silent, nodes := len(t.impostors), t.Cluster.Nodes()
	return t.await(ctx, "an alarm from every node that was taken over", func(*ledger.State) (bool, error) {
		var quiet []devnet.Process
		for i, status := range t.Cluster.Statuses(ctx, nodes) {
			if status == nil || !status.LockedOut {
				quiet = append(quiet, nodes[i])
				continue
			}
			if err := t.Cluster.Reset(nodes[i]); err != nil {
				return false, err
			}
			t.record.Resets++
			if t.impersonates(nodes[i]) {
				silent--
			}
		}
		nodes = quiet
		return silent == 0, nil
	})
}

// reset reports whether every node that the thief took over has been reset.
func (t *thief) reset(*ledger.State) (bool, error) {
	return !slices.ContainsFunc(t.impostors, func(i *impostor) bool { return !i.evicted.Load() }), nil
}

// calm reports whether the ledger is at rest: the thief has been shut out of every
// seat, and every escrow is claimed. Meanwhile it fills the thief's quota in each committee that comes.
func (t *thief) calm(s *ledger.State) (bool, error) {
	filled, err := t.fillQuota(s)
	return filled && s.Handover.Unclaimed() == 0 && t.held(s.Committee).dealt == 0, err
}

// fillQuota copies sitting dealers, with the standbys of their pools, until as many seats
// count as the committee tolerates. It copies nobody during a handover, since one copy
// could then count in two committees.
func (t *thief) fillQuota(s *ledger.State) (filled bool, err error) {
	sitting := s.Committee
	if s.Handover.Status().Phase != handover.Idle {
		return false, nil
	}
	if t.epoch != sitting.Epoch {
		t.epoch, t.fresh = sitting.Epoch, nil
	}
	for range sitting.Seats {
		held, seat := t.held(sitting), t.nextSeat
		if held.counted.Len() >= t.faulty {
			return true, nil
		}
		if !held.counted.Has(seat) && !held.dealt.Has(seat) && !s.Handover.Unclaimed().Has(seat) {
			if done, err := t.copyPool(sitting, seat); !done {
				return false, err
			}
			t.fresh = append(t.fresh, seat)
		}
		t.nextSeat = (seat + 1) % len(sitting.Seats)
	}
	return false, nil
}

func (t *thief) await(ctx context.Context, what string, done func(*ledger.State) (bool, error)) error {
	for began := time.Now(); time.Since(began) < patience; {
		if ok, err := done(t.State()); ok || err != nil {
			return err
		}
		if !retry.Sleep(ctx, pollEvery) {
			break
		}
	}
	return errors.Join(fmt.Errorf("waited in vain for %s", what), ctx.Err())
}
