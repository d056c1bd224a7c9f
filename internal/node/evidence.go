package node

import (
	"tidewater.example/sealed/internal/evidence"
)

// keepEvidence stores the proof that a dealer signed twice, and tells the operator.
func (t *term) keepEvidence(proof *evidence.DoubleVote) {
	n, accused := t.node, t.committee.Seats[proof.Seat]
	n.running.Go(func() {
		path, err := n.evidence.Keep(accused.Key, proof)
		n.metrics.doubleVotes.WithLabelValues(accused.Name).Inc()
		n.Log.Error("a dealer signed twice; check the proof with `sealed evidence`", "dealer", accused.Name, "signed", proof.Position.String(), "proof", path)
		n.must(err, "keeping the proof of a double vote")
	})
}
