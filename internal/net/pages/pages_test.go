package pages_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/pages"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const sitting = 2000

// A scene is a member's walk from epoch 0. A page's length stands for the epoch at which it ends.
type scene struct {
	pages.Walker
	ctx     context.Context
	callers sync.WaitGroup
	pin     atomic.Uint64
	epochs  atomic.Uint64 // that were asked for
}

func (s *scene) Pin() committee.Summary { return committee.Summary{Epoch: s.pin.Load()} }

func (s *scene) Cross(p *ledger.Page) (*ledger.ProvenCommittee, error) {
	switch end := uint64(len(p.Committee)); {
	case end > sitting:
		return nil, code.BadCommittee
	case end <= s.pin.Load():
		return nil, code.StaleCommittee
	default:
		s.pin.Store(end)
		return nil, nil
	}
}

func pageTo(epoch uint64) *ledger.Page { return &ledger.Page{Committee: make([]byte, epoch)} }

// honest returns a source that has no anchor, and takes so long over each page.
func (s *scene) honest(delay time.Duration) pages.Fetch {
	return func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) {
		if end == 0 {
			return nil, nil
		}
		s.epochs.Add(end - pinned)
		follow.Sleep(ctx, delay)
		return pageTo(end), nil
	}
}

func dripper(ctx context.Context, pinned, _ uint64) (*ledger.Page, error) {
	follow.Sleep(ctx, 3*time.Second)
	return pageTo(pinned + 1), nil
}

// beside has a source walk from a moment on, and come back whenever it has failed.
func (s *scene) beside(after time.Duration, goal uint64, from pages.Fetch) {
	s.callers.Go(func() {
		for follow.Sleep(s.ctx, after) && s.Walk(s.ctx, goal, from) != nil {
			after = time.Millisecond
		}
	})
}

// arrives has a source walk after those that are beside it from the start.
func (s *scene) arrives(t *testing.T, within time.Duration, from pages.Fetch, others ...pages.Fetch) {
	t.Helper()
	time.Sleep(time.Millisecond)
	ctx, cancel := context.WithTimeout(s.ctx, within)
	defer cancel()
	if err := s.Walk(ctx, sitting, from, others...); err != nil || s.pin.Load() < sitting-1 {
		t.Errorf("the walk ended at epoch %d: %v", s.pin.Load(), err)
	}
}

func play(t *testing.T, budget pull.Budget, test func(*testing.T, *scene)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &scene{ctx: ctx}
		s.Walker = pages.Walker{Verifier: s, Interval: time.Second, Target: 8 * time.Second, Budget: budget, Prepaid: true}
		defer s.callers.Wait()
		defer cancel()
		test(t, s)
	})
}

type emptyBudget struct{ pull.Unlimited }

func (emptyBudget) Pay(bool, time.Time) pull.Payment { return pull.Denied }

func TestAForgedGoalHoldsUpNoOtherWalk(t *testing.T) {
	play(t, emptyBudget{}, func(t *testing.T, s *scene) {
		s.beside(0, 2*sitting, s.honest(time.Hour))
		s.beside(0, 3*sitting, dripper)
		s.arrives(t, 5*time.Second, s.honest(100*time.Millisecond))
	})
}

func TestWithAnEmptyBudgetASlowerSourceCopiesOnlyItsFirstPage(t *testing.T) {
	play(t, emptyBudget{}, func(t *testing.T, s *scene) {
		for i := range time.Duration(11) {
			s.beside(10*time.Second+i*time.Second, sitting, s.honest(3500*time.Millisecond))
		}
		s.arrives(t, time.Minute, s.honest(3*time.Second), func(context.Context, uint64, uint64) (*ledger.Page, error) {
			t.Error("a source was asked for an anchor with no token")
			return nil, nil
		})
		if asked := s.epochs.Load(); asked > sitting+11*ledger.FirstStride {
			t.Errorf("%d epochs were asked for", asked)
		}
	})
}

func TestTheOneAnchorAmongTwelveSourcesIsFound(t *testing.T) {
	play(t, pull.Unlimited{}, func(t *testing.T, s *scene) {
		others := []pages.Fetch{func(context.Context, uint64, uint64) (*ledger.Page, error) { return pageTo(sitting), nil }}
		for range 10 {
			others = append(others, s.honest(0))
		}
		s.arrives(t, 4*time.Second, dripper, others...)
	})
}

// One liar overtakes the honest source's first page, and then drips. Three more fail in turn, so that one is always new.
func TestLiarsThatComeBackCannotKeepAnOvertakenSourceOut(t *testing.T) {
	play(t, emptyBudget{}, func(t *testing.T, s *scene) {
		asked, overtaken := make(chan struct{}), make(chan struct{})
		s.beside(0, sitting, func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) {
			if pinned > 0 {
				return dripper(ctx, pinned, end)
			}
			<-asked
			defer close(overtaken)
			return pageTo(end), nil
		})
		for range 3 {
			s.beside(1050*time.Millisecond, sitting, func(ctx context.Context, _, _ uint64) (*ledger.Page, error) {
				follow.Sleep(ctx, time.Second/2)
				return nil, code.Unavailable
			})
		}
		s.arrives(t, 40*time.Second, func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) {
			if pinned == 0 {
				close(asked)
				<-overtaken
			}
			return s.honest(100*time.Millisecond)(ctx, pinned, end)
		})
	})
}

func TestAPageThatIsFalseOrLeadsNowhereEndsItsSourcesWalk(t *testing.T) {
	play(t, pull.Unlimited{}, func(t *testing.T, s *scene) {
		for _, end := range []uint64{0, sitting + 1} {
			err := s.Walk(s.ctx, sitting, func(context.Context, uint64, uint64) (*ledger.Page, error) { return pageTo(end), nil })
			if !errors.Is(err, code.BadCommittee) {
				t.Errorf("a page to epoch %d: %v", end, err)
			}
		}
	})
}
