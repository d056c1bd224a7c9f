package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func offers(o ...ledger.Offer) ledger.Proposal { return ledger.Proposal{Offers: o} }
func notes(n ...ledger.Note) ledger.Proposal   { return ledger.Proposal{Notes: n} }

func counted(b *ledger.Block) (lists [][]int) {
	for _, e := range b.Body.Entries {
		lists = append(lists, slices.Collect(e.Counted.Each()))
	}
	return lists
}

func verifier(t testing.TB, l *ledgertest.Ledger) *ledger.Verifier {
	v := l.Verifier()
	for epoch := range l.State.Committee.Epoch {
		if _, err := v.Learn(l.Proven(epoch + 1).Encode()); err != nil {
			t.Fatal(err)
		}
	}
	return v
}

func receipt(l *ledgertest.Ledger, b *ledger.Block, entry, index int) []byte {
	m := l.Manifests[b.Body.Entries[entry].Certificate.Batch]
	return ledger.NewIssuer(l.State.Scope(b.Header.Epoch), b, entry, m).Receipt(index)
}

func TestATradeTakesOnePosition(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, b, c, d := l.Draft(), l.Draft(), l.Draft(), l.Draft()
	expect := func(block *ledger.Block, first uint64, want ...[]int) {
		t.Helper()
		if got := counted(block); block.Header.First != first || !slices.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("from position %d counts %v, want from %d %v", block.Header.First, got, first, want)
		}
	}
	// Twice in a batch, again in the next entry, and c refused by one too many.
	expect(l.Add(offers(l.Offer(batch.Bitmap{0b100}, a, a, c), l.Offer(nil, a, b))), 1, []int{0}, []int{1})
	expect(l.Add(offers(l.Offer(nil, b), l.Offer(nil, c, a))), 3, nil, []int{0})
	l.Handover()
	last := l.Add(offers(l.Offer(nil, a, b, c, d)))
	expect(last, 4, []int{3})
	if entry, index, ok := last.Place(4); !ok || entry != 0 || index != 3 {
		t.Fatalf("position 4 is at entry %d, index %d", entry, index)
	}
}

func TestAnOldEpochsBatchIsLeftOut(t *testing.T) {
	l := ledgertest.New(t, 4)
	old := l.Offer(nil, l.Draft())
	l.Handover()
	if b := l.Add(offers(old)); len(b.Body.Entries) != 0 {
		t.Fatal("ordered a batch that the sitting committee does not hold")
	}
}

func TestEveryByteOfAReceiptMatters(t *testing.T) {
	l := ledgertest.New(t, 4)
	d := l.Draft()
	b := l.Add(offers(l.Offer(nil, l.Draft()), l.Offer(nil, l.Draft(), d, l.Draft())))
	l.Handover()
	v, data := verifier(t, l), receipt(l, b, 1, 1)
	r, err := v.Receipt(data)
	if err != nil || r.ID() != d.ID() || r.Position() != 3 || !bytes.Equal(wire.Marshal(r), data) {
		t.Fatalf("the true receipt: %v", err)
	}
	for i := range data {
		tampered := bytes.Clone(data)
		tampered[i] ^= 1
		if _, err := v.Receipt(tampered); !errors.Is(err, code.BadReceipt) {
			t.Errorf("byte %d of %d changed: %v", i, len(data), err)
		}
	}
	if _, err := ledger.NewVerifier(l.Genesis).Receipt(data); !errors.Is(err, code.BadReceipt) {
		t.Errorf("without the committee's proof: %v", err)
	}
}

func TestAReceiptNeedsBothHalvesOfSaved(t *testing.T) {
	l := ledgertest.New(t, 7)
	v, quorum := verifier(t, l), l.State.Committee.Size().Quorum()
	for name, c := range map[string]struct {
		signers, acks int
		spoiled       batch.Bitmap
		ok            bool
	}{
		"both quorums":    {quorum, quorum, nil, true},
		"a vote short":    {quorum - 1, quorum, nil, false},
		"an ack short":    {quorum, quorum - 1, nil, false},
		"a refused share": {quorum, quorum, batch.Bitmap{1}, false},
	} {
		o := l.Offer(c.spoiled, l.Draft())
		signers := l.Signers()
		clear(signers[c.signers:])
		b, _ := l.Compose(offers(o), signers)
		// The signers lie: they count the trade whatever its acks say.
		b.Body.Entries[0].Counted = batch.Full(1)
		b.Body.Entries[0].Certificate.Acks = o.Certificate.Acks[:c.acks]
		b.Summarize()
		l.Seal(b, signers)
		if _, err := v.Receipt(receipt(l, b, 0, 0)); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADuplicateGetsNoReceiptOfItsOwn(t *testing.T) {
	l := ledgertest.New(t, 4)
	d := l.Draft()
	b := l.Add(offers(l.Offer(nil, d), l.Offer(nil, l.Draft(), d)))
	if _, err := verifier(t, l).Receipt(receipt(l, b, 1, 1)); !errors.Is(err, code.BadReceipt) {
		t.Fatalf("a second position: %v", err)
	}
}

func TestARetiredCommitteeCannotIssueReceipts(t *testing.T) {
	l := ledgertest.New(t, 4)
	retired, state, offer := l.Signers(), l.State, l.Offer(nil, l.Draft())
	l.Handover()
	v, closed := verifier(t, l), l.State.Tip.Height
	l.State = state
	for height, valid := range map[uint64]bool{closed: true, closed + 1: false} {
		b, _ := l.Compose(offers(offer), retired)
		b.Header.Height = height
		l.Seal(b, retired)
		if _, err := v.Receipt(receipt(l, b, 0, 0)); valid && err != nil || !valid && !errors.Is(err, code.BadReceipt) {
			t.Errorf("block %d, of an epoch that closed at %d: %v", height, closed, err)
		}
	}
}

func TestARetiredCommitteeCannotExtendTheOrder(t *testing.T) {
	l := ledgertest.New(t, 4)
	retired, state := l.Signers(), l.State
	l.Handover()
	now, follower := l.State, verifier(t, l)
	good, _ := l.Compose(ledger.Proposal{}, l.Signers())
	if err := now.Check(good); err != nil {
		t.Fatal(err)
	}
	for _, epoch := range []uint64{state.Committee.Epoch, now.Committee.Epoch} {
		forged := *good
		forged.Header.Epoch, l.State = epoch, state
		l.Seal(&forged, retired)
		if err := now.Check(&forged); !errors.Is(err, code.BadBlock) {
			t.Errorf("dated epoch %d: %v", epoch, err)
		}
		if err := follower.Block(&forged); !errors.Is(err, code.BadBlock) {
			t.Errorf("dated epoch %d, to one who keeps no history: %v", epoch, err)
		}
	}
	swapped := *good
	swapped.Body.Notes = []ledger.Note{{Handover: []byte("x")}}
	if err := now.Check(&swapped); !errors.Is(err, code.BadBlock) {
		t.Errorf("another body: %v", err)
	}
}

func TestAProofNamesOneCommittee(t *testing.T) {
	l := ledgertest.New(t, 4)
	p := l.Proven(1)
	p.Committee = wire.Clone(p.Committee)
	p.Seats[0].Signing = sign.NewKey().Public()
	if _, err := ledger.NewVerifier(l.Genesis).Learn(p.Encode()); !errors.Is(err, code.BadCommittee) {
		t.Fatal(err)
	}
}

func TestDecrees(t *testing.T) {
	l := ledgertest.New(t, 4)
	_, key := l.Member.GrantKey()
	grant := l.Decree(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 5, To: 6}})
	alone := *grant.Decree
	alone.Endorsements = []genesis.Endorsement{alone.Endorsements[0], alone.Endorsements[0]}
	widened := *grant.Decree
	widened.Grant.To = 0
	for _, d := range []*ledger.Decree{&alone, &widened} {
		if err := l.State.Try(&ledger.Note{Decree: d}, 0); !errors.Is(err, code.Unauthenticated) {
			t.Errorf("a forged decree: %v", err)
		}
	}
	before := l.State
	l.Add(notes(grant))
	for position, want := range map[uint64]bool{4: false, 5: true, 6: true, 7: false} {
		if l.State.Registry.Granted(key, position) != want || before.Registry.Granted(key, position) {
			t.Errorf("position %d", position)
		}
	}
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: key}})))
	if b := l.Add(notes(grant)); len(b.Body.Notes) > 0 || l.State.Registry.Granted(key, 5) {
		t.Error("a replay brought a revoked grant back")
	}

	// One operator must not come to hold more than f seats by replacement.
	old, other := l.State.Registry.Pools[0][0], l.State.Registry.Pools[1][0]
	replace := func(operator string) error {
		node := committee.Node{Name: "new", Operator: operator, Address: "new:1", Key: sign.NewKey().Public(), OperatorKey: old.OperatorKey}
		note := l.Decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: node})
		return l.State.Try(&note, 0)
	}
	if good, bad := replace(old.Operator), replace(other.Operator); good != nil || !errors.Is(bad, code.BadNote) {
		t.Errorf("replacing a node: %v and %v", good, bad)
	}
}

// Otherwise the node's old resets could be replayed, and its first key would count again.
func TestAnIDIsNeverListedAgain(t *testing.T) {
	l := ledgertest.New(t, 4)
	old := l.State.Registry.Pools[0][0]
	replace := func(old, node committee.Node) ledger.Note {
		return l.Decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: node})
	}
	heir := old
	heir.Key = sign.NewKey().Public()
	if err := l.State.Try(new(replace(old, old)), 0); !errors.Is(err, code.BadNote) {
		t.Errorf("in its own place: %v", err)
	}
	l.Add(ledger.Proposal{Notes: []ledger.Note{replace(old, heir)}})
	if err := l.State.Try(new(replace(heir, old)), 0); l.State.Decrees != 1 || !errors.Is(err, code.BadNote) {
		t.Errorf("after %d decrees, in its heir's place: %v", l.State.Decrees, err)
	}
}

// A restarted node applies only the blocks with notes since its last snapshot.
func TestASnapshotAndTheNotesGiveTheState(t *testing.T) {
	l := ledgertest.New(t, 4)
	snapshot, from := wire.Marshal(l.State), len(l.Blocks)
	l.Add(offers(l.Offer(nil, l.Draft())))
	l.Handover()
	l.Add(offers(l.Offer(nil, l.Draft())))
	l.Add(offers(l.Offer(nil, l.Draft())))

	s := new(ledger.State)
	err := wire.Unmarshal(snapshot, s)
	for i, b := range l.Blocks[from:] {
		if err == nil && (len(b.Body.Notes) > 0 || from+i == len(l.Blocks)-1) {
			s, err = s.Apply(b)
		}
	}
	if err != nil || !bytes.Equal(wire.Marshal(s), wire.Marshal(l.State)) {
		t.Fatalf("the states differ: %v", err)
	}
}

func FuzzBlock(f *testing.F) {
	l := ledgertest.New(f, 4)
	state := l.State
	b := l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}, Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.CallRound})}})
	wiretest.Fuzz(f, func(_ *testing.T, b *ledger.Block) {
		state.Check(b)
		b.Place(b.Header.First)
		for i := range b.Body.Notes {
			state.Try(&b.Body.Notes[i], b.Header.TimeMs)
		}
	}, b, l.Blocks[len(l.Blocks)-2])
}

func FuzzReceipt(f *testing.F) {
	l := ledgertest.New(f, 4)
	b := l.Add(offers(l.Offer(nil, l.Draft(), l.Draft())))
	v := verifier(f, l)
	seed, _ := v.Receipt(receipt(l, b, 0, 1))
	wiretest.Fuzz(f, func(_ *testing.T, r *ledger.Receipt) { v.Receipt(wire.Marshal(r)) }, seed)
}

func FuzzProvenCommittee(f *testing.F) {
	l := ledgertest.Old(f, 4, 2)
	f.Add(l.Proven(2).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := ledger.NewVerifier(l.Genesis).Learn(data); err == nil && c.Hash() != l.Closing(c.Epoch-1).Header.Next {
			t.Fatal("a committee that never sat")
		}
	})
}

func FuzzSnapshot(f *testing.F) { wiretest.Fuzz(f, nil, ledgertest.New(f, 4).State) }

// An author deals two trades from one r, and a quorum accepts both.
func TestTwoTradesWithOneRGetOneReceipt(t *testing.T) {
	l := ledgertest.New(t, 4)
	first := l.Draft()
	second := *first
	second.Body = []byte("another price")
	offer := l.Offer(nil, first, &second)
	if m := offer.Manifest; m.At(0) == m.At(1) || m.At(0).R != m.At(1).R {
		t.Fatal("the attack is not mounted properly")
	}
	same, later := l.Add(offers(offer, l.Offer(nil, &second))), l.Add(offers(l.Offer(nil, &second)))
	v := verifier(t, l)
	for i, proof := range [][]byte{receipt(l, same, 0, 0), receipt(l, same, 0, 1), receipt(l, same, 1, 0), receipt(l, later, 0, 0)} {
		if _, err := v.Receipt(proof); (err == nil) != (i == 0) {
			t.Errorf("receipt %d: %v", i, err)
		}
	}
}
