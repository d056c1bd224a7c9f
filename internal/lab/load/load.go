// Package load plays a workload's members against a cluster, through the
// SDK, and records what they send and get.
//
// The load is open loop: a trade is timed from when it was due, whenever it
// could be sent. The schedule is drawn as it is needed, so under overload the
// backlog takes no memory.
package load

import (
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/sign"
)

const (
	// Drain is how long trades and reads may go on after the last falls due.
	Drain = 30 * time.Second

	maxTrades = 1 << 16 // in flight: enough for every controller to send at one instant
	maxReads  = 1 << 13

	receiptEvery   = 500 // trades for each receipt that is kept whole
	lookupEvery    = 100 // trades for each that is looked up at once
	lookupPatience = 2 * time.Second
	progressEvery  = 5 * time.Second
)

// Config describes one part of a load.
type Config struct {
	Workload  *workload.Workload
	Ledger    *client.Ledger
	BadLedger *client.Ledger // for the bad clients
	Members   []*client.Keys // the controllers; at least three, so that every trade has a stranger
	Bodies    history.Bodies
	Start     time.Time

	// The part sends the trades whose index is Part modulo Parts, and reads
	// those. A Part of Parts or more sends none, and may still follow settlement.
	Part, Parts int

	Settlement *client.Keys // follows every part's trades, unless nil,
	SettleFrom uint64       // from this position

	Log *slog.Logger
}

// A Load is ready to run.
type Load struct {
	Config
	members  []*client.Member
	index    map[sign.PublicKey]int32
	gateways []client.Gateway
	record   *history.Recorder
	highest  atomic.Uint64 // position on any receipt

	overheard [2]atomic.Pointer[overheard]
}

// New does what would otherwise delay the first trades.
func New(c Config) *Load {
	l := &Load{Config: c, index: make(map[sign.PublicKey]int32), gateways: c.Ledger.Gateways(), record: history.NewRecorder(c.Start, c.Bodies)}
	for i, keys := range c.Members {
		l.members = append(l.members, c.Ledger.Member(keys).OnSetback(l.record.Setback))
		l.index[keys.Address().Sign] = int32(i)
	}
	return l
}

// Run applies the load, and returns when it has drained.
func (l *Load) Run(ctx context.Context) *history.History {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go l.reportProgress(ctx)

	draining, cancel := context.WithDeadline(ctx, l.Start.Add(l.Workload.Duration()+Drain))
	defer cancel()
	sent := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		defer close(sent)
		var cheating sync.WaitGroup
		cheating.Go(func() { l.cheatAll(draining) })
		play(draining, l, l.Workload.Trades(), maxTrades, l.send)
		cheating.Wait()
	})
	wg.Go(func() { play(draining, l, l.Workload.ScheduledReads(), maxReads, l.read) })
	if l.Settlement != nil {
		wg.Go(func() { l.settleAll(ctx, sent) })
	}
	wg.Wait()
	return l.record.History()
}

// A job is an entry of a schedule.
type job interface {
	Slot() (index uint64, due time.Duration)
}

// play does this part's jobs as they fall due, so many at most at once, and waits for them.
func play[J job](ctx context.Context, l *Load, schedule iter.Seq[J], most int, do func(context.Context, J)) {
	crew := newCrew(most, func(j J) { do(ctx, j) })
	defer crew.finish()
	pace := newPacer(l.Start)
	for j := range schedule {
		if index, due := j.Slot(); index%uint64(l.Parts) == uint64(l.Part) {
			pace.wait(ctx, due)
			crew.assign(j)
		}
	}
}

func (l *Load) send(ctx context.Context, t workload.Trade) {
	entry := history.Trade{Index: t.Index, From: int32(t.From), To: int32(t.To), Bytes: int32(t.Bytes), Due: t.Due, Began: time.Since(l.Start)}
	if ctx.Err() != nil {
		l.record.Trade(entry, ctx.Err())
		return
	}
	author := l.members[t.From]
	draft, err := author.Prepare(l.members[t.To].Address(), l.Bodies.Body(t.Index, t.Bytes))
	if err != nil {
		l.record.Trade(entry, err)
		return
	}
	if entry.ID = draft.ID(); l.Workload.BadClients != nil {
		l.overhear(draft, entry)
	}
	if !t.Resend {
		entry, err := l.save(ctx, author, draft, entry)
		if l.record.Trade(entry, err); err == nil && t.Index%lookupEvery == 1 {
			l.lookUp(ctx, author, entry)
		}
		return
	}

	g := rand.IntN(len(l.gateways))
	first, second := author.Via(l.gateways[g].Name), author.Via(l.gateways[(g+1)%len(l.gateways)].Name)
	resend := func() {
		again := entry
		again.Began = time.Since(l.Start)
		l.record.Resend(l.save(ctx, second, draft, again))
	}
	// Half of the copies race the original, and half come after its receipt.
	var racing sync.WaitGroup
	if rand.IntN(2) == 0 {
		racing.Go(resend)
		defer racing.Wait()
	} else {
		defer resend()
	}
	l.record.Trade(l.save(ctx, first, draft, entry))
}

func (l *Load) save(ctx context.Context, author *client.Member, draft *client.Draft, entry history.Trade) (history.Trade, error) {
	receipt, err := author.Save(ctx, draft)
	if err != nil {
		return entry, err
	}
	entry.Position = receipt.Position
	l.sawPosition(entry.Position)
	if entry.Index%receiptEvery == 0 {
		text, err := json.Marshal(receipt)
		if err != nil {
			return entry, err
		}
		l.record.Receipt(history.Receipt{Trade: entry.Index, JSON: text})
	}
	return entry, nil
}

// lookUp races the news of a trade to a gateway, which may not be the one that saved it.
func (l *Load) lookUp(ctx context.Context, author *client.Member, t history.Trade) {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	entry := history.Lookup{Trade: t.Index, Gateway: l.gateways[rand.IntN(len(l.gateways))].Name}
	receipt, err := author.Via(entry.Gateway).Lookup(ctx, t.ID)
	if err == nil {
		entry.Position = receipt.Position
	}
	l.record.Lookup(entry, err)
}

func (l *Load) sawPosition(position uint64) {
	for seen := l.highest.Load(); seen < position && !l.highest.CompareAndSwap(seen, position); {
		seen = l.highest.Load()
	}
}

func (l *Load) read(ctx context.Context, r workload.Read) {
	t, ok := l.record.Saved(func(saved int) int { return l.Workload.Reads.Age.Choose(r.Pick, saved) })
	if !ok {
		return // nothing has been saved yet
	}
	entry := history.Read{Trade: t.Index, Due: r.Due, Began: time.Since(l.Start)}
	switch r.Reader {
	case workload.Author:
		entry.Reader = t.From
	case workload.Counterparty:
		entry.Reader = t.To
	case workload.Stranger:
		for entry.Reader = int32(r.Other); entry.Reader == t.From || entry.Reader == t.To; {
			entry.Reader = (entry.Reader + 1) % int32(len(l.members))
		}
	}
	if ctx.Err() != nil {
		l.record.Read(entry, ctx.Err())
		return
	}
	trade, err := l.members[entry.Reader].Read(ctx, t.ID)
	if err == nil {
		entry.Got = l.content(trade)
	}
	l.record.Read(entry, err)
}

func (l *Load) content(t *client.Trade) history.Content {
	controller := func(key sign.PublicKey) int32 {
		if i, ok := l.index[key]; ok {
			return i
		}
		return -1
	}
	return history.Content{From: controller(t.Author), To: controller(t.To.Sign), Body: history.SumOf(t.Body)}
}

func (l *Load) reportProgress(ctx context.Context) {
	follow.Sleep(ctx, time.Until(l.Start))
	for before := 0; follow.Sleep(ctx, progressEvery); {
		saved, failed, settled := l.record.Counts()
		l.Log.Info("load", "at", time.Since(l.Start).Round(time.Second), "saved", saved,
			"per_s", (saved-before)/int(progressEvery/time.Second), "failed", failed, "settled", settled)
		before = saved
	}
}
