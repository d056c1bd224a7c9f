package node

import (
	"encoding/hex"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/evidence"
)

// DoubleVote implements consensus.App. It stores the proof, and tells the operator. If the
// disk will not take the proof, the log gets it and the node goes on: the liar chooses this
// moment, and must not be able to stop a node with it.
func (t *term) DoubleVote(proof *evidence.DoubleVote) {
	dl, accused := t.dealer, t.committee.Seats[proof.Seat]
	dl.running.Go(func() {
		path, err := dl.evidence.Keep(accused.Key, proof)
		dl.metrics.doubleVotes.WithLabelValues(accused.Name).Inc()
		log := dl.Log.With("dealer", accused.Name, "signed", proof.Position.String())
		if err != nil {
			log.Error("a dealer signed twice, and the proof could not be kept", "error", err, "proof_hex", hex.EncodeToString(wire.Marshal(proof)))
			return
		}
		log.Error("a dealer signed twice; check the proof with `sealed evidence`", "proof", path)
	})
}
