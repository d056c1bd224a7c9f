package ledger_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/committee/committeetest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

const proofVectorsPath = "testdata/committees.json"

// Like the receipts' vectors, these are made again only if UPDATE_VECTORS=1.
type proofVectors struct {
	Genesis *genesis.Genesis `json:"genesis"`
	Ledger  digest.Hash      `json:"ledger"`
	Proofs  []proofVector    `json:"proofs"`
}

// A proofVector is a committee whose own proof a new verifier checks, as it does that of a checkpoint.
type proofVector struct {
	Name      string             `json:"name"`
	Pin       *committee.Summary `json:"pin,omitempty"`
	Refusal   code.Code          `json:"refusal"` // empty if the verifier takes it
	Epoch     uint64             `json:"epoch"`
	Committee hexBytes           `json:"committee"`
}

func TestCommitteeProofVectors(t *testing.T) {
	fresh := makeProofVectors(t)
	for _, vectors := range freshAndStored(t, proofVectorsPath, fresh) {
		for _, c := range vectors.Proofs {
			v := ledger.NewVerifier(vectors.Genesis)
			v.PinTo(c.Pin)
			_, err := v.Resume(c.Committee)
			if code.Of(err) != c.Refusal || (v.Latest().Epoch == c.Epoch) != (err == nil) || (v.Supported() != nil) != (c.Refusal == code.TooOld) {
				t.Errorf("%s: %v; the latest is of epoch %d", c.Name, err, v.Latest().Epoch)
			}
		}
	}
}

// freshAndStored returns the vectors that were just made, and those of the file that TypeScript checks too.
func freshAndStored[T any](t *testing.T, path string, fresh T) []T {
	// UPDATE_VECTORS=1 writes the vectors anew. Set it only after a deliberate change of format, since any other
	// change should fail the test.
	if os.Getenv("UPDATE_VECTORS") == "1" {
		data, _ := json.MarshalIndent(fresh, "", "\t")
		os.WriteFile(path, append(data, '\n'), 0o644)
	}
	var stored T
	data, _ := os.ReadFile(path)
	if err := json.Unmarshal(data, &stored); err != nil {
		t.Fatal(err)
	}
	return []T{fresh, stored}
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
	founding := &ledger.ProvenCommittee{Committee: first, Proof: ledger.FoundingProof(closed[0])}
	by := func(from *committee.Committee, closing *ledger.Block) *ledger.ProvenCommittee {
		return (&ledger.ProvenCommittee{Committee: from, Proof: founding.Proof}).Then(closing)
	}
	genuine, cert := by(second, closed[2]), closed[2].Body.Certificate

	v := proofVectors{Genesis: l.Genesis, Ledger: l.State.Ledger}
	pinned := func(name string, pin *committee.Summary, refusal code.Code, p *ledger.ProvenCommittee) {
		v.Proofs = append(v.Proofs, proofVector{name, pin, refusal, p.Epoch, p.Encode()})
	}
	add := func(name string, refusal code.Code, p *ledger.ProvenCommittee) { pinned(name, nil, refusal, p) }
	tampered := func(name string, change func(*ledger.CommitteeProof)) {
		p := wire.Clone(genuine.Proof)
		change(p)
		add(name, code.BadCommittee, &ledger.ProvenCommittee{Committee: third, Proof: p})
	}
	// The second committee's own keys seal a successor that differs from the true one.
	sealedAs := func(name string, refusal code.Code, change func(*committee.Committee)) {
		next := wire.Clone(third)
		change(next)
		add(name, refusal, by(second, closingBlock(l, second, secondKeys, cert, next)))
	}
	add("epoch 1", "", founding)
	add("epoch 2", "", founding.Then(closed[1]))
	add("epoch 3", "", genuine)
	add("a committee with the proof of another", code.BadCommittee, &ledger.ProvenCommittee{Committee: second, Proof: genuine.Proof})

	// A thief has the voting keys that the second committee should have erased.
	stolen, _ := impostors(third)
	byThief := by(second, closingBlock(l, second, secondKeys, cert, stolen))
	thirdPin, laterPin, foreignPin := third.Summary(), third.Summary(), first.Summary()
	laterPin.Epoch, laterPin.First, foreignPin.ChainKey = 9, 999, third.Vault[0]
	add("a quorum of old voting keys fools a verifier with no pin", "", byThief)
	pinned("but not one pinned to the true successor", &thirdPin, code.BadCommittee, byThief)
	pinned("nor one pinned later", &laterPin, code.StaleCommittee, byThief)
	// A verifier that was fooled so must not be kept from the truth by a height that the thief chose.
	fooled := first.Summary()
	fooled.First, fooled.VotingKeys = 1<<50, digest.Hash{}
	pinned("a committee that is certified after a false pin", &fooled, "", genuine)
	pinned("the pinned committee", &thirdPin, "", genuine)
	pinned("a committee after the pin", new(first.Summary()), "", genuine)
	pinned("a true committee before the pin", &thirdPin, code.StaleCommittee, founding.Then(closed[1]))
	pinned("a founding with another chain key than the pin's", &foreignPin, code.BadCommittee, genuine)
	rival, _ := impostors(second)
	pinned("a step from another committee than the pinned one", new(rival.Summary()), code.BadCommittee, genuine)

	fake, fakeKeys := impostors(second)
	otherKey := group.Poly{group.RandomScalar(rand.Reader)}
	byImpostors := func(cert *committee.Certificate) *ledger.ProvenCommittee {
		return by(fake, closingBlock(l, fake, fakeKeys, cert, third))
	}
	add("impostors with the true certificate", code.BadCommittee, byImpostors(cert))
	add("impostors with the true vouches", code.BadCommittee, byImpostors(&committee.Certificate{Summary: fake.Summary(), Seats: cert.Seats, Vouches: cert.Vouches}))
	add("impostors with shares of their own", code.BadCommittee, byImpostors(committeetest.Certify(l.State.Ledger, fake, otherKey)))
	fake.Draw[0] = new(group.Point).BaseMul(&otherKey[0]).Encode()
	add("impostors with a chain key of their own", code.BadCommittee, byImpostors(committeetest.Certify(l.State.Ledger, fake, otherKey)))
	add("a step sealed by the retired committee", code.BadCommittee, by(second, closingBlock(l, second, firstKeys, cert, third)))
	padded := by(second, closed[2])
	padded.Proof.Handover.Seal = closed[2].Seal
	add("a step with more votes than it needs", code.BadCommittee, padded)
	add("a step a vote short", code.BadCommittee, by(second, closingBlock(l, second, secondKeys[:4], cert, third)))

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

func TestEveryByteOfAProvenCommitteeMatters(t *testing.T) {
	l := ledgertest.Old(t, 4, 2)
	encoded, v := l.Proven(2).Encode(), ledger.NewVerifier(l.Genesis)
	for i := range encoded {
		if _, err := v.Resume(encoded[:i]); !errors.Is(err, code.BadCommittee) {
			t.Fatalf("the first %d bytes: %v", i, err)
		}
		encoded[i] ^= 1
		if _, err := v.Resume(encoded); !errors.Is(err, code.BadCommittee) {
			t.Fatalf("with byte %d of %d changed: %v", i, len(encoded), err)
		}
		encoded[i] ^= 1
	}
	if _, err := v.Resume(encoded); err != nil {
		t.Error(err)
	}
}

// A verifier that has a committee already does not check the founders' seal again, and members pass a proof on in their receipts.
func TestEveryByteMattersToAVerifierThatKnowsTheFounding(t *testing.T) {
	l := ledgertest.Old(t, 4, 2)
	encoded, v := l.Proven(2).Encode(), ledger.NewVerifier(l.Genesis)
	if _, err := v.Advance(l.Proven(1).Encode()); err != nil {
		t.Fatal(err)
	}
	for i := range encoded {
		encoded[i] ^= 1
		if _, err := v.Advance(encoded); err == nil {
			t.Fatalf("it took the committee with byte %d of %d changed", i, len(encoded))
		}
		encoded[i] ^= 1
	}
	if _, err := v.Advance(encoded); err != nil {
		t.Error(err)
	}
}

// The largest usual receipt is of a full batch in a full block, which every dealer has sealed.
func TestAReceiptOfAFullBlockFitsIn24KB(t *testing.T) {
	l := ledgertest.Old(t, 64, 2)
	full := l.Offer(nil, slices.Repeat([]*share.Draft{l.Draft()}, batch.MaxTrades)...)
	b := l.Add(offers(full))
	e := &b.Body.Entries[0]
	e.Counted = batch.Full(batch.MaxTrades)
	b.Body.Entries = slices.Repeat(b.Body.Entries, ledger.MaxListed/batch.MaxTrades)
	b.Summarize()
	size := func() int { return 9 + len(wire.Marshal(l.Proven(2).Voters())) + len(receipt(l, b, 0, 0)) }
	usual := size()
	if usual > 24_000 {
		t.Errorf("it takes %d bytes", usual)
	}
	acks := &b.Body.Entries[0].Certificate.Acks
	for seat := len(*acks); seat < 64; seat++ {
		*acks = append(*acks, batch.Ack{Seat: seat})
	}
	withAll := size()
	for i := range *acks {
		(*acks)[i].Refused = batch.Full(batch.MaxTrades)
	}
	t.Logf("%d bytes with 43 acks, %d with 64, and %d if each has the longest bitmap of refusals", usual, withAll, size())
}

func TestAVerifierKeepsFewCommittees(t *testing.T) {
	const age = 300
	l := ledgertest.Old(t, 4, age)
	held := func(v *ledger.Verifier) (count int) {
		for epoch := range uint64(age) {
			if _, err := v.Committee(epoch + 1); err == nil {
				count++
			}
		}
		return count
	}
	v := ledger.NewVerifier(l.Genesis)
	for epoch := range uint64(age) {
		if err := v.Block(l.Closing(epoch)); err != nil {
			t.Fatal(err)
		}
	}
	if held(v) != 2 || v.Pin() != l.State.Committee.Summary() {
		t.Errorf("after following %d handovers it holds %d committees, and is pinned to epoch %d", age, held(v), v.Pin().Epoch)
	}
	for epoch := range uint64(100) {
		if _, err := v.Learn(l.Proven(epoch + 1).Encode()); err != nil {
			t.Fatal(err)
		}
	}
	if held(v) != 66 || v.Latest().Epoch != age {
		t.Errorf("after 100 old ones it holds %d committees, and the latest is of epoch %d", held(v), v.Latest().Epoch)
	}
}

// A thief has the voting keys of a committee that has left, and seals a block after its end.
func TestAPinEndsTheEpochsBeforeIt(t *testing.T) {
	l := ledgertest.New(t, 4)
	retired, keys := l.State.Committee, cloneKeys(l.Signers())
	saved := l.Add(offers(l.Offer(nil, l.Draft())))
	l.Leap(1000)
	late := ledger.Header{Epoch: retired.Epoch, Height: l.State.Committee.First}
	seal := sealtest.Sign(ledger.SealChain(l.State.Ledger, retired), keys, late.Height, wire.Marshal(&late), nil)
	v := ledger.NewVerifier(l.Genesis)
	v.PinTo(new(l.State.Committee.Summary()))
	if _, err := v.Learn(l.Proven(retired.Epoch).Encode()); err != nil || v.Latest().Epoch != 0 {
		t.Fatalf("%v; the latest is of epoch %d", err, v.Latest().Epoch)
	}
	if _, err := v.Receipt(receipt(l, saved, 0, 0)); err != nil {
		t.Errorf("a receipt from before the pin: %v", err)
	}
	if err := v.Header(&late, &seal); !errors.Is(err, code.BadBlock) {
		t.Errorf("the thief's block: %v", err)
	}
}

// The thief's committee claims to begin at a height that the ledger will never reach. The next anchor frees the verifier.
func TestAVerifierThatOldVotingKeysFooledRecovers(t *testing.T) {
	l := ledgertest.New(t, 4)
	retired, keys := l.Proven(1), cloneKeys(l.Signers())
	l.Handover()
	l.Leap(10)
	stolen, _ := impostors(l.Proven(2).Committee)
	stolen.First = 1 << 50
	forged := retired.Then(closingBlock(l, retired.Committee, keys, l.Closing(1).Body.Certificate, stolen))
	v := ledger.NewVerifier(l.Genesis)
	v.PinTo(new(retired.Summary()))
	if _, err := v.Advance(forged.Encode()); err != nil {
		t.Fatal(err)
	}
	sitting := l.State.Committee
	if _, err := v.Cross(anchorPage(l, sitting.Epoch)); err != nil || v.Pin() != sitting.Summary() {
		t.Fatalf("the true committee: %v", err)
	}
	if _, err := v.Advance(forged.Encode()); !errors.Is(err, code.StaleCommittee) {
		t.Errorf("the thief's, again: %v", err)
	}
	if _, err := v.Learn(l.Proven(2).Encode()); err != nil {
		t.Errorf("the one that the thief had displaced: %v", err)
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
	wiretest.Fuzz(f, func(_ *testing.T, p *ledger.CommitteeProof) { p.Verify(l.State.Ledger, l.Genesis.Founders()) }, l.Proven(2).Proof)
}
