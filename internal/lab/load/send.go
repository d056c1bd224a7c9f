package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// A submission is a trade that is ready to be sent, any number of times.
type submission struct {
	// save has the trade's author save it. The member is the controller's own, or a copy that prefers some gateway.
	save func(ctx context.Context, author *client.Member) (*client.Receipt, error)
	// end, if set, cancels the deal and records that.
	end func(ctx context.Context)
}

func (l *Load) send(ctx context.Context, t workload.Trade) {
	entry := history.Trade{
		Index: t.Index, From: int32(t.From), To: int32(t.To), Bytes: int32(t.Bytes),
		Part: int32(l.Part), Due: t.Due, Began: time.Since(l.Start),
	}
	if ctx.Err() != nil {
		l.record.Trade(entry, ctx.Err())
		return
	}
	prepare := l.prepareBare
	if l.Workload.Kind == workload.Deals {
		prepare = l.prepareKeyed
	}
	s, err := prepare(ctx, t, &entry)
	if err != nil {
		l.record.Trade(entry, err)
		return
	}
	if t.Resend {
		err = l.sendTwice(ctx, s, entry)
	} else {
		entry, err = l.save(ctx, l.members[t.From], s, entry)
		l.record.Trade(entry, err)
	}
	if err != nil {
		return
	}
	if s.end != nil {
		s.end(uncounted(ctx))
	}
	if !t.Resend && t.Index%lookupEvery == 1 {
		l.lookUp(ctx, entry)
	}
}

// prepareBare drafts a trade of random bytes, and gives the entry its ID.
func (l *Load) prepareBare(ctx context.Context, t workload.Trade, entry *history.Trade) (s submission, err error) {
	author, to := l.members[t.From], l.addresses[t.To]
	if l.ByName {
		to, err = author.Resolve(ctx, l.name(entry.To))
		if err != nil {
			return s, err
		}
	}
	draft, err := author.Prepare(to, l.Bodies.Body(t.Index, t.Bytes))
	if err != nil {
		return s, err
	}
	entry.ID = draft.ID()
	if l.Workload.BadClients != nil {
		l.overhear(draft, *entry)
	}
	s.save = func(ctx context.Context, author *client.Member) (*client.Receipt, error) {
		receipt, err := author.Save(ctx, draft)
		if err == nil && l.ByName {
			err = author.Binds(ctx, receipt, l.addresses[t.To])
		}
		return receipt, err
	}
	return s, nil
}

// name returns the one that a controller has on the roster.
func (l *Load) name(controller int32) string {
	card, _ := l.Roster.ByKey(l.addresses[controller].Sign)
	return card.Name
}

// sendTwice sends a trade through two gateways, records both, and returns the error of the first.
func (l *Load) sendTwice(ctx context.Context, s submission, entry history.Trade) error {
	author := l.members[entry.From]
	g := rand.IntN(len(l.gateways))
	if l.RealClients {
		g = slices.IndexFunc(l.gateways, func(g client.Gateway) bool { return g.Name == author.Gateway() })
	}
	first, second := author.Via(l.gateways[g].Name), author.Via(l.gateways[(g+1)%len(l.gateways)].Name)
	resend := func() {
		again := entry
		again.Began = time.Since(l.Start)
		l.record.Resend(l.save(uncounted(ctx), second, s, again))
	}
	// Half of the copies race the original, and half come after its receipt.
	var racing sync.WaitGroup
	if rand.IntN(2) == 0 {
		racing.Go(resend)
		defer racing.Wait()
	} else {
		defer resend()
	}
	saved, err := l.save(ctx, first, s, entry)
	l.record.Trade(saved, err)
	return err
}

// save returns the entry with what its receipt says.
func (l *Load) save(ctx context.Context, author *client.Member, s submission, entry history.Trade) (history.Trade, error) {
	ctx, timer := timeCalls(ctx)
	isKept := entry.Index%receiptEvery == 0 && entry.Kind != history.Cancel
	if isKept { // the check counts its holders
		author = author.WithFullReceipts()
	}
	receipt, err := s.save(ctx, author)
	entry.Calls = timer.read()
	if err != nil {
		return entry, err
	}
	if entry.ID == (history.ID{}) {
		entry.ID = receipt.ID
	}
	entry.Position = receipt.Position
	l.sawPosition(entry.Position)
	if isKept {
		text, err := json.Marshal(receipt)
		if err != nil {
			return entry, err
		}
		l.record.Receipt(history.Receipt{Trade: entry.Index, JSON: text})
	}
	return entry, nil
}
