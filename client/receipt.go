package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Receipt proves that a trade is saved: a quorum of dealers signed the block
// that gives it its position, and a quorum signed that they hold valid shares of it.
// It says nothing of the trade's contents or parties.
//
// The receipt of a trade that the call has just saved is short: it has the signatures of the block, whose signers
// have checked those for the shares. A full one has both. Lookup always gives that, and so does [Member.WithFullReceipts].
type Receipt struct {
	ID       ID
	Position uint64
	Epoch    uint64
	Height   uint64
	Time     time.Time // of its block

	// Unanchored says that only the chain key vouches for the receipt's committee, so a thief of that key's
	// old shares could have forged it. Only VerifyReceipt sets it. [Anchor.VerifyReceipt] rules that out.
	Unanchored bool
	// Repeated says that the trade was saved before the call that gave this receipt. Only the calls that take a key set it.
	Repeated bool

	ledger   digest.Hash
	proof    []byte
	verified *ledger.Receipt
	voters   interface{ Voters() *ledger.VotersProof } // shared by the receipts of an epoch

	confirmed bool          // a later committee has said that its block is on the ledger
	sent      func() *Trade // gives the trade with no body, if Save returned the receipt; a function, so that printing shows no party
}

// carriedVoters is the proof of a committee that came with a receipt.
type carriedVoters struct{ proof *ledger.VotersProof }

func (c carriedVoters) Voters() *ledger.VotersProof { return c.proof }

func newReceipt(v *ledger.Verifier, proof []byte, r *ledger.Receipt) *Receipt {
	return &Receipt{
		ID: r.ID(), Position: r.Position(), Epoch: r.Header.Epoch, Height: r.Header.Height, Time: blockTime(&r.Header),
		ledger: v.Ledger(), proof: proof, verified: r,
	}
}

func blockTime(h *ledger.Header) time.Time { return time.UnixMilli(int64(h.TimeMs)).UTC() }

// receiptFrom verifies what a gateway gave as the receipt of a trade.
func (l *Ledger) receiptFrom(ctx context.Context, g *gateway, as *api.Credential, id ID, proof []byte) (r *Receipt, err error) {
	err = l.knowing(ctx, g, as, func() error {
		verified, err := l.verifier.Receipt(proof)
		if err != nil {
			return err
		}
		r = newReceipt(l.verifier, proof, verified)
		r.voters, err = l.verifier.Committee(r.Epoch)
		return err
	})
	if err != nil {
		return nil, err
	}
	if r.ID != id || r.Epoch == 0 { // the founders save no trades
		return nil, code.BadReceipt.Errorf("the receipt is for another trade")
	}
	l.noteSealed(r.Height)
	l.lastBlock.noteReceipt(r)
	return r, nil
}

// noteSealed records that a block of this height exists.
func (l *Ledger) noteSealed(height uint64) {
	for known := l.highest.Load(); known < height; known = l.highest.Load() {
		l.highest.CompareAndSwap(known, height)
	}
}

// IsShort reports whether the receipt leaves out the signatures with which dealers acknowledged their shares.
func (r *Receipt) IsShort() bool { return r.verified != nil && r.verified.IsShort() }

// WithFullReceipts returns a copy of the member whose new trades get full receipts, which name the dealers that hold valid shares.
//
// That is off because a full receipt has over twice the bytes of a short one, and takes twice as long to check. Use it to
// keep or count each dealer's own signature for its share. See journal/short-receipts.md.
func (m *Member) WithFullReceipts() *Member {
	copied := *m
	copied.inFull = true
	return &copied
}

// fullReceiptFrom is receiptFrom for an answer that must not be short.
func (l *Ledger) fullReceiptFrom(ctx context.Context, g *gateway, as *api.Credential, id ID, proof []byte) (*Receipt, error) {
	r, err := l.receiptFrom(ctx, g, as, id, proof)
	if err == nil && r.IsShort() {
		return nil, code.BadReceipt.Errorf("the gateway has sent a short receipt in place of a full one")
	}
	return r, err
}

// inFullAt returns the full form of a receipt, which it takes to read the trade. It asks a gateway only if the receipt is short.
func (m *Member) inFullAt(ctx context.Context, g *gateway, r *Receipt) (*ledger.Receipt, error) {
	if !r.IsShort() {
		return r.verified, nil
	}
	full, err := m.lookupAt(ctx, g, r.ID)
	if err != nil {
		return nil, err
	}
	if full == nil || full.verified.Header != r.verified.Header || full.Position != r.Position {
		return nil, code.Unavailable.Errorf("the gateway does not show trade %v in block %d, where its receipt puts it", r.ID, r.Height)
	}
	return full.verified, nil
}

// Proof returns the receipt in the ledger's own encoding, without the proof of its committee.
// The caller must not change it.
func (r *Receipt) Proof() []byte { return r.proof }

// receiptFile is a Receipt as JSON. All but its last two fields are for people,
// and must agree with the proof.
type receiptFile struct {
	Version   int         `json:"version"`
	Ledger    digest.Hash `json:"ledger"`
	ID        ID          `json:"id"`
	Position  uint64      `json:"position"`
	Epoch     uint64      `json:"epoch"`
	Height    uint64      `json:"height"`
	Time      string      `json:"time"`
	Proof     []byte      `json:"proof"`
	Committee []byte      `json:"committee"` // a ledger.VotersProof
}

// receiptFileVersion is the format of a receipt in JSON, and the first byte of one in binary.
const receiptFileVersion = 2

// MarshalJSON includes the proof of the receipt's committee, so that VerifyReceipt needs
// nothing but genesis. At 64 dealers it takes at most about 30 KB, whatever the ledger's age.
func (r Receipt) MarshalJSON() ([]byte, error) {
	if r.verified == nil {
		return nil, errUnverified
	}
	return json.Marshal(&receiptFile{
		Version: receiptFileVersion, Ledger: r.ledger, ID: r.ID, Position: r.Position, Epoch: r.Epoch, Height: r.Height,
		Time: r.Time.Format(time.RFC3339Nano), Proof: r.proof, Committee: wire.Marshal(r.voters.Voters()),
	})
}

// MarshalBinary is MarshalJSON in three quarters of the bytes. VerifyReceipt takes either.
func (r Receipt) MarshalBinary() ([]byte, error) {
	if r.verified == nil {
		return nil, errUnverified
	}
	return wire.Marshal(&binaryReceipt{wire.Marshal(r.voters.Voters()), r.proof}), nil
}

// A binaryReceipt is the two fields of a receiptFile that prove the rest.
type binaryReceipt struct{ committee, proof []byte }

func (b *binaryReceipt) Code(c *wire.Codec) {
	c.Version(receiptFileVersion)
	c.Bytes(&b.committee, ledger.MaxProvenCommittee)
	c.Bytes(&b.proof, 2*ledger.MaxReceiptBytes)
}

var errUnverified = code.BadReceipt.Errorf("the receipt is unverified; get it from VerifyReceipt")

// VerifyReceipt checks a receipt, in JSON or binary, against genesis alone and with no network.
// It fails with ErrBadReceipt, or with ErrTooOld if the receipt is of a later version of the protocol.
// The result is Unanchored.
func VerifyReceipt(g *Genesis, data []byte) (*Receipt, error) {
	return verifyReceipt(ledger.NewVerifier(g), data)
}

// VerifyReceipt is the function of that name, but also refuses a receipt that contradicts
// the committees which l knows. It is the faster way to check many. A later Read of
// that trade can then show its seal to dealers that missed it.
func (l *Ledger) VerifyReceipt(data []byte) (*Receipt, error) {
	r, err := verifyReceipt(l.verifier, data)
	if err == nil {
		l.lastBlock.noteReceipt(r)
	}
	return r, err
}

func verifyReceipt(v *ledger.Verifier, data []byte) (*Receipt, error) {
	if len(data) == 0 || data[0] != receiptFileVersion {
		return verifyJSON(v, data)
	}
	var b binaryReceipt
	if err := wire.Unmarshal(bytes.Clone(data), &b); err != nil {
		return nil, code.BadReceipt.Errorf("not in the form of a receipt: %v", err)
	}
	return b.verify(v)
}

func (b *binaryReceipt) verify(v *ledger.Verifier) (*Receipt, error) {
	voters := new(ledger.VotersProof)
	if err := wire.Unmarshal(b.committee, voters); err != nil {
		return nil, code.BadReceipt.Errorf("the proof of its committee: %v", err)
	}
	followed := v.Followed(voters.Proof.Last().Next.Epoch)
	var verified *ledger.Receipt
	err := v.Doubting(func() (err error) {
		verified, err = v.ReceiptWith(voters, b.proof)
		return err
	})
	if errors.Is(err, code.BadCommittee) {
		return nil, code.BadReceipt.Errorf("%v", err)
	} else if err != nil {
		return nil, err
	}
	r := newReceipt(v, b.proof, verified)
	r.voters, r.Unanchored = carriedVoters{voters}, !followed || !v.Followed(r.Epoch) // the pin may move during the check
	return r, nil
}

func verifyJSON(v *ledger.Verifier, data []byte) (*Receipt, error) {
	data = text.Decode(data)
	var f receiptFile
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, code.BadReceipt.Errorf("not in the form of a receipt: %v", err)
	}
	if f.Ledger != v.Ledger() {
		return nil, code.BadReceipt.Errorf("the receipt is not of the ledger that this genesis founded")
	}
	r, err := (&binaryReceipt{f.Committee, f.Proof}).verify(v)
	if err != nil {
		return nil, err
	}
	proven, err := r.MarshalJSON()
	if err != nil {
		return nil, err
	}

	// Comparing the documents leaves nothing that a person could be shown and the
	// proof not cover: no extra field, and no second spelling of a name or value.
	said, want := fieldsOf(data), fieldsOf(proven)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(said))) {
		if value, ok := want[name]; !ok || !reflect.DeepEqual(said[name], value) {
			return nil, code.BadReceipt.Errorf("the field %q does not agree with the proof; it must be spelt as it was issued, so get the original", name)
		}
	}
	return r, nil
}

// fieldsOf takes a valid JSON object. It keeps every value of a repeated name,
// since parsers and people disagree on which one counts.
func fieldsOf(data []byte) map[string][]any {
	fields := make(map[string][]any)
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	for d.Token(); d.More(); {
		token, _ := d.Token()
		name, _ := token.(string)
		var value any
		if d.Decode(&value) != nil {
			break
		}
		fields[name] = append(fields[name], value)
	}
	return fields
}
