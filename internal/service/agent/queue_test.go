package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// gridGap is an agent's drain gap among 40,000 members.
const gridGap = 40_000 * time.Second / fleetDrainRate

// A fakeLedger holds every call until it is up, as the SDK does, and then saves each in a quarter of a second.
type fakeLedger struct {
	up      chan struct{}
	refusal error
	drafted bool
	twin    bool // the ledger has an equal trade, for which the outbox has no slip

	mu       sync.Mutex
	attempts []time.Time
	arrivals []time.Time
	saved    []string
}

func newFakeLedger() *fakeLedger { return &fakeLedger{up: make(chan struct{})} }

func (l *fakeLedger) provenUnsent(context.Context, *request) (bool, error) {
	return !l.drafted && !l.twin, nil
}

func (l *fakeLedger) mayBeSaved(string) bool  { return l.drafted }
func (l *fakeLedger) drainGap() time.Duration { return gridGap }

func (l *fakeLedger) locked(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

func (l *fakeLedger) send(ctx context.Context, r *request) (*client.Receipt, error) {
	l.locked(func() { l.attempts = append(l.attempts, time.Now()) })
	if l.refusal != nil {
		return nil, l.refusal
	}
	select {
	case <-l.up:
	case <-ctx.Done():
		return nil, client.ErrUnavailable.Errorf("no gateway answers")
	}
	l.locked(func() { l.arrivals, l.saved = append(l.arrivals, time.Now()), append(l.saved, string(r.Body)) })
	time.Sleep(250 * time.Millisecond)
	return new(client.Receipt), nil
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startQueue(t *testing.T, dir string, l *fakeLedger) (_ *queue, stop func()) {
	q, err := openQueue(dir, l, slog.New(slog.DiscardHandler))
	must(t, err)
	stop = q.start()
	t.Cleanup(stop)
	return q, stop
}

func newRequest(key string) *request {
	return &request{OutboxEntry: OutboxEntry{Key: key, Kind: kindTrade, To: "bakery"}, Body: []byte(key)}
}

func add(t *testing.T, q *queue, key string) *entry {
	e, err := q.add(newRequest(key))
	must(t, err)
	return e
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
			q, _ := startQueue(t, t.TempDir(), l)
			filling.Go(func() {
				for i := range each * 60 { // a new trade each minute, which its caller repeats each second
					if _, err := q.add(newRequest(fmt.Sprint(i / 60))); err != nil {
						t.Error(err)
					}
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
		q, _ := startQueue(t, t.TempDir(), l)
		for i := range 45 {
			add(t, q, fmt.Sprint(i))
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
		_, _, err := q.await(t.Context(), add(t, q, "new"))
		if err != nil || time.Since(began) > time.Second || len(q.list()) < 30 {
			t.Errorf("a new trade took %v beside %d queued ones: %v", time.Since(began), len(q.list()), err)
		}
	})
}

func TestNewTradesThatComeTogetherPassTheBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		l.refusal = client.ErrUnavailable
		q, _ := startQueue(t, t.TempDir(), l)
		for i := range 20 {
			add(t, q, fmt.Sprint(i))
		}
		synctest.Wait()
		l.refusal = nil
		close(l.up)
		for i := range 5 {
			add(t, q, fmt.Sprint("new ", i))
		}
		time.Sleep(time.Second)
		for i := range 5 {
			if q.waits(fmt.Sprint("new ", i)) {
				t.Errorf("new trade %d waits behind the backlog", i)
			}
		}
	})
}

func TestABurstRunsNoMoreAttemptsThanCanSend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		q, _ := startQueue(t, t.TempDir(), l)
		for i := range 3 * maxSending {
			add(t, q, fmt.Sprint(i))
		}
		synctest.Wait()
		running := q.first
		close(l.up)
		time.Sleep(2 * time.Second)
		if left := len(q.list()); running > maxSending || left > 0 {
			t.Errorf("%d attempts ran at once, and %d trades are left", running, left)
		}
	})
}

func TestOnlyWhatWasNeverSentCanBeWithdrawn(t *testing.T) {
	for drafted, want := range map[bool]client.Code{false: "", true: errInDoubt} {
		bubble.Test(t, func(t *testing.T) {
			dir, l := t.TempDir(), newFakeLedger()
			l.drafted = drafted
			q, stop := startQueue(t, dir, l)
			e := add(t, q, "a")
			time.Sleep(time.Second)
			if err := q.withdraw(t.Context(), fingerprint("a")); client.CodeOf(err) != want {
				t.Errorf("withdrawing gave %v, not %q", err, want)
			}
			close(l.up)
			receipt, _, err := q.await(t.Context(), e)
			stop()
			_, stop = startQueue(t, dir, l)
			time.Sleep(time.Hour)
			stop()
			if drafted != (receipt != nil) || drafted == errors.Is(err, errWithdrawn) || drafted != (len(l.saved) > 0) {
				t.Errorf("drafted %t: the caller got %v, and the ledger %v", drafted, err, l.saved)
			}
		})
	}
}

func TestARefusalOutlivesARestartUnlessTheTradeIsInDoubt(t *testing.T) {
	refusal := client.ErrUnknownMember.Errorf("not on the roster")
	for err, want := range map[error]string{refusal: stateFailed, &client.PendingError{Err: refusal}: stateQueued} {
		bubble.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			q, stop := startQueue(t, dir, &fakeLedger{refusal: err})
			add(t, q, "a")
			time.Sleep(time.Hour)
			stop()
			l := newFakeLedger()
			close(l.up)
			q, stop = startQueue(t, dir, l)
			state := q.list()[0].State
			time.Sleep(time.Hour)
			stop()
			if state != want || (len(l.saved) == 1) != (want == stateQueued) {
				t.Errorf("after %v the entry was %s, and the ledger got %v", err, state, l.saved)
			}
		})
	}
}

func TestADamagedEntryIsListedAndNeverSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir, l := t.TempDir(), newFakeLedger()
		q, stop := startQueue(t, dir, l)
		damage := func(key string) {
			path := q.files.path(fingerprint(key))
			data, err := os.ReadFile(path)
			must(t, err, os.WriteFile(path, bytes.Replace(data, []byte("bakery"), []byte("cakery"), 1), 0o600))
		}
		for _, key := range []string{"while stopped", "while running", "whole"} {
			add(t, q, key)
		}
		stop()
		damage("while stopped")
		q, stop = startQueue(t, dir, l)
		damage("while running")
		close(l.up)
		time.Sleep(time.Hour)
		if list := q.list(); len(list) != 2 || list[0].Error.Code != errDamaged || list[1].Error.Code != errDamaged {
			t.Errorf("the outbox lists %+v", list)
		}
		if err := q.withdraw(t.Context(), fingerprint("while stopped")); !errors.Is(err, errInDoubt) {
			t.Errorf("withdrawing an entry of unknown fate gives %v", err)
		}
		_, _, err := q.await(t.Context(), add(t, q, "while stopped"))
		stop()
		if err != nil || !slices.Equal(l.saved, []string{"whole", "while stopped"}) {
			t.Errorf("the ledger got %q: %v", l.saved, err)
		}
	})
}

func TestWhatCannotBeKeptIsRefusedAndNeverSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir, l := t.TempDir(), newFakeLedger()
		q, stop := startQueue(t, dir, l)
		must(t, os.Remove(dir))
		_, unwritten := q.add(newRequest("a"))
		for i := range maxEntries {
			q.insert(&request{OutboxEntry: OutboxEntry{Ticket: fmt.Sprint(i)}})
		}
		_, tooMany := q.add(newRequest("b"))
		time.Sleep(time.Hour)
		stop()
		if unwritten == nil || !errors.Is(tooMany, code.NoRoom) || len(l.attempts) > 0 {
			t.Errorf("got %v and %v, and made %d attempts", unwritten, tooMany, len(l.attempts))
		}
	})
}

func TestARequestThatOnlyTheLedgerKnowsIsNotWithdrawn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFakeLedger()
		l.twin = true
		q, _ := startQueue(t, t.TempDir(), l)
		e := add(t, q, "a")
		time.Sleep(time.Second)
		if err := q.withdraw(t.Context(), e.Ticket); !errors.Is(err, errInDoubt) {
			t.Errorf("the withdrawal gives %v", err)
		}
	})
}

func TestARepeatAfterAFailedWithdrawalIsOnDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		q, _ := startQueue(t, dir, newFakeLedger())
		e := add(t, q, "a")
		time.Sleep(time.Second)
		must(t, os.RemoveAll(dir)) // so the file is gone, and the sync fails
		if q.withdraw(t.Context(), e.Ticket) == nil {
			t.Fatal("the withdrawal did not fail")
		}
		must(t, os.Mkdir(dir, 0o700))
		add(t, q, "a")
		must(t, q.load(e.Ticket, new(request)))
	})
}
