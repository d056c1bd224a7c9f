package watchers

import (
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
)

// everywhere runs a test on watchers of the pool's own process, and on those of a worker.
func everywhere(t *testing.T, test func(t *testing.T, o *office)) {
	t.Parallel()
	t.Run("local", func(t *testing.T) {
		t.Parallel()
		test(t, newOffice(t, 0, 0))
	})
	t.Run("worker", func(t *testing.T) {
		t.Parallel()
		needsWorkers(t)
		const capacity = 2 * officeapi.MaxMemberWatches
		o := newOffice(t, capacity, 1)
		o.pool.localLoad.Store(capacity)
		test(t, o)
		if o.pool.Processes() != 2 {
			t.Error("no worker runs")
		}
	})
}

func needsWorkers(t *testing.T) {
	if thisProgram == "" {
		t.Skip("this system has no workers")
	}
}

func TestAWatchSendsEachSharedPartOnceAndLeadsThroughEveryEpoch(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		o.trade("ann", "bob", "ann")
		o.epoch = 2
		o.trade("bob")
		o.epoch = 4
		o.trade("ann")
		ann := o.watch("ann", officeapi.Watch{Epoch: 1, Through: 5})
		ann.expect("pong 0, committee 1, block 1, batch, trade 1, trade 3, step 2, step 3, committee 4, block 3, batch, trade 5, pong 5")
		o.trade("bob", "ann")
		ann.expect("block 4, batch, trade 7")

		o.publish(func(*News) { o.horizon.Epoch = 6 })
		o.trade("ann")
		ann.expect("block 5, batch, trade 8")
		ann.send(&officeapi.Ping{})
		ann.expect("step 5, step 6, pong 8")
		o.watch("bob", officeapi.Watch{After: 8}).expect("pong 0, committee 6, pong 8")
		o.watch("cho", officeapi.Watch{After: 6, Epoch: 6}).expect("pong 0, committee 4, block 4, batch, trade 7, block 5, batch, trade 8, pong 8")
	})
}

func TestAMemberIsToldWhenTheVoidToTheOtherPartyEndsItsDeal(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		o.trade("ann")
		ann := o.watchFromNow("ann")
		o.publish(func(news *News) {
			o.horizon.Through++
			amended := *o.entries[0]
			amended.Void, amended.EndedBy = true, 2
			news.Entries = []*Entry{{Position: 2, Counterparty: "ann", Amends: &amended}}
		})
		ann.expect("committee 1, block 1, batch, void 1 ended by 2")
	})
}

func TestAnOfficeThatIsBehindSendsNothingOldAndNothingEarly(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		ann := o.watch("ann", officeapi.Watch{After: 1, Epoch: 1, Through: 3})
		ann.expect("pong 0")
		o.trade("ann", "ann")
		watching := o.watchFromNow("bob") // so the server has had that news
		ann.send(&officeapi.Ping{})
		ann.expect("pong 1")
		o.trade("bob")
		watching.expect("committee 1, block 2, batch, trade 3")
		ann.expect("committee 1, block 1, batch, trade 2, pong 3")
	})
}

func TestAWatcherThatTakesNothingHoldsUpNobodyAndLosesNothing(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		const blocks, each = 10, maxAtHand / 4
		o.bulk = 2 << 10 // far more in all than sockets hold
		slow, quick := o.watchFromNow("ann"), o.watchFromNow("bob")
		quick.send(&officeapi.Ping{})
		quick.expect("pong 0")
		for block := 1; block <= blocks; block++ {
			o.trade(append(slices.Repeat([]string{"ann"}, each-1), "bob")...)
			for got := ""; got != fmt.Sprint("trade ", block*each); {
				got = quick.next()
			}
		}
		for position := 1; position < blocks*each; position++ {
			if position%each == 0 {
				continue
			}
			got := slow.next()
			for !strings.HasPrefix(got, "trade") && got != "end" {
				got = slow.next()
			}
			if got != fmt.Sprint("trade ", position) {
				t.Fatalf("%s came in the place of trade %d", got, position)
			}
		}
	})
}

func TestAStrangerOrARetiredKeyHearsNothing(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		o.watch("eve", officeapi.Watch{}).expect("unknown_member, end")
		ann, bob := o.watchFromNow("ann"), o.watchFromNow("bob")
		o.retire("ann")
		bob.expect("pong 0") // which names the new roster
		o.trade("ann", "bob")
		ann.expect("unknown_member, end")
		o.watch("ann", officeapi.Watch{}).expect("unknown_member, end")
		bob.expect("committee 1, block 1, batch, trade 2")

		o.mu.Lock()
		o.admitted = func() { // the news of the retirement overtakes the admission
			o.retire("cho")
			bob.next()
		}
		o.mu.Unlock()
		o.watch("cho", officeapi.Watch{}).expect("unknown_member, end")
	})
}

func TestWhatIsNoWatchOfThisLedgerIsRefused(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		for first, want := range map[officeapi.Message]string{
			&officeapi.Watch{Ledger: digest.Hash{2}}: "bad_config, end", &officeapi.Ping{}: "malformed, end", &officeapi.Record{}: "malformed, end",
		} {
			m := o.dial("ann", officeapi.WatchProtocol)
			m.send(first)
			m.expect(want)
		}
		ann := o.watchFromNow("ann")
		ann.send(&officeapi.Watch{})
		ann.expect("end")
		far := o.watch("ann", officeapi.Watch{After: math.MaxUint64, Epoch: math.MaxUint64, Through: math.MaxUint64})
		far.expect("pong 0")
		far.send(&officeapi.Ping{Position: math.MaxUint64, TimeMs: math.MaxUint64})
		far.expect("pong 0")

		o.echo()
		call, answer := o.dial("ann"), make([]byte, 4)
		_, err := call.conn.Write([]byte("call"))
		o.must(err)
		if _, err := io.ReadFull(call.conn, answer); err != nil || string(answer) != "call" {
			t.Errorf("a call gets %q and %v", answer, err)
		}
	})
}

func TestOneTimeIsAskedForAllWhoWaitAndEachIsToldWhenItHasCome(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		ann, bob := o.watchFromNow("ann"), o.watchFromNow("bob")
		ann.send(&officeapi.Ping{TimeMs: 3})
		ann.expect("pong 0")
		bob.send(&officeapi.Ping{TimeMs: 4})
		bob.expect("pong 0")
		if wanted := <-o.wanted; wanted != 3 {
			t.Errorf("the time %d is asked for", wanted)
		}
		o.trade("cho")
		o.trade("cho")
		o.trade("cho")
		ann.expect("pong 3")
		o.trade("cho")
		bob.expect("pong 4")
	})
}

func TestAMissingProofIsWaitedForAndAnExpiredOneIsRefused(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		o.trade("ann")
		o.trade("ann")
		o.publish(func(*News) { o.horizon.ProofsFromMs = 2 })
		o.trade("bob")
		o.must(o.files.Drop(0))
		o.watch("ann", officeapi.Watch{Through: 3}).expect("pong 0, expired_cursor, end")

		ann := o.watch("ann", officeapi.Watch{Through: 3, Unproved: true})
		ann.expect("pong 0, unproved 1")
		if missed := <-o.missed; missed != 2 {
			t.Errorf("position %d is reported", missed)
		}
		o.must(o.files.Put([]proofs.Item{{Position: 2, ID: share.ID{1}, Proof: &push.Proof{Epoch: 1, Height: 2, Block: []byte("2"), Trade: []byte{1}}}}))
		if got := ann.next(); got == "unavailable" { // this machine stood still for longer than a watch waits
			ann = o.watch("ann", officeapi.Watch{After: 1})
			ann.expect("pong 0, committee 1")
		} else if got != "committee 1" {
			t.Fatalf("%s came first", got)
		}
		ann.expect("block 2, batch, trade 2, pong 3")
	})
}

func TestAProcessThatHasMissedNewsEndsItsWatches(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		ann := o.watchFromNow("ann")
		o.publish(func(news *News) { news.Number++ })
		ann.expect("unavailable, end")
		o.watchFromNow("ann")
	})
}

func TestAMembersNewestWatchEndsItsOldest(t *testing.T) {
	everywhere(t, func(t *testing.T, o *office) {
		var watches []*member
		for range officeapi.MaxMemberWatches + 1 {
			watches = append(watches, o.watchFromNow("ann"))
		}
		watches[0].expect("overloaded, end")
		o.trade("ann")
		for _, w := range watches[1:] {
			w.expect("committee 1, block 1, batch, trade 1")
		}
	})
}

func TestWorkersStartAsTheyAreNeededAndOneThatDiesIsReplaced(t *testing.T) {
	t.Parallel()
	needsWorkers(t)
	o := newOffice(t, 1, 2)
	ann, bob, cho := o.watchFromNow("ann"), o.watchFromNow("bob"), o.watchFromNow("cho")
	if o.pool.Processes() != 3 {
		t.Fatalf("%d processes serve three watchers", o.pool.Processes())
	}
	o.watch("ann", officeapi.Watch{}).expect("overloaded, end")

	o.pool.mu.Lock()
	o.must(o.pool.workers[0].process.Process.Signal(os.Kill))
	o.pool.mu.Unlock()
	bob.expect("end")
	o.trade("ann", "bob")
	ann.expect("committee 1, block 1, batch, trade 1")
	cho.expect("committee 1, block 1, batch, trade 1, trade 2")
	o.eventually("bob is admitted again", func() bool {
		bob = o.watch("bob", officeapi.Watch{})
		return bob.next() == "pong 0"
	})
	bob.expect("committee 1, block 1, batch, trade 2, pong 2")

	for _, m := range []*member{ann, bob, cho} {
		m.conn.Close()
	}
	o.eventually("no watcher is counted", func() bool {
		o.publish(func(*News) {})
		return o.pool.Watchers() == 0
	})
}

func TestAWorkerEndsWithItsPool(t *testing.T) {
	t.Parallel()
	needsWorkers(t)
	o := newOffice(t, 1, 1)
	o.watchFromNow("ann")
	bob := o.watchFromNow("bob")
	o.pool.mu.Lock()
	w := o.pool.workers[0]
	o.pool.mu.Unlock()
	w.calls.Close() // as the kernel does when the pool's process is killed
	bob.expect("end")
	o.eventually("the worker has ended", func() bool { return o.pool.Processes() == 1 })
}

func TestAPongSaysWhetherTheOfficeIsAdvancing(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1, 0)
	ann := o.watchFromNow("ann")
	advancing := func() bool {
		ann.send(&officeapi.Ping{})
		pong, err := officeapi.ReadFromOffice(ann.conn)
		o.must(err)
		return pong.(*officeapi.Pong).Advancing
	}
	o.publish(func(*News) {})
	if advancing() {
		t.Error("an office that has taken in no trade is advancing")
	}
	o.eventually("others' trades count as an advance", func() bool {
		o.trade("bob")
		return advancing()
	})
}
