package order

// Finding dealers that sign twice. Nothing here bears on what is decided, and no
// signature is checked for it until two statements conflict.

import (
	"bytes"
	"time"

	"tidewater.example/sealed/internal/storage/evidence"
)

// A sighting is the first vote that arrived for a position. It may be forged.
type sighting struct {
	evidence.Statement
	from    int // the seat that sent it
	seen    bool
	genuine bool
}

// compareVotes checks a message's votes against those seen before. A conflict ends with
// a proof, after which that seat's votes are not compared again, or with a forger shunned.
// So a liar cannot make the engine check signatures at will. The caller holds e.mu.
func (e *Engine) compareVotes(from int, h *height, m *votes, now time.Time, out *effects) {
	if !h.keeps(m.round) {
		return
	}
	t := h.tally(m.kind, m.round)
	if t.sightings == nil {
		t.sightings = make([]sighting, e.size)
	}
	for v := range m.each(e.size.All() &^ e.accused) {
		at := evidence.Position{Epoch: e.cfg.Chain.Epoch, Height: h.number, Round: v.Round, Kind: v.Kind, Seat: v.Seat}
		second := evidence.Statement{Block: v.Block, Signature: v.Signature}
		first := t.sightings[v.Seat]
		switch {
		case !first.seen:
			t.sightings[v.Seat] = sighting{second, from, true, false}
		case first.Block == second.Block && (first.genuine || first.Signature == second.Signature):
		case !at.Genuine(e.cfg.Chain, second):
			e.shun(only(from), now)
			return
		case !first.genuine && !at.Genuine(e.cfg.Chain, first.Statement):
			e.shun(only(first.from), now)
			t.sightings[v.Seat] = sighting{second, from, true, true}
		case first.Block == second.Block: // a key's holder can sign the same bytes in many ways
			t.sightings[v.Seat] = sighting{second, from, true, true}
		default:
			e.accuse(&evidence.DoubleVote{Position: at, Statements: [2]evidence.Statement{first.Statement, second}}, out)
		}
	}
}

// rivals reports whether p differs from the proposal that we hold for its round. If so,
// it is forged or it convicts the proposer. The caller holds e.mu.
func (e *Engine) rivals(h *height, p *proposal) bool {
	held := h.proposals[p.round]
	if held == nil || e.accused.Has(h.proposer(p.round)) {
		return false
	}
	return held.Polka != p.polka || !bytes.Equal(held.Block.Header, p.header) || !bytes.Equal(held.Block.Body, p.body)
}

// compareProposal checks a genuine proposal against the one held. The caller holds e.mu.
func (e *Engine) compareProposal(h *height, round int, second evidence.Statement, out *effects) {
	held := h.proposals[round]
	if held == nil || held.Block.ID == second.Block && held.Polka+1 == second.Cited {
		return
	}
	at := evidence.Position{Epoch: e.cfg.Chain.Epoch, Height: h.number, Round: round, Kind: evidence.Proposal, Seat: h.proposer(round)}
	first := evidence.Statement{Block: held.Block.ID, Cited: held.Polka + 1, Signature: held.Signature}
	e.accuse(&evidence.DoubleVote{Position: at, Statements: [2]evidence.Statement{first, second}}, out)
}

// accuse reports the first proof against each seat, after the check that anyone else would make.
func (e *Engine) accuse(proof *evidence.DoubleVote, out *effects) {
	if e.accused.Has(proof.Seat) || proof.Verify(e.cfg.Chain) != nil {
		return
	}
	e.accused.Add(proof.Seat)
	if report := e.cfg.DoubleVote; report != nil {
		out.add(func() { report(proof) })
	}
}
