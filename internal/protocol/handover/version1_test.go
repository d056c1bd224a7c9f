package handover

import (
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

func TestNoNewBlockSeatsAWinnerOfTheOldBuild(t *testing.T) {
	m := foundedAsShipped(t, 4, 1, 0)
	m.run(60_000)
	for _, nd := range m.nodes {
		nd.unready = true
	}
	m.call = true
	m.untilPhase(Keying)
	s := m.head()
	rekeyOf := func(version uint32) []byte {
		var file ratchet.File
		if err := wire.Unmarshal(m.winner(0).keyFile(), &file); err != nil {
			t.Fatal(err)
		}
		k := newSecrets(s.Scope(), 0, file.Position, m.source)
		signing := sign.KeyFromSeed(k.Signing)
		o := s.Scope().Offer(0, signing, &k.Delivery, &k.Resharing)
		o.Version = version
		context := o.context(s.Scope(), 0)
		o.SigningProof, o.DeliveryProof, o.ResharingProof = signing.Sign(context), vault.ProveKnowledge(context, &k.Delivery), vault.ProveKnowledge(context, &k.Resharing)
		file.Rekey(m.rules.Ledger, s.drawsEnded(), wire.Marshal(o), m.source)
		return (&Rekey{file.Pending.Note}).Encode()
	}
	old := rekeyOf(1)
	if err := s.Screen(rekeyOf(2)); err != nil {
		t.Errorf("this build's offer is refused: %v", err)
	}
	if err := s.Screen(old); code.Of(err) != code.Replayed {
		t.Errorf("the old build's offer gets %v", err)
	}
	replayed := wire.Clone(s)
	if err := replayed.Apply(old, m.env()); err != nil || !replayed.offered.Has(0) {
		t.Errorf("a sealed block with that offer does not replay: %v", err)
	}
	replayed.phase = Dealing
	if err := replayed.CheckRetired(s.Scope().Sign(0, m.signingKey(), new(Accept))); code.Of(err) != code.Replayed {
		t.Errorf("the accept of a winner that offered before the upgrade gets %v", err)
	}
	m.hold = func(from *node, _ *Note) bool { return from == m.dealer(0) }
	m.until("lapse", 2*LapseMs, func() bool { return m.head().phase == Idle })
	if err := m.head().Screen(old); err != nil {
		t.Errorf("after the draw the rekey is still refused, so its node can never sign another: %v", err)
	}
}
