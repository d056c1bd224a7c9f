package salvage

import (
	"cmp"
	"context"
	"errors"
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
	Without  ledger.Spans      // trades that count as written off if their data is lost, since a lost ledger takes no decree
}

// A run is a Plan under way.
type run struct {
	Plan
	take func(*client.Trade) error

	locks      map[group.Encoded]*lock // by audit key
	listed     map[batch.ID]uint64     // the first height of each batch of the epoch
	queue      []*job                  // begun, and not yet reported
	lacks      ledger.Spans            // reported as written off
	writtenOff *ledger.Spans           // nil until it is needed, because it takes a pass over all blocks

	traded, receipted uint64 // the heights of the last block that has trades, and of the last that has a receipt's trade
}

// Run hands take each trade in order, as settlement would give it. It reads the blocks after To too, so that it can say how the history ends.
func (p Plan) Run(ctx context.Context, take func(*client.Trade) error) (end End, err error) {
	p.Receipts = slices.SortedFunc(slices.Values(p.Receipts), func(a, b *client.Receipt) int { return cmp.Compare(a.Position, b.Position) })
	for _, receipt := range p.Receipts {
		if !p.wants(receipt.Position, receipt.Position) {
			return end, code.BadConfig.Errorf("--receipt: that of position %d is outside --from and --to; leave it out", receipt.Position)
		}
	}
	p.Remains.locks.addSeals(p.Receipts)
	p.Remains.givenUp = p.Without
	if len(p.Keys.Grantees) > 0 {
		p.Keys.Audit = slices.Concat(p.Keys.Audit, p.Remains.auditSecrets(ctx, p.Genesis, p.Keys.Grantees))
	}
	r := &run{Plan: p, take: take, locks: make(map[group.Encoded]*lock), listed: make(map[batch.ID]uint64)}
	defer func() {
		end.Lacks = r.lacks
		for _, j := range r.queue {
			<-j.done // it reads from the Remains
		}
	}()
	end.Header = ledger.NewChain(p.Genesis).Tip
	for b, err := range p.Remains.order(ctx, p.Genesis) {
		if err != nil {
			end.Cut = err
			break
		}
		r.passGap(end.End(), b)
		end.add(b.Block, p.Remains.registries)
		if end.Trades > 0 {
			r.traded = end.Height
		}
		if err := r.begin(ctx, b); err != nil {
			return end, err
		}
	}
	if err := r.reportUntil(ctx, 0); err != nil {
		return end, err
	}
	if short := p.To == 0 || end.Last() < p.To; end.Cut != nil && (short || ctx.Err() != nil) {
		return end, end.Cut
	}
	return end, r.unreached(&end.Header)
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

// passGap queues the trades of the blocks that are missing before b, from a position on. They get the time of b.
func (r *run) passGap(first uint64, b sealedBlock) {
	if first == b.Header.First {
		return
	}
	j := &job{block: b, lock: new(lock), unlisted: true, unopened: code.Damaged.Errorf("its block is missing"), done: make(chan struct{})}
	close(j.done)
	for position := first; position < b.Header.First; position++ {
		j.trades = append(j.trades, b.blank(position))
	}
	r.queue = append(r.queue, j)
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
		receipt := r.Receipts[0]
		if j.unlisted {
			t.ID, t.Time = receipt.ID, receipt.Time
		} else if receipt.ID != t.ID || receipt.Height != j.block.Header.Height {
			return code.BadReceipt.Errorf("position %d has trade %v in block %d, but a receipt has trade %v there, in block %d; the order has forked, or that receipt is forged",
				t.Position, t.ID, j.block.Header.Height, receipt.ID, receipt.Height)
		}
		r.receipted = receipt.Height
	}
	if j.unopened != nil {
		if !r.isExcused(ctx, j, t.Position) {
			return fmt.Errorf("trade %d cannot be opened, nor any up to %d: %w", t.Position, j.trades[len(j.trades)-1].Position, j.unopened)
		}
		t.WrittenOff = true
		r.lacks = r.lacks.With(ledger.Span{First: t.Position, Last: t.Position})
	}
	return r.take(t)
}

// isExcused reports whether a trade that cannot be opened passes as written off.
func (r *run) isExcused(ctx context.Context, j *job, position uint64) bool {
	trade := ledger.Span{First: position, Last: position}
	switch {
	case j.lock.lost:
		return true
	case errors.Is(j.unopened, code.NoAuditKey): // to forget a key's file is not to have lost the key
		return false
	case r.Without.Covers(trade):
		return true
	case r.writtenOff == nil:
		r.writtenOff = new(r.Remains.end(ctx, r.Genesis).WrittenOff)
	}
	return r.writtenOff.Covers(trade)
}
