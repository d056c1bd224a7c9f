package salvage

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Plan says what to salvage, and from what.
type Plan struct {
	Genesis *genesis.Genesis
	Remains *Remains
	Keys    Keys

	From, To uint64            // positions; zero for no bound
	Receipts []*client.Receipt // verified; each must be found at its position, and without To one must be of the last block that has trades
}

// A run is a Plan under way.
type run struct {
	Plan
	take func(*client.Trade) error

	locks      map[group.Encoded]*lock // by audit key
	listed     map[batch.ID]uint64     // the first height of each batch of the epoch
	queue      []*job                  // begun, and not yet reported
	writtenOff *ledger.Spans           // nil until it is needed, because it takes a pass over all blocks

	traded, receipted uint64 // the heights of the last block that has trades, and of the last that has a receipt's trade
}

// Run hands take each trade in order, as settlement would give it. It returns the header of the last block that it came to.
func (p Plan) Run(ctx context.Context, take func(*client.Trade) error) (end ledger.Header, err error) {
	p.Receipts = slices.SortedFunc(slices.Values(p.Receipts), func(a, b *client.Receipt) int { return cmp.Compare(a.Position, b.Position) })
	for _, receipt := range p.Receipts {
		if !p.wants(receipt.Position, receipt.Position) {
			return end, code.BadConfig.Errorf("--receipt: that of position %d is outside --from and --to; leave it out", receipt.Position)
		}
	}
	r := &run{Plan: p, take: take, locks: make(map[group.Encoded]*lock), listed: make(map[batch.ID]uint64)}
	defer func() {
		for _, j := range r.queue {
			<-j.done // it reads from the Remains
		}
	}()
	end = ledger.NewChain(p.Genesis).Tip
	var gap error
	for b, err := range p.Remains.order(ctx, p.Genesis) {
		if err != nil {
			gap = err
			break
		}
		end = b.Header
		if end.Trades > 0 {
			r.traded = end.Height
		}
		if err := r.begin(ctx, b); err != nil {
			return end, err
		}
		if p.To != 0 && end.End() > p.To {
			break
		}
	}
	if err := r.reportUntil(ctx, 0); err != nil {
		return end, err
	}
	return end, cmp.Or(gap, r.unreached(&end))
}

func (p *Plan) wants(first, last uint64) bool { return last >= p.From && (p.To == 0 || first <= p.To) }

// unreached returns an error if the ledger may have gone further than its end here. Folders that all went back to
// one backup look just like those of a ledger that ended then, so only a witness from outside them can rule that out.
func (r *run) unreached(end *ledger.Header) error {
	const advice = "so its end is missing; add the folders of more nodes, and above all of the last dealers"
	switch last := end.End() - 1; {
	case len(r.Receipts) > 0:
		return code.Damaged.Errorf("the history ends at position %d, but a receipt is of position %d, %s", last, r.Receipts[len(r.Receipts)-1].Position, advice)
	case last < r.To:
		return code.Damaged.Errorf("the history ends at position %d, before --to, %s", last, advice)
	case end.Height == 0:
		return code.Damaged.Errorf("the folders have no block of this ledger")
	case last == 0:
		return code.Unconfirmed.Errorf("the folders have no trade; if any member has a receipt, add the folders of more nodes")
	case r.To == 0 && r.receipted < r.traded:
		return code.Unconfirmed.Errorf("the history ends at position %d, but no receipt is of its last trades, so nothing shows that the folders have not all lost its end; "+
			"give the latest receipt of every member with --receipt, or give --to %[1]d if you have learned from them that none has a later one", last)
	}
	return nil
}

// begin starts a job for each entry of a block that has trades to salvage.
func (r *run) begin(ctx context.Context, b sealedBlock) error {
	for i := range b.Body.Entries {
		entry, first := &b.Body.Entries[i], b.FirstOf(i)
		listed := cmp.Or(r.listed[entry.Certificate.Batch], b.Header.Height)
		r.listed[entry.Certificate.Batch] = listed
		if count := uint64(entry.Counted.Len()); count == 0 || !r.wants(first, first+count-1) {
			continue
		}
		key := b.by.AuditKey()
		if r.locks[key] == nil {
			l, err := r.Keys.lockOf(b.by)
			if err != nil {
				return err
			}
			r.locks[key] = l
		}
		j := &job{
			block: b, entry: i, scope: share.Scope{Ledger: r.Remains.ledger, Epoch: b.by.Epoch, Size: b.by.Size()},
			listed: listed, sources: r.Remains.at(ctx, listed), lock: r.locks[key], done: make(chan struct{}),
		}
		r.queue = append(r.queue, j)
		go j.run()
		if err := r.reportUntil(ctx, 2*runtime.GOMAXPROCS(0)); err != nil {
			return err
		}
	}
	if b.Header.Closes() {
		clear(r.listed) // a batch can be ordered only in its own epoch
	}
	return nil
}

// reportUntil hands over the trades of the oldest jobs, until so many jobs are left.
func (r *run) reportUntil(ctx context.Context, left int) error {
	for len(r.queue) > left {
		j := r.queue[0]
		r.queue = r.queue[1:]
		<-j.done
		if j.err != nil {
			return j.err
		}
		for _, t := range j.trades {
			if err := r.report(ctx, j, t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) report(ctx context.Context, j *job, t *client.Trade) error {
	if !r.wants(t.Position, t.Position) {
		return nil
	}
	for ; len(r.Receipts) > 0 && r.Receipts[0].Position == t.Position; r.Receipts = r.Receipts[1:] {
		if receipt := r.Receipts[0]; receipt.ID != t.ID || receipt.Height != j.block.Header.Height {
			return code.BadReceipt.Errorf("position %d has trade %v in block %d, but a receipt has trade %v there, in block %d; the order has forked, or that receipt is forged",
				t.Position, t.ID, j.block.Header.Height, receipt.ID, receipt.Height)
		}
		r.receipted = j.block.Header.Height
	}
	if j.unopened != nil {
		if !j.lost || !r.isWrittenOff(ctx, t.Position) {
			return fmt.Errorf("trade %d cannot be opened, nor any up to %d: %w", t.Position, j.trades[len(j.trades)-1].Position, j.unopened)
		}
		t.WrittenOff = true
	}
	return r.take(t)
}

func (r *run) isWrittenOff(ctx context.Context, position uint64) bool {
	if r.writtenOff == nil {
		r.writtenOff = new(r.Remains.writtenOff(ctx, r.Genesis))
	}
	return r.writtenOff.Covers(ledger.Span{First: position, Last: position})
}
