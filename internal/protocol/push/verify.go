package push

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Verifier checks the proofs that one stream brings for one epoch. It keeps the last block and
// batch, so it checks a seal once for all the trades of a block. It is not safe for concurrent use.
type Verifier struct {
	scope     share.Scope
	checkSeal func(*ledger.SealedHeader) error

	block, batch []byte // as they came
	header       *ledger.Header
	inclusion    *ledger.Inclusion
}

// NewVerifier takes the function that holds a seal against the committee of the scope's epoch.
func NewVerifier(scope share.Scope, checkSeal func(*ledger.SealedHeader) error) *Verifier {
	return &Verifier{scope: scope, checkSeal: checkSeal}
}

// A Placed is a trade whose place in the order is proven. Its contents are not, until [Open] has set Trade.
type Placed struct {
	Header     *ledger.Header // shared and read-only
	Position   uint64
	Commitment share.Commitment
	Trade      *share.Trade

	advice     share.Advice
	ciphertext []byte
}

// Place checks all of a proof that takes no key. It fails with code.BadInbox. The result shares memory with the proof.
func (v *Verifier) Place(p *Proof) (*Placed, error) {
	if err := v.takeBlock(p.Block); err != nil {
		return nil, code.BadInbox.Errorf("the office's proof of a block is false (%v)", err)
	}
	if err := v.takeBatch(p.Batch); err != nil {
		return nil, code.BadInbox.Errorf("the office's proof of a batch is false (%v)", err)
	}
	n := v.inclusion
	own := tradePart{commitment: share.Commitment{Form: n.Batch.Form, Roster: n.Batch.Roster}}
	if err := wire.Unmarshal(p.Trade, &own); err != nil {
		return nil, code.BadInbox.Errorf("the office's proof of a trade is not well formed (%v)", err)
	}
	if !n.Batch.Lists(v.scope, own.index, &own.commitment, own.path) || !n.Entry.Counted.Has(own.index) {
		return nil, code.BadInbox.Errorf("the office shows a trade that block %d does not order", v.header.Height)
	}
	position := n.First + uint64(n.Entry.Counted.Rank(own.index))
	return &Placed{Header: v.header, Position: position, Commitment: own.commitment, advice: own.advice, ciphertext: own.ciphertext}, nil
}

func (v *Verifier) takeBlock(data []byte) error {
	if v.header != nil && (len(data) == 0 || bytes.Equal(data, v.block)) {
		return nil
	}
	v.header, v.inclusion = nil, nil
	sealed := new(ledger.SealedHeader)
	if err := wire.Unmarshal(data, sealed); err != nil {
		return err
	}
	if sealed.Header.Epoch != v.scope.Epoch {
		return code.BadBlock.Errorf("it is of epoch %d, and the office has sent the committee of epoch %d", sealed.Header.Epoch, v.scope.Epoch)
	}
	if err := v.checkSeal(sealed); err != nil {
		return err
	}
	v.block, v.header = data, new(sealed.Header)
	return nil
}

func (v *Verifier) takeBatch(data []byte) error {
	if v.inclusion != nil && (len(data) == 0 || bytes.Equal(data, v.batch)) {
		return nil
	}
	v.inclusion = nil
	inclusion := new(ledger.Inclusion)
	if err := wire.Unmarshal(data, inclusion); err != nil {
		return err
	}
	if err := inclusion.Verify(v.scope.Ledger, v.header); err != nil {
		return err
	}
	v.batch, v.inclusion = data, inclusion
	return nil
}

// Open sets the Trade of each that lacks one and has a tag of one of the keys, and leaves the others alone. The opener must have the
// keys of the scope's committee. It returns how many lie before the first that should open and does not, with code.BadInbox.
func Open(scope share.Scope, opener *share.Opener, keys []*share.Keys, trades []*Placed) (sound int, _ error) {
	var attempts []share.Attempt
	var opening []*Placed // by attempt
	untagged := slices.DeleteFunc(slices.Clone(trades), func(t *Placed) bool { return t.Trade != nil })
	for _, k := range keys {
		var left []*Placed
		for i, a := range takeAdvice(k, untagged) {
			t := untagged[i]
			if a.Commitment == nil {
				left = append(left, t)
				continue
			}
			a.Ciphertext = t.ciphertext
			attempts, opening = append(attempts, a), append(opening, t)
		}
		untagged = left
	}
	if len(attempts) > 0 {
		opener.OpenEach(scope, attempts)
	}
	sound = len(trades)
	for i, t := range opening {
		t.Trade = attempts[i].Trade
		if t.Trade == nil {
			sound = min(sound, slices.Index(trades, t))
		}
	}
	if sound < len(trades) {
		return sound, code.BadInbox.Errorf("what the office has sent does not open the trade at position %d", trades[sound].Position)
	}
	return sound, nil
}

func takeAdvice(keys *share.Keys, trades []*Placed) []share.Attempt {
	if len(trades) == 0 {
		return nil
	}
	commitments, advice := make([]share.Commitment, len(trades)), make([]share.Advice, len(trades))
	for i, t := range trades {
		commitments[i], advice[i] = t.Commitment, t.advice
	}
	return keys.TakeAdvice(commitments, advice)
}
