package ledger_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

type hexBytes = share.Piece

// The vectors are one ledger, two handovers old. Its keys were random, so the
// file is only checked, not made again, unless UPDATE_VECTORS=1.
type vectors struct {
	Genesis    *genesis.Genesis `json:"genesis"`
	Ledger     digest.Hash      `json:"ledger"`
	Committees []hexBytes       `json:"committees"` // of epochs 1 and 2, with their proofs
	Registry   hexBytes         `json:"registry"`   // the record without pools when epoch 1 closed
	WriteOff   hexBytes         `json:"write_off"`  // a proof of the registry after position 1 is written off
	Receipts   []receiptVector  `json:"receipts"`
	File       json.RawMessage  `json:"file"`   // the first receipt with its committee, in JSON
	Binary     hexBytes         `json:"binary"` // and in binary
}

type receiptVector struct {
	Name     string   `json:"name"`
	Failure  string   `json:"failure"` // the step of the spec's check that fails, if any
	ID       share.ID `json:"id"`
	Position uint64   `json:"position"`
	Receipt  hexBytes `json:"receipt"`
}

func TestReceiptVectors(t *testing.T) {
	checkReceiptVectors(t, "testdata/receipts.json") // of the first form, as an earlier build wrote them
	const keyed = "testdata/keyed-receipts.json"
	// UPDATE_VECTORS=1 writes the vectors anew. Set it only after a deliberate change of format, since any other
	// change should fail the test.
	if os.Getenv("UPDATE_VECTORS") == "1" {
		data, _ := json.MarshalIndent(makeVectors(t), "", "\t")
		os.WriteFile(keyed, append(data, '\n'), 0o644)
	}
	checkReceiptVectors(t, keyed)
}

func checkReceiptVectors(t *testing.T, path string) {
	var want vectors
	data, _ := os.ReadFile(path)
	if err := json.Unmarshal(data, &want); err != nil || want.Genesis.ID() != want.Ledger {
		t.Fatalf("genesis does not give the ledger's ID: %v", err)
	}
	v := ledger.NewVerifier(want.Genesis)
	for _, encoded := range want.Committees {
		if _, err := v.Advance(encoded); err != nil {
			t.Fatalf("a committee is refused: %v", err)
		}
	}
	var record ledger.RegistryRecord
	if err := wire.Unmarshal(want.Registry, &record); err != nil || record.Verify(&v.LatestProven().Proof.Last().Header) != nil {
		t.Errorf("the registry is refused: %v", err)
	}
	var proof ledger.RegistryProof
	if err := wire.Unmarshal(want.WriteOff, &proof); err != nil || proof.Record.WrittenOff.String() != "1" {
		t.Fatalf("the write-off is of %v (%v)", proof.Record.WrittenOff, err)
	}
	if _, err := v.Registry(&proof, new(ledger.Header)); err != nil {
		t.Errorf("the write-off is refused: %v", err)
	}
	for _, data := range [][]byte{want.File, want.Binary} {
		if r, err := client.VerifyReceipt(want.Genesis, data); err != nil || r.ID != want.Receipts[0].ID {
			t.Errorf("the receipt with its committee is refused: %v", err)
		}
	}
	messages := map[string]string{
		"entry": "not in block", "commitment": "not in the batch", "holders": "hold valid shares", "counted": "no position",
		"seal": "block ", "batch": "not the one certified", "acks": " ack", "roster": "for roster",
	}
	for _, c := range want.Receipts {
		r, err := v.Receipt(c.Receipt)
		if c.Failure == "" && (err != nil || r.ID() != c.ID || r.Position() != c.Position) ||
			c.Failure != "" && (code.Of(err) != code.BadReceipt || !strings.Contains(fmt.Sprint(err), messages[c.Failure])) {
			t.Errorf("%s: %v", c.Name, err)
		}
	}
}

func makeVectors(t *testing.T) vectors {
	l := ledgertest.New(t, 7)
	retired := l.Signers()
	for i, key := range retired {
		retired[i] = new(*key)
	}
	l.ChangeRoster()
	l.Add(offers(l.Offer(nil, l.Draft())))
	l.Handover()
	v := vectors{Genesis: l.Genesis, Ledger: l.State.Ledger, Registry: wire.Marshal(l.State.RegistryRecord().WithoutPools())}
	v.Committees = []hexBytes{l.Proven(1).Encode(), l.Proven(2).Encode()}

	// The trade is the last of three in the second entry, and the first of those does not count.
	d := l.Draft()
	proposal := offers(l.Offer(nil, l.Draft()), l.Offer(batch.Bitmap{1}, l.Draft(), l.Draft(), d))
	// lie is what the signers do before they seal, and tamper what anyone can do afterwards.
	add := func(name, failure string, signers []*sign.PrivateKey, lie func(*ledger.Entry), tamper func(*ledger.Receipt)) {
		b, _ := l.Compose(proposal, signers)
		if e := &b.Body.Entries[1]; lie != nil {
			e.Certificate.Acks = slices.Clone(e.Certificate.Acks)
			lie(e)
			b.Summarize()
			l.Seal(b, signers)
		}
		var r ledger.Receipt
		if err := wire.Unmarshal(receipt(l, b, 1, 2), &r); err != nil {
			t.Fatal(err)
		}
		if tamper != nil {
			tamper(&r)
		}
		v.Receipts = append(v.Receipts, receiptVector{name, failure, r.ID(), r.Position(), wire.Marshal(&r)})
	}
	all, first := l.Signers(), func(n int) []*sign.PrivateKey { return append(l.Signers()[:n], make([]*sign.PrivateKey, 7-n)...) }
	add("valid", "", first(5), nil, nil)
	add("another position", "entry", all, nil, func(r *ledger.Receipt) { r.First++ })
	add("another trade", "commitment", all, nil, func(r *ledger.Receipt) { r.Commitment.Birth++ })
	add("another batch", "batch", all, nil, func(r *ledger.Receipt) { r.Batch.Nonce[0]++ })
	add("another time", "seal", all, nil, func(r *ledger.Receipt) { r.Header.TimeMs++ })
	add("a vote short", "seal", first(4), nil, nil)
	add("sealed by the retired committee", "seal", retired, nil, nil)
	add("not counted", "counted", all, func(e *ledger.Entry) { e.Counted = batch.Bitmap{0b10} }, nil)
	add("an ack short", "acks", all, func(e *ledger.Entry) { e.Certificate.Acks = e.Certificate.Acks[1:] }, nil)
	add("an ack twice", "acks", all, func(e *ledger.Entry) { e.Certificate.Acks[1] = e.Certificate.Acks[0] }, nil)
	add("a forged ack", "acks", all, func(e *ledger.Entry) { e.Certificate.Acks[4].Refused = nil }, nil)
	add("a refused share", "holders", all, func(e *ledger.Entry) {
		e.Certificate.Acks[0] = batch.NewAck(l.State.Scope(2), e.Certificate.Batch, 0, batch.Bitmap{0b100}, all[0])
	}, nil)

	add("another serial", "commitment", all, nil, func(r *ledger.Receipt) { r.Commitment.Serial[0]++ })
	short := func(tamper func(*ledger.Receipt)) func(*ledger.Receipt) {
		return func(r *ledger.Receipt) {
			r.Inclusion = r.Shortest()
			tamper(r)
		}
	}
	shorten := short(func(*ledger.Receipt) {})
	add("short", "", first(5), nil, shorten)
	add("short, at another position", "entry", all, nil, short(func(r *ledger.Receipt) { r.First++ }))
	add("short, of another batch", "entry", all, nil, short(func(r *ledger.Receipt) { r.Batch.ManifestRoot[0]++ }))
	add("short, with another certificate", "entry", all, nil, short(func(r *ledger.Receipt) { r.Omitted.Certificate[0]++ }))
	add("short, of another trade", "commitment", all, nil, short(func(r *ledger.Receipt) { r.Commitment.Birth++ }))
	add("short, with too few votes", "seal", first(4), nil, shorten)
	add("short, and not counted", "counted", all, func(e *ledger.Entry) { e.Counted = batch.Bitmap{0b10} }, shorten)
	stale := l.Splitter().Under(0)
	proposal.Offers[1] = l.OfferSplits(nil, stale.Split(l.Draft()), stale.Split(l.Draft()), stale.Split(d))
	add("counted under another roster", "roster", all, func(e *ledger.Entry) { e.Counted = batch.Bitmap{0b100} }, nil)
	add("short, and counted under another roster", "roster", all, func(e *ledger.Entry) { e.Counted = batch.Bitmap{0b100} }, shorten)

	withLength := func(b []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...) }
	v.Binary = slices.Concat([]byte{2}, withLength(wire.Marshal(l.Proven(2).Voters())), withLength(v.Receipts[0].Receipt))
	whole, err := client.VerifyReceipt(l.Genesis, v.Binary)
	if err != nil {
		t.Fatal(err)
	}
	v.File, _ = whole.MarshalJSON()

	_, key := l.Member.GrantKey()
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1, To: math.MaxUint64}})}})
	b := l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{span(1, 1)}})}})
	v.WriteOff = wire.Marshal(&ledger.RegistryProof{Header: b.Header, Seal: b.Seal, Record: *l.State.RegistryRecord().WithoutPools()})
	return v
}
