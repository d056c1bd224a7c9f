package ledger

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
)

// Anchor tells v that the committee of an epoch has sat lately. If that is the pinned one, v takes a later
// committee from then on only by the seal of the one before, so old shares of the chain key cannot
// lead it astray. Each epoch that passes then costs one request, which is why an old pin is not anchored.
//
// A client calls it for every receipt, so it must not take the lock for writing: that would
// stop all of a busy process's other calls each time.
func (v *Verifier) Anchor(epoch uint64) {
	if !v.anchored.Load() && epoch > 0 && epoch == v.Pin().Epoch {
		v.anchored.Store(true)
	}
}

// AnchorUntil has v behave as if anchored until its pin reaches an epoch. Only seals
// can take it there, so a thief of the chain key cannot end this by naming a later one.
func (v *Verifier) AnchorUntil(epoch uint64) { v.anchoredUntil.Store(epoch) }

// Anchored reports whether v moves only by the seal of the pinned committee.
func (v *Verifier) Anchored() bool { return v.anchoredAt(v.Pin().Epoch) }

func (v *Verifier) anchoredAt(pinned uint64) bool {
	return v.anchored.Load() || pinned < v.anchoredUntil.Load()
}

// A gapError says that an anchored Verifier must first learn the committee of this epoch.
type gapError struct{ epoch uint64 }

func (e *gapError) Error() string {
	return fmt.Sprintf("%s: the committee of epoch %d must be proven first", code.BadCommittee, e.epoch)
}

func (e *gapError) Unwrap() error { return code.BadCommittee }

// reaches refuses a proof that would move an anchored pin on the word of the chain key alone.
// A step to the next epoch does not, because agrees holds its outgoing committee to the pin.
func (v *Verifier) reaches(p *CommitteeProof, pinned uint64) error {
	if v.anchoredAt(pinned) && (len(p.KeyChanges) > 0 || p.Last().Next.Epoch > pinned+1) {
		return &gapError{pinned + 1}
	}
	return nil
}

// A Fetch returns the encoded ProvenCommittee of an epoch, from a source that need not be trusted.
type Fetch func(epoch uint64) ([]byte, error)

// LearnFrom is Learn, but if v is anchored it first fetches and learns each committee
// between the pin and this one. What it has learned outlasts a failure.
func (v *Verifier) LearnFrom(fetch Fetch, data []byte) (*ProvenCommittee, error) {
	return v.bridge(fetch, v.Learn, data)
}

// AdvanceFrom is to Advance what LearnFrom is to Learn.
func (v *Verifier) AdvanceFrom(fetch Fetch, data []byte) (*ProvenCommittee, error) {
	return v.bridge(fetch, v.Advance, data)
}

func (v *Verifier) bridge(fetch Fetch, learn func([]byte) (*ProvenCommittee, error), data []byte) (*ProvenCommittee, error) {
	for {
		var c *ProvenCommittee
		err := v.Doubting(func() (err error) {
			c, err = learn(data)
			return err
		})
		gap, ok := errors.AsType[*gapError](err)
		if !ok {
			return c, err
		}
		step, err := fetch(gap.epoch)
		if err != nil {
			return nil, err
		}
		if _, err := v.Learn(step); err != nil {
			return nil, err
		}
		if v.Pin().Epoch < gap.epoch {
			return nil, gap
		}
	}
}
