package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/internal/storage/queue"
	"tidewater.example/sealed/internal/storage/queue/queuetest"
)

func TestAnOutboxSavesOnce(t *testing.T) {
	t.Parallel()
	for _, reaches := range []bool{false, true} {
		g, ctx := newGrid(t), within(t, ample)
		profile := g.install(1)
		dir := filepath.Join(profile, "outbox")
		g.must(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "old.slip"), []byte("an earlier build's"), 0o600))
		id := g.leavePending(profile, reaches)
		_, o := g.start(profile)
		flushed, err := o.Flush(ctx)
		if err != nil || len(flushed) != 1 || flushed[0].ID != id || flushed[0].Position != 1 {
			t.Fatal(flushed, err)
		}
		_, o = g.start(profile)
		if flushed, err := o.Flush(ctx); len(flushed) > 0 || err != nil {
			t.Error(flushed, err)
		}
		g.answers(o, body, 1, "")
		g.answers(o, []byte("another"), 1, client.ErrReplayed)

		files, _ := os.ReadDir(dir)
		left, _ := os.ReadFile(filepath.Join(dir, queue.FileName))
		slip, _ := os.ReadFile(filepath.Join(dir, "old.slip"))
		if len(files) != 2 || len(left) != 64 || string(slip) != "an earlier build's" {
			t.Errorf("a saved trade left %v, and %d bytes", files, len(left))
		}
	}
}

func TestRetriesThatOverlapSaveOnce(t *testing.T) {
	g := newGrid(t)
	profile := g.install(1)
	var retries sync.WaitGroup
	var firsts atomic.Int32
	for range 8 {
		_, o := g.start(profile)
		retries.Go(func() {
			r, err := o.Submit(within(t, ample), "order", counterparty, body)
			if err != nil || r.Position != 1 {
				t.Error(r, err)
			} else if !r.Repeated {
				firsts.Add(1)
			}
		})
	}
	retries.Wait()
	if _, o := g.start(profile); firsts.Load() != 1 || len(g.listed(o)) > 0 {
		t.Errorf("%d calls were the first, and the outbox holds %v", firsts.Load(), g.listed(o))
	}
}

func TestAnOrderIsDurableBeforeItIsSentAndCostsOneSync(t *testing.T) {
	t.Parallel()
	g, disk := newGrid(t), queuetest.New()
	o := g.outboxOn(disk)
	cuts := make(chan *queuetest.Disk, 100)
	g.atSubmit(func() error {
		cuts <- disk.AfterPowerCut(rand.New(rand.NewPCG(1, uint64(len(cuts)))))
		return nil
	})
	for i := range 5 {
		_, err := o.SubmitTo(within(t, ample), fmt.Sprint("order-", i), "bob", always(body))
		g.must(err)
	}
	if calls := disk.Calls(); calls["sync"] != 5 || calls["syncdir"] != 1 {
		t.Errorf("five orders took %v", calls)
	}
	g.setBoth(vice{})
	for len(cuts) > 0 {
		if receipts, err := g.outboxOn(<-cuts).Flush(within(t, ample)); len(receipts) != 1 || err != nil || g.trades() != 5 {
			t.Errorf("after a power cut Flush gives %d receipts and %v, and the ledger has %d trades", len(receipts), err, g.trades())
		}
	}
}

// Each way of losing or copying the folder is tried with an order waiting in it, so that a stale entry could mislead.
func TestNothingThatBefallsAnOutboxChangesAnAnswer(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"deleted":       "rm -r outbox",
		"emptied":       ": > outbox/queue",
		"restored":      "cp stale/queue outbox/queue",
		"moved":         "rm -r outbox && mv stale outbox",
		"hard links":    "rm -r outbox && cp -al stale outbox",
		"cut short":     "head -c 200 stale/queue > outbox/queue",
		"full of noise": "yes | head -c 1000 > outbox/queue",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, ctx := newGrid(t), within(t, ample)
			profile := g.install(1)
			_, running := g.start(profile)
			run := func(script string) { g.must(exec.Command("sh", "-c", "cd \"$0\" && "+script, profile).Run()) }
			_, err := running.Add(ctx, client.Request{Reference: "order", To: "bob", Body: []byte("stale")})
			g.must(err)
			run("cp -r outbox stale && rm -r outbox")
			g.answers(running, body, 1, "")
			run(script)
			_, restarted := g.start(profile)
			for _, o := range []*client.Outbox{running, restarted} {
				g.answers(o, body, 1, "")
				g.answers(o, []byte("changed"), 1, client.ErrReplayed)
			}
			if receipts, _ := running.Flush(ctx); len(receipts) > 0 || g.trades() != 1 {
				t.Errorf("Flush gives %d receipts, and the ledger has %d trades", len(receipts), g.trades())
			}
		})
	}
}

func TestADamagedOrderIsNeverSentAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	g, ctx, disk := newGrid(t), within(t, ample), queuetest.New()
	_, err := g.outboxOn(disk).Add(ctx, request("order"))
	g.must(err)
	end := len(disk.Content())
	_, err = g.outboxOn(disk).Add(ctx, request("other"))
	g.must(err)
	for _, at := range []int{64, 100, 130, end - 65} { // the header, its secret, the label and the body
		damaged := disk.Content()
		damaged[at] ^= 1
		o := g.outboxOn(queuetest.With(damaged))
		receipts, err := o.Flush(ctx)
		if len(receipts) != 1 || g.trades() != 1 || !errors.Is(err, client.ErrDamaged) || client.IsFinal(err) {
			t.Fatalf("byte %d: %d receipts, %d trades and %v", at, len(receipts), g.trades(), err)
		}
	}
	damaged := disk.Content()
	damaged[end-65] ^= 1
	g.answers(g.outboxOn(queuetest.With(damaged)), body, 2, "")
}

func TestAFullDiskTakesNoNewOrderAndStillAnswersARepeat(t *testing.T) {
	t.Parallel()
	g, disk := newGrid(t), queuetest.New()
	o := g.outboxOn(disk)
	g.answers(o, body, 1, "")
	disk.Before(func(string) error { return syscall.ENOSPC })
	g.answers(o, body, 1, "")
	if _, err := o.SubmitTo(within(t, ample), "new", "bob", always(body)); !errors.Is(err, syscall.ENOSPC) || g.trades() != 1 {
		t.Errorf("a new order gives %v, and the ledger has %d trades", err, g.trades())
	}
}

func TestAnotherOrderUnderAWaitingKeyIsRefusedAndReplacesNothing(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	id := g.leavePending(profile, false)
	_, o := g.start(profile)
	_, submitted := o.SubmitTo(ctx, "order", "bob", always([]byte("changed")))
	_, added := o.Add(ctx, client.Request{Reference: `"order"`, To: "ann", Body: body})
	for err, want := range map[error]error{submitted: client.ErrReplayed, added: client.ErrUnavailable} { // Add cannot ask the ledger
		if !errors.Is(err, want) || client.IsFinal(err) || g.trades() > 0 {
			t.Errorf("another order gives %v", err)
		}
	}
	_, err := o.Add(ctx, request("order")) // by name, where the first was by address
	g.must(err)
	if receipts, err := o.Flush(ctx); len(receipts) != 1 || receipts[0].ID != id || err != nil {
		t.Errorf("Flush gives %v, %v", receipts, err)
	}
}

func TestARefusedOrderIsNotSavedWhenItsCauseHasPassed(t *testing.T) {
	t.Parallel()
	g, ctx, disk := newGrid(t), within(t, ample), queuetest.New()
	o := g.outboxOn(disk)
	_, _, direct := o.SubmitRequest(ctx, client.Request{Reference: "direct", To: "carl", Body: body})
	queued, err := o.Add(ctx, client.Request{Reference: "queued", To: "carl", Body: body})
	g.must(err)
	_, _, sent := o.Send(ctx, queued)
	_, early := o.Add(ctx, request(time.Now().Add(time.Hour).UTC().Format("at:2006-01-02T15:04:05Z/delivery")))
	if !client.IsRefusal(direct) || !client.IsRefusal(sent) || !errors.Is(early, client.ErrTooEarly) {
		t.Fatal(direct, sent, early)
	}
	g.replaceKeys("carl", 30)
	for seed := range uint64(8) {
		after := g.outboxOn(disk.AfterPowerCut(rand.New(rand.NewPCG(seed, 0))))
		receipts, err := after.Flush(ctx)
		if list := g.listed(after); len(receipts) > 0 || err != nil || len(list) != 1 || list[0].Failure.Code != client.ErrUnknownMember {
			t.Fatalf("after a power cut Flush gives %v, %v, and the outbox holds %+v", receipts, err, list)
		}
	}
	if r, _, err := o.SubmitRequest(ctx, client.Request{Reference: "queued", To: "carl", Body: body}); err != nil || r.Position != 1 || len(g.listed(o)) > 0 {
		t.Errorf("the key comes again, and gets %v", err)
	}
}

func TestAWithdrawalOutlastsAnOutageAndARestoredQueue(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.leavePending(profile, false)
	restored := g.backUp(profile)
	_, o := g.start(profile)
	outage, giveUp := context.WithCancel(ctx)
	g.setBoth(vice{gate: func(context.Context, string) error {
		giveUp()
		return client.ErrUnavailable
	}})
	if r, err := o.Withdraw(outage, "order"); r != nil || err == nil {
		t.Fatalf("in an outage the withdrawal gives %v", err)
	}
	g.setBoth(vice{})
	_, twin := g.start(g.backUp(profile))
	if receipts, err := o.Flush(ctx); len(receipts) > 0 || err != nil {
		t.Errorf("Flush gives %v, %v", receipts, err)
	}
	g.answers(o, body, 1, client.ErrEnded)
	g.answers(twin, body, 1, client.ErrEnded) // whose withdrawal still waits
	_, o = g.start(restored)
	if receipts, err := o.Flush(ctx); len(receipts) > 0 || !errors.Is(err, client.ErrEnded) || g.trades() != 1 {
		t.Errorf("a restored queue gives %v, %v", receipts, err)
	}
}

func TestAWaitingOrderFollowsNewKeysOnlyIfItsBodyDoes(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	_, err := o.Add(ctx, request("fixed"))
	g.must(err)
	crashing, crash := context.WithCancel(ctx)
	g.atSubmit(func() error {
		crash()
		return client.ErrUnavailable
	})
	o.SubmitTo(crashing, "order", "bob", namingBoth)
	g.replaceKeys("bob", newBob)
	g.setBoth(vice{})
	if receipts, err := o.Flush(ctx); len(receipts) != 1 || !errors.Is(err, client.ErrMalformed) {
		t.Errorf("Flush gives %v, %v", receipts, err)
	}
	if r, err := o.SubmitTo(ctx, "order", "bob", namingBoth); err != nil || r.Position != 2 {
		t.Errorf("the order that comes again gets %v", err)
	}
}

func TestOfCallsThatOverlapOneIsTheFirst(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.leavePending(profile, false)
	_, o := g.start(profile)
	overtake := sync.OnceFunc(func() {
		if _, repeated, err := o.SubmitOrRepeat(ctx, client.Order{Reference: "order", To: "bob", Body: always(body)}); repeated || err != nil {
			t.Errorf("the call that ends first is taken for a repeat, or fails: %v", err)
		}
	})
	_, repeated, err := o.SubmitOrRepeat(ctx, client.Order{Reference: "order", To: "bob", Body: func(_, _ client.Address) ([]byte, error) {
		overtake()
		return body, nil
	}})
	if !repeated || err != nil {
		t.Errorf("the call that it overtook is taken for the first, or fails: %v", err)
	}
}

func TestASaleWhoseKeysWereRetiredUnsentIsMadeWithTheNewOnes(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	saleTo := func(buyer client.Address) []byte {
		sale := energy.Trade{Seller: m.Address().Sign, Buyer: buyer.Sign, AmountWh: 1, Start: time.Unix(0, 0), End: time.Unix(900, 0)}
		body, err := sale.MarshalBinary()
		g.must(err)
		return body
	}
	crashing, crash := context.WithCancel(ctx)
	defer crash()
	g.atSubmit(func() error {
		crash()
		return client.ErrUnavailable
	})
	o.SubmitTo(crashing, "order", "bob", always(saleTo(counterparty)))
	g.replaceKeys("bob", newBob)
	g.atSubmit(func() error { return nil })
	for range 2 {
		if r, err := o.SubmitTo(ctx, "order", "bob", always(saleTo(addressOf(newBob)))); err != nil || r.Position != 1 {
			t.Fatalf("the sale is not made once: %v", err)
		}
	}
}

func TestAReceiptSaysIfItIsARepeat(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	for i, dir := range []string{profile, profile, g.backUp(profile)} {
		if r := g.order(dir, "order", body); r.Repeated != (i > 0) {
			t.Errorf("call %d is a repeat: %t", i, r.Repeated)
		}
	}
}

func TestTwoRunningCopiesSaveATradeInFlightOnce(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	held, release := make(chan struct{}), make(chan struct{})
	arrived := sync.OnceFunc(func() { close(held) })
	g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure == submits {
			arrived()
			<-release
		}
		return nil
	}})
	saves := func(o *client.Outbox) {
		if r, err := o.SubmitTo(ctx, "order", "bob", namingBoth); err != nil || r.Position != 1 {
			t.Errorf("a copy made a second trade, or failed: %v", err)
		}
		arrived()
	}
	dir := filepath.Join(g.install(1), "outbox")
	slow, quick := g.outboxAt(t, dir, g.bad), g.outboxAt(t, g.backUp(dir), g.good)
	var first sync.WaitGroup
	first.Go(func() { saves(slow) })
	<-held
	saves(quick)
	close(release)
	first.Wait()
}

func TestARetryLearnsOfANewAuthority(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.replaceKeys("carl", 20)
	first := g.order(profile, "order", body)
	g.must(os.Remove(filepath.Join(profile, "fetched-roster.json")))
	g.retireAuthority()
	g.bad.roster.Store(g.inForce)
	if g.order(profile, "order", body).ID != first.ID {
		t.Error("the retry made a second trade")
	}
}

// A caller who is told `replayed` makes the trade again under a new reference. So that code
// must never be the answer about a draft that is the caller's own, which Flush would save too.
func TestAnOutboxNeverDisownsItsCallersDraft(t *testing.T) {
	g, ctx := newGrid(t), within(t, ample)
	restart := func(dir string) *client.Outbox {
		o, err := g.connect(t, client.Options{Roster: g.first}).Member(readtest.Author).Outbox(dir)
		g.must(err)
		return o
	}
	submit := func(dir string, bodyOfCall func(int) ([]byte, error)) (*client.Receipt, error) {
		calls := 0
		return restart(dir).SubmitTo(ctx, dir, "bob", func(_, _ client.Address) ([]byte, error) {
			calls++
			return bodyOfCall(calls)
		})
	}

	t.Run("a body that always varies", func(t *testing.T) {
		dir := t.TempDir()
		if _, err := submit(dir, func(call int) ([]byte, error) { return []byte{byte(call)}, nil }); !errors.Is(err, client.ErrMalformed) {
			t.Error(err)
		}
		if saved, err := restart(dir).Flush(ctx); len(saved) > 0 || err != nil {
			t.Errorf("a trade that was refused left %d drafts to be saved (%v)", len(saved), err)
		}
	})
	t.Run("a body that changes once the draft is kept", func(t *testing.T) {
		dir := t.TempDir()
		_, err := submit(dir, func(int) ([]byte, error) {
			kept, _ := os.ReadDir(dir)
			return []byte{byte(len(kept))}, nil
		})
		if err != nil {
			t.Error(err)
		}
	})
	t.Run("a body that fails at a retry", func(t *testing.T) {
		dir, down := t.TempDir(), errors.New("the meter does not answer")
		if _, err := submit(dir, func(int) ([]byte, error) { return body, nil }); err != nil {
			t.Fatal(err)
		}
		if _, err := submit(dir, func(int) ([]byte, error) { return nil, down }); !errors.Is(err, down) || errors.Is(err, client.ErrReplayed) {
			t.Error(err)
		}
	})
}

func TestOneGatewayCannotDenyAnOutboxItsSavedTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	_, o := g.start(g.install(1))
	g.answers(o, body, 1, "")
	g.good.stop()
	g.bad.set(refusing(client.ErrUnknownID))
	const pastTheGrace = 7 * time.Second
	if _, err := o.Submit(within(t, pastTheGrace), "order", counterparty, body); client.CodeOf(err) != client.ErrUnavailable {
		t.Error(err)
	}
}

// The lock's holder may be a process that was stopped, or whose disk hangs.
func TestALockedOutboxHoldsUpNoReceiptAndOutlastsNoTimeout(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	m, o := g.start(profile)
	lock := sync.OnceValue(func() func() {
		unlock, err := plain.Lock(t.Context(), filepath.Join(profile, "outbox", queue.FileName))
		g.must(err)
		return unlock
	})
	g.atSubmit(func() error {
		lock()
		return nil
	})
	rescue := time.AfterFunc(ample, func() { lock()() })
	for range 2 {
		g.answers(o, body, 1, "")
	}
	hasty, err := m.WithTimeout(patience).Outbox(filepath.Join(profile, "outbox"))
	g.must(err)
	if _, err := hasty.Submit(t.Context(), "next", counterparty, body); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a new order gives %v", err)
	}
	if !rescue.Stop() || g.trades() != 1 {
		t.Error("a call waited for the lock beyond its timeout, or sent what it had not kept")
	}
	lock()()
}

func TestAFullQueueTakesNoMoreButStillTakesARepeat(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	var adding errgroup.Group
	adding.SetLimit(1000)
	for i := range client.MaxQueued {
		adding.Go(func() error {
			_, err := o.Add(ctx, request(fmt.Sprint(i)))
			return err
		})
	}
	g.must(adding.Wait())
	_, repeat := o.Add(ctx, request("0"))
	if _, err := o.Add(ctx, request("one more")); client.CodeOf(err) != "no_room" || repeat != nil || len(g.listed(o)) != client.MaxQueued {
		t.Errorf("one more gives %v, and a repeat %v", err, repeat)
	}
}
