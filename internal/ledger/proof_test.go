package ledger_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/committee/committeetest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/seal/sealtest"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
	"tidewater.example/sealed/internal/wire/wiretest"
)

const proofVectorsPath = "testdata/committees.json"

// Like the receipts' vectors, these are made again only if UPDATE_VECTORS=1.
type proofVectors struct {
	Genesis *genesis.Genesis `json:"genesis"`
	Proofs  []proofVector    `json:"proofs"`
}

type proofVector struct {
	Name    string    `json:"name"`
	Refusal code.Code `json:"refusal"` // empty if the proof holds
	Epoch   uint64    `json:"epoch"`
	Proof   hexBytes  `json:"proof"`
}

func TestCommitteeProofVectors(t *testing.T) {
	fresh := makeProofVectors(t)
	if os.Getenv("UPDATE_VECTORS") == "1" {
		data, _ := json.MarshalIndent(fresh, "", "\t")
		os.WriteFile(proofVectorsPath, append(data, '\n'), 0o644)
	}
	var stored proofVectors
	data, _ := os.ReadFile(proofVectorsPath)
	if err := json.Unmarshal(data, &stored); err != nil {
		t.Fatal(err)
	}
	for _, vectors := range []proofVectors{fresh, stored} {
		for _, v := range vectors.Proofs {
			var p ledger.CommitteeProof
			if err := wire.Unmarshal(v.Proof, &p); err != nil {
				t.Fatalf("%s: %v", v.Name, err)
			}
			err := p.Verify(vectors.Genesis.ID(), vectors.Genesis.Founders())
			if code.Of(err) != v.Refusal || p.Last().Next.Epoch != v.Epoch {
				t.Errorf("%s: %v", v.Name, err)
			}
		}
	}
}

func closings(l *ledgertest.Ledger) []*ledger.Block {
	return slices.DeleteFunc(slices.Clone(l.Blocks), func(b *ledger.Block) bool { return !b.Header.Closes() })
}

func cloneKeys(keys []*sign.PrivateKey) (clones []*sign.PrivateKey) {
	for _, key := range keys {
		clones = append(clones, new(*key))
	}
	return clones
}

// closingBlock returns a block in which the holders of keys, in the name of from, hand over to next.
func closingBlock(l *ledgertest.Ledger, from *committee.Committee, keys []*sign.PrivateKey, cert *committee.Certificate, next *committee.Committee) *ledger.Block {
	b := &ledger.Block{Header: ledger.Header{Epoch: from.Epoch, Height: next.First - 1}, Body: ledger.Body{Next: next, Certificate: cert}}
	b.Summarize()
	b.Seal = sealtest.Sign(ledger.SealChain(l.State.Ledger, from), keys, b.Header.Height, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	return b
}

// impostors returns c with other voting keys, and their secrets.
func impostors(c *committee.Committee) (fake *committee.Committee, keys []*sign.PrivateKey) {
	fake = wire.Clone(c)
	for seat := range fake.Seats {
		keys = append(keys, sign.NewKey())
		fake.Seats[seat].Signing = keys[seat].Public()
	}
	return fake, keys
}

func makeProofVectors(t *testing.T) proofVectors {
	l := ledgertest.New(t, 7)
	firstKeys := cloneKeys(l.Signers())
	l.Handover()
	secondKeys := cloneKeys(l.Signers())
	l.Handover()
	closed := closings(l)
	first, second, third := closed[0].Body.Next, closed[1].Body.Next, closed[2].Body.Next
	founding, cert := ledger.FoundingProof(closed[0]), closed[2].Body.Certificate
	genuine := founding.Then(second, closed[2])

	v := proofVectors{Genesis: l.Genesis}
	add := func(name string, refusal code.Code, p *ledger.CommitteeProof) {
		v.Proofs = append(v.Proofs, proofVector{name, refusal, p.Last().Next.Epoch, wire.Marshal(p)})
	}
	tampered := func(name string, change func(*ledger.CommitteeProof)) {
		p := wire.Clone(genuine)
		change(p)
		add(name, code.BadCommittee, p)
	}
	// The second committee's own keys seal a successor that differs from the true one.
	sealedAs := func(name string, refusal code.Code, change func(*committee.Committee)) {
		next := wire.Clone(third)
		change(next)
		add(name, refusal, founding.Then(second, closingBlock(l, second, secondKeys, cert, next)))
	}
	add("epoch 1", "", founding)
	add("epoch 2", "", founding.Then(first, closed[1]))
	add("epoch 3", "", genuine)

	fake, fakeKeys := impostors(second)
	otherKey := group.Poly{group.RandomScalar(rand.Reader)}
	byImpostors := func(cert *committee.Certificate) *ledger.CommitteeProof {
		return founding.Then(fake, closingBlock(l, fake, fakeKeys, cert, third))
	}
	add("impostors with the true certificate", code.BadCommittee, byImpostors(cert))
	add("impostors with the true vouches", code.BadCommittee, byImpostors(&committee.Certificate{Summary: fake.Summary(), Seats: cert.Seats, Vouches: cert.Vouches}))
	add("impostors with shares of their own", code.BadCommittee, byImpostors(committeetest.Certify(l.State.Ledger, fake, otherKey)))
	fake.Draw[0] = new(group.Point).BaseMul(&otherKey[0]).Encode()
	add("impostors with a chain key of their own", code.BadCommittee, byImpostors(committeetest.Certify(l.State.Ledger, fake, otherKey)))
	add("a step sealed by the retired committee", code.BadCommittee, founding.Then(second, closingBlock(l, second, firstKeys, cert, third)))
	add("a step a vote short", code.BadCommittee, founding.Then(second, closingBlock(l, second, secondKeys[:4], cert, third)))

	tampered("a founding of another ledger", func(p *ledger.CommitteeProof) {
		p.Founding = ledger.FoundingProof(closings(ledgertest.New(t, 7))[0]).Founding
	})
	tampered("a founding with another chain key", func(p *ledger.CommitteeProof) { p.Founding.Next.ChainKey = fake.Draw[0] })
	tampered("a later step as the founding", func(p *ledger.CommitteeProof) { p.Founding = p.Handover.Step })
	tampered("a certificate and keys of another epoch", func(p *ledger.CommitteeProof) {
		p.Handover.Outgoing, p.Handover.VotingKeys = *closed[1].Body.Certificate, first.SigningKeys()
	})
	tampered("a vouch short", func(p *ledger.CommitteeProof) { p.Handover.Outgoing.Vouches = p.Handover.Outgoing.Vouches[1:] })
	tampered("vouches in other seats", func(p *ledger.CommitteeProof) { slices.Reverse(p.Handover.Outgoing.Vouches) })
	tampered("another successor", func(p *ledger.CommitteeProof) { p.Handover.Next.VotingKeys[0]++ })
	tampered("an unsealed claim of a later version", func(p *ledger.CommitteeProof) { p.Handover.Next.Version = 1 << 20 })
	tampered("a change of key that did not happen", func(p *ledger.CommitteeProof) { p.KeyChanges = []committee.Certificate{*cert} })
	tampered("an uncertified change of key", func(p *ledger.CommitteeProof) {
		p.KeyChanges = []committee.Certificate{*cert}
		p.KeyChanges[0].Summary.Version = 1 << 20
	})

	sealedAs("a successor that skips an epoch", code.BadCommittee, func(c *committee.Committee) { c.Epoch++ })
	sealedAs("a successor with another chain key", code.BadCommittee, func(c *committee.Committee) { c.Draw[0] = fake.Draw[0] })
	sealedAs("a closing block before its epoch", code.BadCommittee, func(c *committee.Committee) { c.First = second.First })
	sealedAs("a successor of a later version", code.TooOld, func(c *committee.Committee) { c.Version = 1 << 20 })
	return v
}

func lastProof(l *ledgertest.Ledger) *ledger.CommitteeProof {
	closed := closings(l)
	return ledger.FoundingProof(closed[0]).Then(closed[len(closed)-2].Body.Next, closed[len(closed)-1])
}

func TestEveryByteOfACommitteeProofMatters(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	encoded, founders := wire.Marshal(lastProof(l)), l.Genesis.Founders()
	for i := range encoded {
		var p ledger.CommitteeProof
		if wire.Unmarshal(encoded[:i], &p) == nil {
			t.Errorf("the first %d bytes decode", i)
		}
		encoded[i] ^= 1
		if wire.Unmarshal(encoded, &p) == nil && !errors.Is(p.Verify(l.State.Ledger, founders), code.BadCommittee) {
			t.Errorf("byte %d of %d can change unseen", i, len(encoded))
		}
		encoded[i] ^= 1
	}
}

func TestAClosingBlockMustHoldItsCertificate(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	s, last := ledger.NewState(l.Genesis), len(l.Blocks)-1
	for _, b := range l.Blocks[:last] {
		s, _ = s.Apply(b)
	}
	b := wire.Clone(l.Blocks[last])
	if _, err := s.Apply(b); err != nil {
		t.Fatal(err)
	}
	b.Body.Certificate = nil
	if _, err := s.Apply(b); err == nil {
		t.Error("a closing block without a certificate was applied")
	}
}

func FuzzCommitteeProof(f *testing.F) {
	l := ledgertest.New(f, 4)
	l.Handover()
	wiretest.Fuzz(f, func(_ *testing.T, p *ledger.CommitteeProof) { p.Verify(l.State.Ledger, l.Genesis.Founders()) }, lastProof(l))
}
