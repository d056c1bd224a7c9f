package gateway

import (
	"container/list"
	"time"

	"tidewater.example/sealed/internal/gateway/pipeline"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A backlog is an epoch's trades that no quorum has answered yet, which are those that the window limits.
// The epoch's lock guards it.
type backlog struct {
	tickets list.List // oldest first
	batches map[batch.ID]sentBatch
}

type sentBatch struct {
	at      time.Time
	tickets []*ticket
}

func (b *backlog) add(t *ticket) { t.waiting = b.tickets.PushBack(t) }

func (b *backlog) remove(t *ticket) {
	b.tickets.Remove(t.waiting)
	t.waiting = nil
}

// end forgets a trade that has its outcome.
func (b *backlog) end(t *ticket) {
	if t.waiting != nil {
		b.remove(t)
	} else {
		t.member.dealt.Add(-int64(t.visit.places))
	}
}

// sent notes that a batch of these trades is on its way to the dealers.
func (b *backlog) sent(id batch.ID, trades []pipeline.Trade[*ticket]) {
	tickets := make([]*ticket, len(trades))
	for i := range trades {
		tickets[i] = trades[i].Ticket
	}
	if b.batches == nil {
		b.batches = make(map[batch.ID]sentBatch)
	}
	b.batches[id] = sentBatch{time.Now(), append(b.batches[id].tickets, tickets...)}
}

// leaveWindow takes the trades of a batch that a quorum has answered out of the backlog. The caller holds e.mu.
func (e *epoch) leaveWindow(id batch.ID) {
	sent := e.backlog.batches[id]
	delete(e.backlog.batches, id)
	var visits []*visit
	for _, t := range sent.tickets {
		if t.waiting != nil {
			e.backlog.remove(t)
			t.member.dealt.Add(int64(t.visit.places))
			visits = append(visits, t.visit)
		}
	}
	if len(visits) > 0 {
		e.g.limiters.acked(visits, time.Since(sent.at))
	}
}

// oldestUnanswered returns the age of the oldest trade in the backlog, or zero. It leaves out the stretch,
// which is what a longer beat has added, since a smaller window would not shorten that wait.
func (e *epoch) oldestUnanswered() (age, stretch time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	stretch = e.pipeline.Beat() - batch.ShortestBeat
	if first := e.backlog.tickets.Front(); first != nil {
		age = max(time.Since(first.Value.(*ticket).began)-stretch, 0)
	}
	return age, stretch
}
