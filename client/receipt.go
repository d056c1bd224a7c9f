package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/wire"
)

// A Receipt proves that a trade is saved: a quorum of dealers signed the block
// that gives it its position, and a quorum hold valid shares of it. It says
// nothing of the trade's contents or parties.
type Receipt struct {
	ID       ID
	Position uint64
	Epoch    uint64
	Height   uint64
	Time     time.Time // of its block

	proof    []byte
	verified *ledger.Receipt
	verifier *ledger.Verifier
}

func newReceipt(v *ledger.Verifier, proof []byte) (*Receipt, error) {
	r, err := v.Receipt(proof)
	if err != nil {
		return nil, err
	}
	return &Receipt{
		ID: r.ID(), Position: r.Position(), Epoch: r.Header.Epoch, Height: r.Header.Height, Time: blockTime(&r.Header),
		proof: proof, verified: r, verifier: v,
	}, nil
}

func blockTime(h *ledger.Header) time.Time { return time.UnixMilli(int64(h.TimeMs)).UTC() }

// receiptFrom verifies what a gateway gave as the receipt of a trade.
func (l *Ledger) receiptFrom(ctx context.Context, g *gateway, as *api.Credential, id ID, proof []byte) (r *Receipt, err error) {
	err = l.knowing(ctx, g, as, func() error {
		r, err = newReceipt(l.verifier, proof)
		return err
	})
	if err == nil && r.ID != id {
		return nil, code.BadReceipt.Errorf("the receipt is for another trade")
	}
	if err == nil {
		l.noteSealed(r.Height)
	}
	return r, err
}

// noteSealed records that a block of this height exists.
func (l *Ledger) noteSealed(height uint64) {
	for known := l.highest.Load(); known < height; known = l.highest.Load() {
		l.highest.CompareAndSwap(known, height)
	}
}

// Proof returns the receipt in the ledger's own encoding, without the committees.
// The caller must not change it.
func (r *Receipt) Proof() []byte { return r.proof }

// receiptFile is a Receipt as JSON. All but its last two fields are for people,
// and must agree with the proof.
type receiptFile struct {
	Version     int         `json:"version"`
	Ledger      digest.Hash `json:"ledger"`
	ID          ID          `json:"id"`
	Position    uint64      `json:"position"`
	Epoch       uint64      `json:"epoch"`
	Height      uint64      `json:"height"`
	Time        string      `json:"time"`
	Proof       []byte      `json:"proof"`
	Successions [][]byte    `json:"successions"` // the last names the committee of Epoch
}

func (r *Receipt) file(successions [][]byte) *receiptFile {
	return &receiptFile{
		Version: 1, Ledger: r.verifier.Ledger(), ID: r.ID, Position: r.Position, Epoch: r.Epoch, Height: r.Height,
		Time: r.Time.Format(time.RFC3339Nano), Proof: r.proof, Successions: append([][]byte{}, successions...),
	}
}

// MarshalJSON includes every succession of committees since genesis, so that
// VerifyReceipt needs nothing else. That grows with the ledger's age: see JSONSince.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.JSONSince(0) }

// JSONSince returns a shorter JSON, for a verifier that knows the committee of
// the given epoch: see Ledger.VerifyReceipt.
func (r *Receipt) JSONSince(epoch uint64) ([]byte, error) {
	if r.verified == nil {
		return nil, errUnverified
	}
	var successions [][]byte
	end := r.verified.Header.Epoch
	for _, s := range r.verifier.Successions(0)[min(epoch, end):end] {
		successions = append(successions, wire.Marshal(s))
	}
	return json.Marshal(r.file(successions))
}

var errUnverified = code.BadReceipt.Errorf("the receipt is unverified; get it from VerifyReceipt")

// VerifyReceipt checks a receipt in JSON against genesis alone, with no network.
func VerifyReceipt(g *Genesis, data []byte) (*Receipt, error) {
	return verifyReceipt(ledger.NewVerifier(g), data)
}

// VerifyReceipt checks a receipt in JSON with no network. It starts from the
// committees that l knows, and is the faster way to check many.
func (l *Ledger) VerifyReceipt(data []byte) (*Receipt, error) {
	defer l.checkpoint()
	return verifyReceipt(l.verifier, data)
}

func verifyReceipt(v *ledger.Verifier, data []byte) (*Receipt, error) {
	var f receiptFile
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, code.BadReceipt.Errorf("not in the form of a receipt: %v", err)
	}
	if f.Ledger != v.Ledger() {
		return nil, code.BadReceipt.Errorf("the receipt is not of the ledger that this genesis founded")
	}
	if uint64(len(f.Successions)) > f.Epoch {
		return nil, code.BadReceipt.Errorf("more successions than epochs")
	}
	for i, encoded := range f.Successions {
		epoch := f.Epoch - uint64(len(f.Successions)-i)
		if err := learn(v, epoch, encoded); code.Of(err) == code.TooOld {
			return nil, err
		} else if err != nil {
			return nil, code.BadReceipt.Errorf("the succession to epoch %d: %v", epoch, err)
		}
	}
	r, err := newReceipt(v, f.Proof)
	if err != nil {
		return nil, err
	}
	proven, err := json.Marshal(r.file(f.Successions))
	if err != nil {
		return nil, err
	}

	// Comparing the documents leaves nothing that a person could be shown and the
	// proof not cover: no extra field, and no second spelling of a name or value.
	said, want := fieldsOf(data), fieldsOf(proven)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(said))) {
		if value, ok := want[name]; !ok || !reflect.DeepEqual(said[name], value) {
			return nil, code.BadReceipt.Errorf("the field %q does not agree with the proof", name)
		}
	}
	return r, nil
}

// learn verifies the succession that closes an epoch, unless v has these very bytes.
func learn(v *ledger.Verifier, epoch uint64, encoded []byte) error {
	if known := v.Successions(epoch); len(known) > 0 && bytes.Equal(wire.Marshal(known[0]), encoded) {
		return nil
	}
	if _, err := v.Committee(epoch); err != nil {
		return err
	}
	s := new(ledger.Succession)
	if err := wire.Unmarshal(encoded, s); err != nil {
		return err
	}
	if s.Header.Epoch != epoch {
		return fmt.Errorf("it closes epoch %d", s.Header.Epoch)
	}
	return v.Extend(s)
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
