package gateway

import (
	"encoding/json"

	"tidewater.example/sealed/internal/gateway/pipeline"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A backlog has the trades of each batch that no quorum has answered yet. They still hold their places in the window.
// The epoch's lock guards it.
type backlog map[batch.ID][]*ticket

// sent notes that a batch of these trades is on its way to the dealers.
func (b backlog) sent(id batch.ID, trades []pipeline.Trade[*ticket]) {
	for i := range trades {
		b[id] = append(b[id], trades[i].Ticket)
	}
}

// endBacklog is for a trade that has its outcome.
func (t *ticket) endBacklog() {
	if !t.unanswered {
		t.member.dealt.Add(-int64(t.visit.places))
	}
	t.unanswered = false
}

// leaveWindow takes the trades of a batch that a quorum has answered out of the backlog. The caller holds e.mu.
func (e *epoch) leaveWindow(id batch.ID) {
	for _, t := range e.backlog[id] {
		if t.unanswered {
			t.unanswered = false
			t.member.dealt.Add(int64(t.visit.places))
			e.g.limiters.acked(t.visit)
		}
	}
	delete(e.backlog, id)
}

// recordStep logs one step of the controller, in the form that the test of replays reads.
func (g *gateway) recordStep(s pipeline.Step) {
	if line, err := json.Marshal(s); err == nil {
		g.Log.Debug("admission", "step", json.RawMessage(line))
	}
}
