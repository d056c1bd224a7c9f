package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// gridGap is an agent's drain gap among 40,000 members.
const gridGap = 40_000 * time.Second / fleetDrainRate

// A fakeLedger holds every call until it is up, as the SDK does, and then saves each in a quarter of a second.
type fakeLedger struct {
	up      chan struct{}
	refusal error

	mu       sync.Mutex
	attempts []time.Time
	arrivals []time.Time
	saved    []client.Queued
}

func newFakeLedger() *fakeLedger { return &fakeLedger{up: make(chan struct{})} }

func (l *fakeLedger) drainGap() time.Duration { return gridGap }

func (l *fakeLedger) locked(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

func (l *fakeLedger) send(ctx context.Context, entry client.Queued) (_ *client.Receipt, repeated bool, refusal error) {
	l.locked(func() { l.attempts, refusal = append(l.attempts, time.Now()), l.refusal })
	if refusal != nil {
		return nil, false, refusal
	}
	select {
	case <-l.up:
	case <-ctx.Done():
		return nil, false, client.ErrUnavailable.Errorf("no gateway answers")
	}
	l.locked(func() { l.arrivals, l.saved = append(l.arrivals, time.Now()), append(l.saved, entry) })
	time.Sleep(250 * time.Millisecond)
	return new(client.Receipt), false, nil
}

func startQueue(t *testing.T, l *fakeLedger) *queue {
	q := newQueue(l, slog.New(slog.DiscardHandler))
	t.Cleanup(q.start())
	return q
}

func add(q *queue, key string) *job {
	sum := sha256.Sum256([]byte(key))
	return q.track(client.Queued{Serial: [8]byte(sum[:]), Key: key})
}

func waiting(q *queue) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.jobs)
}

// busiest returns the most moments, of a sorted list, that lie within one span.
func busiest(moments []time.Time, span time.Duration) (most int) {
	for i, first := range moments {
		end, _ := slices.BinarySearchFunc(moments, first.Add(span), time.Time.Compare)
		most = max(most, end-i)
	}
	return most
}

// The agents know nothing of each other, so a hundred stand for the grid's 40,000.
func TestAFleetDrainsWithinHalfOfTheGridsPeak(t *testing.T) {
	const agents, each, scale = 100, 16, 400
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		var filling sync.WaitGroup
		for range agents {
			q := startQueue(t, l)
			filling.Go(func() {
				for i := range each * 60 { // a new trade each minute, which its caller repeats each second
					add(q, fmt.Sprint(i/60))
					time.Sleep(time.Second)
				}
			})
		}
		filling.Wait()
		l.locked(func() {
			probes := scale * len(l.attempts) / (each * 60)
			t.Logf("in the outage, %d attempts a second", probes)
			if probes > 2000 {
				t.Error("that is too many")
			}
		})
		began := time.Now()
		close(l.up)
		time.Sleep(5 * time.Minute)
		l.locked(func() {
			rate := scale * busiest(l.arrivals, 10*time.Second) / 10
			t.Logf("after it, %d trades at once, and %d a second in the worst 10 s; all took %v",
				scale*busiest(l.arrivals, time.Millisecond), rate, l.arrivals[len(l.arrivals)-1].Sub(began).Round(time.Second))
			if rate > fleetDrainRate*13/10 || len(l.saved) != agents*each {
				t.Errorf("%d of %d were saved, at up to %d a second", len(l.saved), agents*each, rate)
			}
		})
	})
}

func TestAnOutageLeavesTwoAttemptsWaitingAndDelaysNoLaterTrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		q := startQueue(t, l)
		for i := range 45 {
			add(q, fmt.Sprint(i))
			time.Sleep(time.Second)
		}
		close(l.up)
		synctest.Wait()
		l.locked(func() {
			if len(l.arrivals) > 2 {
				t.Errorf("%d trades arrived as the outage ended", len(l.arrivals))
			}
		})
		time.Sleep(time.Second)
		began := time.Now()
		err := add(q, "new").await(t.Context()).err
		if err != nil || time.Since(began) > time.Second || waiting(q) < 30 {
			t.Errorf("a new trade took %v beside %d queued ones: %v", time.Since(began), waiting(q), err)
		}
	})
}

func TestNewTradesThatComeTogetherPassTheBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		l.refusal = client.ErrUnavailable
		q := startQueue(t, l)
		for i := range 20 {
			add(q, fmt.Sprint(i))
		}
		synctest.Wait()
		l.refusal = nil
		close(l.up)
		var jobs []*job
		for i := range 5 {
			jobs = append(jobs, add(q, fmt.Sprint("new ", i)))
		}
		time.Sleep(time.Second)
		ended, end := context.WithCancel(t.Context())
		end()
		for i, j := range jobs {
			if j.await(ended) == nil {
				t.Errorf("new trade %d waits behind the backlog", i)
			}
		}
	})
}

func TestABurstRunsNoMoreAttemptsThanCanSend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		q := startQueue(t, l)
		for i := range 3 * maxSending {
			add(q, fmt.Sprint(i))
		}
		synctest.Wait()
		running := q.first
		close(l.up)
		time.Sleep(2 * time.Second)
		if left := waiting(q); running > maxSending || left > 0 {
			t.Errorf("%d attempts ran at once, and %d trades are left", running, left)
		}
	})
}

func TestAWithdrawalEndsTheAttemptsAtItsOrder(t *testing.T) {
	for _, after := range []time.Duration{time.Second, firstAttemptTimeout + time.Millisecond} { // while one runs, and between two
		bubble.Test(t, func(t *testing.T) {
			l := newFakeLedger()
			q := startQueue(t, l)
			order := add(q, "a")
			time.Sleep(after)
			withdrawal := client.Queued{Serial: [8]byte{1}, Key: "a", Withdrawal: true}
			j := q.track(withdrawal)
			if r := order.await(t.Context()); !errors.Is(r.err, client.ErrNotQueued) {
				t.Errorf("the order's caller gets %v", r.err)
			}
			close(l.up)
			j.await(t.Context())
			time.Sleep(time.Hour)
			l.locked(func() {
				if !slices.Equal(l.saved, []client.Queued{withdrawal}) {
					t.Errorf("the ledger got %v", l.saved)
				}
			})
		})
	}
}

func TestOnlyARefusalEndsTheAttempts(t *testing.T) {
	refusal := client.ErrUnknownMember.Errorf("not on the roster")
	for err, ends := range map[error]bool{refusal: true, client.ErrLostKey: true, client.ErrTooEarly: true, &client.PendingError{Err: refusal}: false, client.ErrOldLedger: false} {
		bubble.Test(t, func(t *testing.T) {
			l := &fakeLedger{refusal: err}
			q := startQueue(t, l)
			add(q, "a")
			time.Sleep(time.Hour)
			l.locked(func() {
				if (len(l.attempts) == 1) != ends || (waiting(q) == 0) != ends {
					t.Errorf("%v got %d attempts", err, len(l.attempts))
				}
			})
		})
	}
}

func TestACallerDoesNotWaitForAProfileThatMustBeMended(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		l.refusal = client.ErrNeedsUpgrade
		q := startQueue(t, l)
		if r := add(q, "a").await(t.Context()); r != nil || !errors.Is(q.blockedBy(), client.ErrNeedsUpgrade) {
			t.Errorf("the caller gets %v, and the queue is blocked by %v", r, q.blockedBy())
		}
		l.locked(func() { l.refusal = nil })
		close(l.up)
		time.Sleep(time.Hour)
		if q.blockedBy() != nil || waiting(q) > 0 {
			t.Error("the queue does not drain once the profile is mended")
		}
	})
}

func TestTheUpgradeRunsOnceForAllWhoNeedItAndOutlastsTheirCalls(t *testing.T) {
	for _, failure := range []error{nil, client.ErrNeedsUpgrade.Errorf("give --accept-reused")} {
		bubble.Test(t, func(t *testing.T) {
			var steps atomic.Int32
			var upgraded atomic.Bool
			u := &upgrader{log: slog.New(slog.DiscardHandler), ctx: t.Context(), step: func(context.Context) error {
				steps.Add(1)
				time.Sleep(time.Minute)
				upgraded.Store(failure == nil)
				return failure
			}}
			call := func(wait time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), wait)
				defer cancel()
				return u.around(ctx, func() error {
					if !upgraded.Load() {
						return client.ErrNeedsUpgrade
					}
					return nil
				})
			}
			if err := call(time.Second); client.CodeOf(err) != client.ErrUnavailable {
				t.Errorf("during the step a call gives %v", err)
			}
			for range 2 {
				if err := call(time.Hour); err != failure || steps.Load() != 1 {
					t.Errorf("after %d steps a call gives %v", steps.Load(), err)
				}
			}
		})
	}
}

func TestTheLogOfAnOutageNamesNoTrade(t *testing.T) {
	var log strings.Builder
	id, q := client.ID{0xab, 0xcd}, newQueue(nil, slog.New(slog.NewTextHandler(&log, nil)))
	q.noteSetback(new(job), fmt.Errorf("saving: %w", &client.PendingError{ID: id, Err: client.ErrUnavailable}))
	if !strings.Contains(log.String(), "unavailable") || strings.Contains(log.String(), id.String()) {
		t.Errorf("the log has %q", log.String())
	}
}

func TestABlockageEndsWithTheLastJob(t *testing.T) {
	for _, end := range []error{client.ErrUnknownMember.Errorf("no such counterparty"), client.ErrNotQueued} {
		bubble.Test(t, func(t *testing.T) {
			l := newFakeLedger()
			l.refusal = client.ErrNeedsUpgrade
			q := startQueue(t, l)
			add(q, "a").await(t.Context())
			l.locked(func() { l.refusal = end })
			time.Sleep(time.Hour)
			if q.blockedBy() != nil || waiting(q) > 0 {
				t.Errorf("after %v the queue is blocked by %v", end, q.blockedBy())
			}
		})
	}
}
