package check

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/protocol/read"
)

const (
	lost     = "P3: a saved trade cannot be rebuilt after the run"
	unproven = "P6: the ledger cannot prove what it lacks"

	rereads  = 200
	absences = 8
	// patience is how long a read may take once the load and the faults are over.
	patience = 30 * time.Second
)

// Readers are clients that start afresh when a run is over.
type Readers struct {
	Ledger     *client.Ledger
	Members    []*client.Keys // the controllers
	Settlement *client.Keys

	// KeyRoad says that reads by key shares alone must work for the last epoch's
	// trades. One liar can block them, since key shares carry no proof.
	KeyRoad bool

	// NoQuorum says that too few dealers may be left to prove a refusal.
	NoQuorum bool
}

func (r *Readers) wrong(h *history.History, t *history.Trade, got *client.Trade) bool {
	return got.Malformed || got.Author != r.Members[t.From].Address().Sign || got.To != r.Members[t.To].Address() ||
		history.SumOf(got.Body) != h.Sent(t).Body
}

func honestByID(h *history.History) map[history.ID]*history.Trade {
	byID := make(map[history.ID]*history.Trade, len(h.Trades))
	for i := range h.Trades {
		byID[h.Trades[i].ID] = &h.Trades[i]
	}
	return byID
}

// Reread finds a sample of the ledger's trades by their IDs, and rebuilds them by
// each road. A stranger tries the same. Up to half of the sample are trades whose
// authors never got a receipt.
func (r *Readers) Reread(ctx context.Context, h *history.History, o *Order, f *Findings) {
	byID := honestByID(h)
	var sample []int
	order := rand.Perm(len(o.IDs))
	for _, pass := range []struct {
		receipt bool
		limit   int
	}{{false, rereads / 2}, {true, rereads}} {
		for _, i := range order {
			if t := byID[o.IDs[i]]; len(sample) < pass.limit && t != nil && (t.Outcome == history.OK) == pass.receipt {
				sample = append(sample, i)
			}
		}
	}
	var reads sync.WaitGroup
	for _, i := range sample {
		reads.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			r.reread(ctx, h, byID[o.IDs[i]], uint64(i+1), o, f)
		})
	}
	reads.Wait()
}

func (r *Readers) reread(ctx context.Context, h *history.History, t *history.Trade, position uint64, o *Order, f *Findings) {
	author, counterparty := r.Ledger.Member(r.Members[t.From]), r.Ledger.Member(r.Members[t.To])
	receipt, err := author.Lookup(ctx, t.ID)
	switch {
	case code.Of(err) == code.UnknownID:
		f.Add(denied, "%x, after the run", t.ID)
		return
	case err != nil:
		f.Add(lost, "%x: %v", t.ID, err)
		return
	case receipt.Position != position:
		f.Add(misplaced, "%x, at %d", t.ID, receipt.Position)
	}
	rebuild := func(reader *client.Member, road string, excused func() bool) {
		if got, err := reader.ReadReceipt(ctx, receipt); err != nil {
			if !excused() {
				f.Add(lost, "%x, by %s: %v", t.ID, road, err)
			}
			return
		} else if r.wrong(h, t, got) {
			f.Add(wrongRead, "%x, by %s", t.ID, road)
		}
		f.Checked("reread_by_"+road, 1)
	}
	rebuild(counterparty.By(read.VaultRoad), "vault", func() bool { return false })

	stranger := int32(0)
	for stranger == t.From || stranger == t.To {
		stranger++
	}
	switch err := r.readAsStranger(ctx, r.Ledger.Member(r.Members[stranger]), receipt, o); {
	case err == nil:
		f.Add(leakedRead, "%x, by controller %d", t.ID, stranger)
	case code.Of(err) == code.NotAuthorized:
		f.Checked("strangers_refused", 1)
	case code.Of(err) == code.Unconfirmed && r.NoQuorum:
		f.Checked("strangers_unconfirmed", 1)
	default:
		f.Add(untestedRead, "%x: %v", t.ID, err)
	}

	if r.KeyRoad && receipt.Epoch == uint64(len(o.Committees)-1) {
		rebuild(author.By(read.KeyRoad), "key_shares", func() bool { // if the epoch has ended since
			splitter, err := author.Splitter(context.WithoutCancel(ctx))
			return err == nil && splitter.Scope().Epoch > receipt.Epoch
		})
	}
}

// readAsStranger returns how a stranger's read ends. A refresh may follow the last fault, and its
// committee can refuse nobody until it votes, which on a slow disk takes longer than the SDK waits.
// So the read is repeated, within the patience, while it is unconfirmed by a committee that has sealed
// no block of the order. From any other committee, that answer is final.
func (r *Readers) readAsStranger(ctx context.Context, stranger *client.Member, receipt *client.Receipt, o *Order) error {
	lastSealed := o.Sealed[len(o.Sealed)-1].Header.Epoch
	for {
		_, err := stranger.ReadReceipt(ctx, receipt)
		if code.Of(err) != code.Unconfirmed || r.NoQuorum {
			return err
		}
		splitter, failed := stranger.Splitter(ctx)
		if failed != nil || splitter.Scope().Epoch <= lastSealed {
			return err
		}
	}
}

// Absences has the dealers prove that IDs which nobody sent are not saved, and that the
// ledger ends. Nothing in a load asks for either, so only this gives liars their chance at them.
func (r *Readers) Absences(ctx context.Context, o *Order, f *Findings) {
	if r.NoQuorum {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var questions sync.WaitGroup
	for range absences {
		questions.Go(func() {
			var id client.ID
			cryptorand.Read(id[:])
			if _, err := r.Ledger.Member(r.Members[0]).Lookup(ctx, id); code.Of(err) != code.UnknownID {
				f.Add(unproven, "a look-up of a random ID gave %v", err)
				return
			}
			f.Checked("absences_proven", 1)
		})
		questions.Go(func() {
			next := max(1, uint64(len(o.IDs))) // the last trade, which a false end would hide
			for got, err := range r.Ledger.Member(r.Settlement).Settle(ctx, next, false) {
				if err != nil {
					f.Add(unproven, "settlement did not come to an end: %v", err)
					return
				}
				next = got.Position + 1
			}
			if next <= uint64(len(o.IDs)) {
				f.Add(unsettled, "it ended before position %d, after the run", next)
			}
			f.Checked("ends_proven", 1)
		})
	}
	questions.Wait()
}

// Resettle rebuilds every trade of the order again. Settlement that follows the
// load reads a trade moments after it is saved, before any fault could lose it.
func (r *Readers) Resettle(ctx context.Context, h *history.History, o *Order, f *Findings) {
	const part = 1 << 17 // a stream reads far ahead, which each part throws away at its end
	byID, office := honestByID(h), r.Ledger.Member(r.Settlement)
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(4)
	for first := 0; first < len(o.IDs); first += part {
		parts.Go(func() error {
			next, end := uint64(first+1), uint64(min(first+part, len(o.IDs)))
			reading, cancel := context.WithCancel(ctx)
			defer cancel()
			stalled := time.AfterFunc(patience, cancel)
			defer stalled.Stop()
			for ; next <= end && reading.Err() == nil; retry.Sleep(reading, 100*time.Millisecond) {
				for got, err := range office.Settle(reading, next, true) {
					if err != nil {
						break
					}
					if t := byID[got.ID]; got.Position != next || !o.holds(next, got.ID) || t != nil && r.wrong(h, t, got) {
						f.Add(wrongSettled, "%v, at %d, after the run", got.ID, next)
					}
					stalled.Reset(patience)
					if next++; next > end {
						cancel()
						break
					}
				}
			}
			f.Checked("settled_again", int(next)-first-1)
			if next <= end && ctx.Err() == nil {
				f.Add(lost, "settlement is stuck at position %d", next)
				return context.Canceled
			}
			return nil
		})
	}
	parts.Wait()
}
