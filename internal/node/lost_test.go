package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/agenda"
	"tidewater.example/sealed/internal/node/backlog"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// withoutColumns returns a store with a ledger's blocks and manifests.
func withoutColumns(t *testing.T, l *ledgertest.Ledger) *store.Store {
	history := emptyHistory(t)
	var err error
	for id, m := range l.Manifests {
		err = errors.Join(err, history.PutManifest(id, m))
	}
	for _, b := range l.Blocks {
		err = errors.Join(err, history.Append(b))
	}
	if err != nil {
		t.Fatal(err)
	}
	return history
}

func TestADealerWaitsOnlyForTheColumnsThatItsVoteVouchesFor(t *testing.T) {
	l := ledgertest.New(t, 4)
	order := func() { l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}}) }
	expect := func(when string, renewal, want bool) {
		t.Helper()
		state := *l.State
		if renewal {
			state.Committee = new(*state.Committee)
			state.Committee.Round--
		}
		n := bare(l, state.Committee.Seats[0].Key)
		n.store = withoutColumns(t, l)
		if got := n.backfill.awaitsColumns(n.newView(&state, nil, nil)); got != want {
			t.Errorf("%s, it waits: %v", when, got)
		}
	}
	order()
	l.Handover()
	expect("after a draw", false, true)
	expect("after a renewal, for a batch of the last epoch", true, true)
	l.Add(ledger.Proposal{})
	expect("once its committee has signed", false, false)
	l.Handover()
	expect("after another draw", false, true)
	expect("after a renewal, for an older batch", true, true)
}

// An empty network has no column, and reports each batch that it is asked for.
type empty struct {
	peer.Network
	asked chan batch.ID
}

func (n empty) Call(ctx context.Context, _ peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var id batch.ID
	if m == remote.Columns && wire.Unmarshal(request, &id) == nil {
		select {
		case n.asked <- id:
		case <-ctx.Done():
		}
	}
	return nil, code.Unavailable
}

func TestAPageOfLostBatchesDoesNotHideTheNextGap(t *testing.T) {
	l := ledgertest.New(t, 4)
	var last ledger.Offer
	for range fillPage + 1 {
		last = l.Offer(nil, l.Draft())
		l.Add(ledger.Proposal{Offers: []ledger.Offer{last}})
	}
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		n, network := bare(l, l.State.Committee.Seats[0].Key), empty{asked: make(chan batch.ID)}
		n.ctx, n.store, n.Network, n.Log = ctx, history, network, slog.New(slog.DiscardHandler)
		n.metrics = newMetrics(n)
		n.running.Go(n.backfill.fillColumns)
		defer n.sources.fetcher.Close()
		defer n.running.Close()
		defer cancel()
		for {
			select {
			case id := <-network.asked:
				if id == last.Certificate.Batch {
					return
				}
			case <-ctx.Done():
				t.Fatal("the gap after the lost ones was never tried")
			}
		}
	})
}

// A write-off cannot be undone, and would not bring the manifest back.
func TestALostManifestIsNotTakenForALostBatch(t *testing.T) {
	l, history := ledgertest.New(t, 4), emptyHistory(t)
	bubble.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.store, n.Log = history, slog.New(slog.NewTextHandler(&log, nil))
		n.metrics = newMetrics(n)
		defer n.sources.fetcher.Close()
		for range 2 {
			n.backfill.noteFailure(store.Gap{Height: 1, Batch: batch.ID{1}}, code.Unavailable)
			time.Sleep(backlog.StuckAfter)
		}
		if !bytes.Contains(log.Bytes(), []byte("Damage on every node")) || bytes.Contains(log.Bytes(), []byte("Lost batch")) {
			t.Errorf("the log has %q", &log)
		}
	})
}

// waitingForLostBatches runs a test on a dealer of a new committee that can get no column, and that has searched
// for long enough, in simulated time, to report it. Each batch has one trade. It holds those at odd positions, and lacks the others.
func waitingForLostBatches(t *testing.T, cutOff bool, batches int, test func(*testing.T, *ledgertest.Ledger, *node)) {
	l := ledgertest.New(t, 4)
	var held []batch.ID
	for range batches {
		kept := l.Offer(nil, l.Draft())
		l.Add(ledger.Proposal{Offers: []ledger.Offer{kept}})
		l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
		held = append(held, kept.Certificate.Batch)
	}
	l.Handover()
	history := withoutColumns(t, l)
	for _, id := range held {
		if err := history.PutColumns(id, []batch.Column{l.Column(id, 0)}); err != nil {
			t.Fatal(err)
		}
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.ctx, n.store, n.Network, n.Log = ctx, history, &remnant{cutOff: cutOff, ledger: l}, slog.New(slog.DiscardHandler)
		n.metrics = newMetrics(n)
		n.rotation.terms.add(&term{dealer: n.dealer, scope: l.State.Scope(l.State.Committee.Epoch), agenda: agenda.New(4)})
		n.running.Go(n.backfill.fillColumns)
		n.running.Go(n.backfill.watchHoles)
		defer n.sources.fetcher.Close()
		defer n.running.Close()
		defer cancel()
		time.Sleep(2 * backlog.StuckAfter)
		test(t, l, n)
	})
}

// postWriteOff posts a write-off that lasts an hour, as the authority does.
func postWriteOff(t *testing.T, l *ledgertest.Ledger, n *node, lost ledger.Spans) ledger.Note {
	t.Helper()
	note := l.Decree(ledger.Decree{Act: ledger.WriteOff, Lost: lost, ExpiresMs: max(nowMs(), l.State.Tip.TimeMs) + 3_600_000})
	if _, err := n.dealer.post(t.Context(), peer.Caller{Standing: peer.Insider}, &note); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second)
	return note
}

func TestAWriteOffThatIsNeverOrderedGivesNoBatchUp(t *testing.T) {
	eitherWay(t, aWriteOffThatIsNeverOrderedGivesNoBatchUp)
}

func aWriteOffThatIsNeverOrderedGivesNoBatchUp(t *testing.T, cutOff bool) {
	waitingForLostBatches(t, cutOff, 2, func(t *testing.T, l *ledgertest.Ledger, n *node) {
		postWriteOff(t, l, n, ledger.Spans{{First: 2, Last: 2}})
		if !n.backfill.awaitsColumns(n.now()) {
			t.Error("the dealer votes, although no decree names position 4")
		}
		second := postWriteOff(t, l, n, ledger.Spans{{First: 4, Last: 4}})
		if n.backfill.awaitsColumns(n.now()) {
			t.Error("the dealer waits for batches that the authority has named")
		}
		// A restart keeps what the store lists.
		if gaps := n.store.Missing(3); len(gaps) != 2 {
			t.Errorf("before any write-off is ordered, the store lists %d of 2 gaps", len(gaps))
		}
		l.Add(ledger.Proposal{Notes: []ledger.Note{second}})
		n.view.Store(n.newView(l.State, nil, nil))
		time.Sleep(time.Minute)
		left := 1
		if cutOff { // nothing is waived until a quorum has answered
			left = 2
		}
		if stuck := n.backfill.holes.Load().stuck; stuck.Count != left || len(n.store.Missing(3)) != left || stuck.Oldest[0].Positions.String() != "2" {
			t.Errorf("the ledger has written off only position 4, and the dealer reports %+v", stuck)
		}
	})
}

func TestAnExpiredWriteOffIsNotHeeded(t *testing.T) {
	eitherWay(t, anExpiredWriteOffIsNotHeeded)
}

func anExpiredWriteOffIsNotHeeded(t *testing.T, cutOff bool) {
	waitingForLostBatches(t, cutOff, 1, func(t *testing.T, l *ledgertest.Ledger, n *node) {
		note := postWriteOff(t, l, n, ledger.Spans{{First: 2, Last: 2}})
		if n.backfill.awaitsColumns(n.now()) {
			t.Error("the dealer does not heed the write-off")
		}
		note.Decree.ExpiresMs = nowMs() - 1 // an hour of searches would take long, even in simulated time
		if !n.backfill.awaitsColumns(n.now()) {
			t.Error("the dealer votes without the batch")
		}
	})
}

func TestOneWriteOffCanNameMoreBatchesThanAStatusLists(t *testing.T) {
	eitherWay(t, oneWriteOffCanNameMoreBatchesThanAStatusLists)
}

func oneWriteOffCanNameMoreBatchesThanAStatusLists(t *testing.T, cutOff bool) {
	const lost = remote.MaxStuck + 2
	waitingForLostBatches(t, cutOff, lost, func(t *testing.T, l *ledgertest.Ledger, n *node) {
		var status remote.StatusReply
		reply, err := n.status(t.Context(), peer.Caller{}, new(remote.StatusRequest))
		if err := errors.Join(err, wire.Unmarshal(reply, &status)); err != nil {
			t.Fatal(err)
		}
		postWriteOff(t, l, n, status.Stuck.Positions)
		if status.Stuck.Positions.Len() != lost || n.backfill.awaitsColumns(n.now()) {
			t.Errorf("of %d lost trades, the status names %v, and the dealer waits: %v", lost, status.Stuck.Positions, n.backfill.awaitsColumns(n.now()))
		}
	})
}

// rottedHistory returns a store with all that seat 0 keeps of a ledger. The records
// that hold the given values are damaged on its disk, and it has found that out.
func rottedHistory(t *testing.T, l *ledgertest.Ledger, lost ...wire.Value) *store.Store {
	dir := t.TempDir()
	history, err := store.Open(disk.OS, dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { history.Close() })
	for id, m := range l.Manifests {
		err = errors.Join(err, history.PutManifest(id, m), history.PutColumns(id, []batch.Column{l.Column(id, 0)}))
	}
	for _, b := range l.Blocks {
		err = errors.Join(err, history.Append(b))
	}
	path := filepath.Join(dir, "log", "00000001.seg")
	data, unread := os.ReadFile(path)
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	for _, v := range lost {
		data[bytes.Index(data, wire.Marshal(v))]++
	}
	err = os.WriteFile(path, data, 0o600)
	checker := history.NewChecker(func(int) error { return nil })
	for height := range checker.Height() {
		_, failure := checker.CheckHeight(height + 1)
		err = errors.Join(err, failure)
	}
	if err != nil || history.Suspects() != len(lost) {
		t.Fatalf("%d records are suspects (%v)", history.Suspects(), err)
	}
	return history
}

// Nobody can get past its block, whatever is written off.
func TestALostManifestCountsAsDamageEvenIfItsBatchIsWaived(t *testing.T) {
	l := ledgertest.New(t, 4)
	offer := l.Offer(nil, l.Draft())
	b := l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	n := bare(l, l.State.Committee.Seats[0].Key)
	n.store = rottedHistory(t, l, offer.Manifest)
	expect := func(when string) {
		t.Helper()
		n.backfill.takeStock()
		if damaged := n.backfill.holes.Load().damaged; damaged != 1 {
			t.Errorf("%s, the node counts %d damaged records", when, damaged)
		}
	}
	expect("while the batch is sought")
	if !n.backfill.waive(store.Gap{Height: b.Header.Height, Batch: offer.Certificate.Batch}, ledger.Spans{{First: 1, Last: 1}}) {
		t.Fatal("the gap was not waived")
	}
	expect("once it is waived")
}

// A manifest cannot be sought without its block. If no node has that either, the operator needs the batch's positions.
func TestABatchIsNotStuckWhileItsBlockIsBeingMended(t *testing.T) {
	eitherWay(t, aBatchIsNotStuckWhileItsBlockIsBeingMended)
}

func aBatchIsNotStuckWhileItsBlockIsBeingMended(t *testing.T, cutOff bool) {
	l := ledgertest.New(t, 4)
	offer := l.Offer(nil, l.Draft())
	b := l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	l.Add(ledger.Proposal{})
	n := bare(l, l.State.Committee.Seats[0].Key)
	n.ctx, n.store, n.Network, n.Log = t.Context(), rottedHistory(t, l, offer.Manifest, b), &remnant{cutOff: cutOff, ledger: l}, slog.New(slog.DiscardHandler)
	n.FS, n.Genesis, n.metrics = disk.OS, l.Genesis, newMetrics(n)
	defer n.sources.fetcher.Close()
	stuckAfterFailing := func() bool {
		gap := store.Gap{Height: b.Header.Height, Batch: offer.Certificate.Batch}
		n.backfill.backlog.Failed(time.Now().Add(-backlog.StuckAfter), gap, 0)
		n.backfill.fillOrWaive(gap)
		return len(n.backfill.backlog.Stuck()) > 0
	}
	if stuckAfterFailing() {
		t.Error("before it has asked any node, the node reports that they cannot supply the batch")
	}
	if err := n.follower.mendHistory(); err != nil {
		t.Fatal(err)
	}
	if !stuckAfterFailing() {
		t.Error("with the block on no node, the batch is not reported")
	}
}

// Others may need its blocks and manifests as a last resort. It has no seat, and so no column to fetch.
func TestARetiredNodeMendsItsManifestsAndGivesUpItsColumns(t *testing.T) {
	eitherWay(t, aRetiredNodeMendsItsManifestsAndGivesUpItsColumns)
}

func aRetiredNodeMendsItsManifestsAndGivesUpItsColumns(t *testing.T, cutOff bool) {
	l := ledgertest.New(t, 4)
	first, second := l.Offer(nil, l.Draft()), l.Offer(nil, l.Draft())
	l.Add(ledger.Proposal{Offers: []ledger.Offer{first, second}})
	history := rottedHistory(t, l, new(l.Column(first.Certificate.Batch, 0)), second.Manifest)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := bare(l, sign.NewKey().Public())
		n.ctx, n.store, n.Log = ctx, history, slog.New(slog.DiscardHandler)
		n.Network = &remnant{cutOff: cutOff, ledger: l, columns: map[string]int{l.State.Committee.Seats[1].Address: 1}}
		n.metrics = newMetrics(n)
		n.running.Go(n.backfill.fillColumns)
		defer n.sources.fetcher.Close()
		defer n.running.Close()
		defer cancel()
		time.Sleep(time.Minute)
		n.backfill.takeStock()
		mended, _ := history.Has(second.Certificate.Batch)
		if left := n.backfill.holes.Load(); !mended || left.damaged != 0 || left.missing != 1 || left.stuck.Count != 0 {
			t.Errorf("the manifest is mended: %v; left: %+v", mended, left)
		}
	})
}

// The ledger's dates and the simulated clock are decades apart, one way or the other.
func TestAColumnIsLateByTheNodesOwnTimer(t *testing.T) {
	for _, clockAhead := range []time.Duration{0, 100 * 365 * 24 * time.Hour} {
		l := ledgertest.New(t, 4)
		l.Add(ledger.Proposal{})
		before := l.State
		l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
		history := withoutColumns(t, l)
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(clockAhead)
			n := bare(l, l.State.Committee.Seats[0].Key)
			n.store = history
			n.backfill.proof.complete.Store(true)
			c := l.State.Committee
			n.rotation.terms.add(&term{dealer: n.dealer, keys: new(handover.Keys), scope: l.State.Scope(c.Epoch), dealers: remote.Dealers(&switched{up: true}, c)})
			expect := func(s *ledger.State, when string, want bool) {
				n.view.Store(n.newView(s, nil, nil))
				if n.backfill.takeStock(); n.backfill.holes.Load().stocked != want {
					t.Errorf("with its clock %v ahead, %s, it is stocked: %v", clockAhead, when, !want)
				}
			}
			n.view.Store(n.newView(before, nil, nil))
			n.backfill.takeStock()
			expect(l.State, "as the block comes", true)
			time.Sleep(columnLag + time.Second)
			expect(l.State, "once the column is late", false)
		})
	}
}
