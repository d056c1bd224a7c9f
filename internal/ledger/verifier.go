package ledger

import (
	"bytes"
	"fmt"
	"sync"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/wire"
)

// An UnknownEpochError says that a Verifier must Extend up to Epoch first.
type UnknownEpochError struct{ Epoch uint64 }

func (e *UnknownEpochError) Error() string {
	return fmt.Sprintf("%s: no proof of the committee of epoch %d", code.BadReceipt, e.Epoch)
}

func (e *UnknownEpochError) Unwrap() error { return code.BadReceipt }

// A Verifier knows the committees from genesis on, and checks blocks and
// receipts against them. It checks the signatures that many receipts share only
// once. It is safe for concurrent use.
type Verifier struct {
	ledger digest.Hash

	mu          sync.RWMutex
	committees  []*committee.Committee // by epoch
	successions []*Succession          // by the epoch that they close

	seals      memo[error]
	placements memo[checkedPlacement]
}

type checkedPlacement struct {
	placement *Placement
	accepted  batch.Bitmap
	err       error
}

// NewVerifier returns a verifier that knows only the founders.
func NewVerifier(g *genesis.Genesis) *Verifier {
	return &Verifier{ledger: g.ID(), committees: []*committee.Committee{g.Founders()}}
}

// Ledger returns the ID of genesis.
func (v *Verifier) Ledger() digest.Hash { return v.ledger }

// Latest returns the newest committee known.
func (v *Verifier) Latest() *committee.Committee {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.committees[len(v.committees)-1]
}

// Supported returns code.TooOld once the ledger is proven to run a version of the protocol
// that this build lacks. Blocks and receipts of earlier versions still verify.
func (v *Verifier) Supported() error { return v.Latest().Supported() }

// Committee returns an epoch's committee, or an UnknownEpochError, or code.TooOld.
func (v *Verifier) Committee(epoch uint64) (*committee.Committee, error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if err := v.committees[min(epoch, uint64(len(v.committees)-1))].Supported(); err != nil {
		return nil, err
	}
	if epoch >= uint64(len(v.committees)) {
		return nil, &UnknownEpochError{epoch}
	}
	return v.committees[epoch], nil
}

// Scope returns what the shares and batches of an epoch are bound to.
func (v *Verifier) Scope(epoch uint64) share.Scope {
	return share.Scope{Ledger: v.ledger, Epoch: epoch, Size: v.Latest().Size()}
}

// Successions returns the proofs that close epoch from and those after it.
func (v *Verifier) Successions(from uint64) []*Succession {
	v.mu.RLock()
	defer v.mu.RUnlock()
	n := uint64(len(v.successions))
	return v.successions[min(from, n):n:n]
}

// Extend learns the next committee. A succession that is known changes nothing.
func (v *Verifier) Extend(s *Succession) error {
	c, err := v.Committee(s.Header.Epoch)
	if err != nil {
		return err
	}
	if err := s.Verify(v.ledger, c); err != nil {
		return err
	}
	v.Restore(wire.Clone(s))
	return nil
}

// Restore is Extend without the checks, for a checkpoint verified earlier. It keeps s itself.
func (v *Verifier) Restore(s *Succession) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s.Header.Epoch == uint64(len(v.successions)) {
		v.successions = append(v.successions, s)
		v.committees = append(v.committees, &s.Next)
	}
}

// Block checks that b was sealed, and learns the committee that it may name.
func (v *Verifier) Block(b *Block) error {
	if err := v.Header(&b.Header, &b.Seal); err != nil {
		return err
	}
	if err := b.checkBody(); err != nil {
		return err
	}
	if s := b.Succession(); s != nil {
		v.Restore(wire.Clone(s))
	}
	return nil
}

// Header checks that the committee of its epoch sealed h.
func (v *Verifier) Header(h *Header, s *seal.Seal) error {
	c, err := v.Committee(h.Epoch)
	if err != nil {
		return err
	}
	if v.outlives(h) {
		return code.BadBlock.Errorf("epoch %d closed before block %d", c.Epoch, h.Height)
	}
	return v.seal(c, h, s)
}

// outlives reports whether h lies past the known end of its epoch. Retired keys
// should be gone, but a verifier need not count on that.
func (v *Verifier) outlives(h *Header) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return h.Epoch < uint64(len(v.successions)) && h.Height >= v.successions[h.Epoch].Next.First
}

func (v *Verifier) seal(c *committee.Committee, h *Header, s *seal.Seal) error {
	key := digest.Sum(digest.CheckedSeal, wire.Append(wire.Marshal(h), s))
	return v.seals.get(key[:], func() error { return h.Verify(v.ledger, c, s) })
}

// Receipt decodes and checks a receipt. The caller must still see that it is
// for the trade that it asked about. The Placement is shared and read-only.
func (v *Verifier) Receipt(data []byte) (*Receipt, error) {
	var e encodedReceipt
	var h leadingHeader
	if wire.Unmarshal(data, &e) != nil || !h.read(e.placement) {
		return nil, code.BadReceipt.Errorf("not in the form of a receipt")
	}
	c, err := v.Committee(h.Epoch)
	if err != nil {
		return nil, err
	}
	if v.outlives(&h.Header) {
		return nil, code.BadReceipt.Errorf("epoch %d closed before block %d", h.Epoch, h.Height)
	}
	scope := v.Scope(c.Epoch)
	checked := v.placements.get(e.placement, func() checkedPlacement {
		p := new(Placement)
		if err := wire.Unmarshal(bytes.Clone(e.placement), p); err != nil {
			return checkedPlacement{err: code.BadReceipt.Errorf("%v", err)}
		}
		accepted, err := p.verify(scope, c, func() error { return v.seal(c, &p.Header, &p.Seal) })
		return checkedPlacement{p, accepted, err}
	})
	if checked.err != nil {
		return nil, checked.err
	}
	e.Placement = checked.placement
	if err := e.verify(scope, checked.accepted); err != nil {
		return nil, err
	}
	receipt := e.Receipt
	return &receipt, nil
}

// A leadingHeader is the header at the start of an encoded placement.
type leadingHeader struct{ Header }

var headerBytes = len(wire.Marshal(&Header{}))

func (h *leadingHeader) read(placement []byte) bool {
	return len(placement) >= headerBytes && wire.Unmarshal(placement[:headerBytes], &h.Header) == nil
}
