package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
)

// MaxProvenCommittee bounds an encoded ProvenCommittee. At 64 seats it usually takes 24 KB,
// and 71 KB if every name and address is as long as it may be.
const MaxProvenCommittee = 120 << 10

// maxEarlierCommittees bounds the committees that a Verifier keeps besides the latest two.
const maxEarlierCommittees = 64

// A ProvenCommittee is a committee with its proof: all that a newcomer needs, besides genesis,
// to send it trades and to check its seals. It is never changed once made.
type ProvenCommittee struct {
	*committee.Committee
	Proof *CommitteeProof // nil for the founders, who need none
}

// Encode returns what [Verifier.Learn] takes. The founders have no encoding.
func (p *ProvenCommittee) Encode() []byte {
	return wire.Marshal(&encodedCommittee{*p.Proof, wire.Marshal(p.Committee)})
}

// HasCommitteeForm reports whether data has the form that Encode gives. It checks no proof.
func HasCommitteeForm(data []byte) bool { return wire.Unmarshal(data, new(encodedCommittee)) == nil }

// ClaimedMandate returns the mandate in an encoded ProvenCommittee, unchecked, or the zero one if data is none.
func ClaimedMandate(data []byte) committee.Mandate {
	var e encodedCommittee
	var c committee.Committee
	if wire.Unmarshal(data, &e) != nil || wire.Unmarshal(e.committee, &c) != nil {
		return committee.Mandate{}
	}
	return c.Mandate
}

// Then returns the committee that a closing block names, given the one that sealed the block.
func (p *ProvenCommittee) Then(closing *Block) *ProvenCommittee {
	if p.Proof == nil {
		return &ProvenCommittee{closing.Body.Next, FoundingProof(closing)}
	}
	return &ProvenCommittee{closing.Body.Next, p.Proof.Then(p.Committee, closing)}
}

// NamedBy reports whether h is the header of the closing block in p's proof.
func (p *ProvenCommittee) NamedBy(h *Header) bool {
	return p.Proof != nil && p.Proof.Last().Header.Hash() == h.Hash()
}

// Prove returns the committee of an epoch after the founders', from a history that is
// trusted. It calls closing for the blocks that closed at most three epochs.
func Prove(epoch uint64, closing func(epoch uint64) (*Block, error)) (*ProvenCommittee, error) {
	founding, err := closing(0)
	if err != nil {
		return nil, err
	}
	proof := FoundingProof(founding)
	if epoch == 1 {
		return &ProvenCommittee{founding.Body.Next, proof}, nil
	}
	before, err := closing(epoch - 2)
	if err != nil {
		return nil, err
	}
	last, err := closing(epoch - 1)
	if err != nil {
		return nil, err
	}
	return &ProvenCommittee{last.Body.Next, proof.Then(before.Body.Next, last)}, nil
}

// An encodedCommittee leaves the committee as bytes, since only the proof tells which
// version of the protocol encoded it.
type encodedCommittee struct {
	proof     CommitteeProof
	committee []byte
}

func (e *encodedCommittee) Code(c *wire.Codec) {
	e.proof.Code(c)
	c.Bytes(&e.committee, MaxProvenCommittee)
}

// An UnknownEpochError says that a Verifier must Learn the committee of Epoch first.
type UnknownEpochError struct{ Epoch uint64 }

func (e *UnknownEpochError) Error() string {
	return fmt.Sprintf("%s: no proof of the committee of epoch %d", code.BadReceipt, e.Epoch)
}

func (e *UnknownEpochError) Unwrap() error { return code.BadReceipt }

// knownCommittees is what a Verifier remembers of committees. Nothing in it grows with the ledger.
type knownCommittees struct {
	// pin is the summary of the latest committee that the verifier has verified or was given.
	pin committee.Summary

	latest   *ProvenCommittee   // the pinned one, or the founders while only its summary is known
	previous *ProvenCommittee   // the one before that, or nil
	earlier  []*ProvenCommittee // others, in the order in which they were learned

	previousSat bool // previous was once the pinned one; otherwise it was learned after it had left, as the earlier ones were

	crossed uint64 // the latest epoch to which a page has led

	tooOld error // set once a later committee is proven to be of a version that this build lacks
}

func (k *knownCommittees) find(epoch uint64) *ProvenCommittee {
	if k.latest.Epoch == epoch {
		return k.latest
	}
	if k.previous != nil && k.previous.Epoch == epoch {
		return k.previous
	}
	if i := slices.IndexFunc(k.earlier, func(c *ProvenCommittee) bool { return c.Epoch == epoch }); i >= 0 {
		return k.earlier[i]
	}
	return nil
}

// add keeps a committee that agrees with the pin, and moves the pin if the committee is later.
// Committees that merely cease to sit are dropped, so a client that only submits holds two.
func (k *knownCommittees) add(c *ProvenCommittee) {
	switch {
	case c.Epoch >= k.pin.Epoch:
		k.previous = k.find(c.Epoch - 1)
		k.previousSat = k.previous == k.latest && c.Epoch > k.pin.Epoch
		k.latest, k.pin = c, c.Proof.Last().Next
	case c.Epoch+1 == k.latest.Epoch:
		k.previous = c
	default:
		if len(k.earlier) == maxEarlierCommittees {
			k.earlier = slices.Delete(k.earlier, 0, 1)
		}
		k.earlier = append(k.earlier, c)
	}
}

// agrees checks that a verified summary can be of the same history as those that are known.
// Only stolen keys make one that cannot, and this is where the pin defeats old ones.
//
// A later summary is not held to the pin's height. It rests on the chain key, whereas the pin may
// rest on one committee's seal, and a thief of those keys must not shut out the truth for good.
func (k *knownCommittees) agrees(s *committee.Summary) error {
	if c := k.find(s.Epoch); c != nil && c.Proof != nil && c.Proof.Last().Next != *s {
		return code.BadCommittee.Errorf("another committee of epoch %d is proven already", s.Epoch)
	}
	earlier := s.Epoch < k.pin.Epoch && s.First < k.pin.First && s.Version <= k.pin.Version
	if k.pin.Epoch == 0 || *s == k.pin || (earlier || s.Epoch > k.pin.Epoch) && s.ChainKey == k.pin.ChainKey {
		return nil
	}
	return code.BadCommittee.Errorf("the committee of epoch %d is not of the history of the pinned one, of epoch %d", s.Epoch, k.pin.Epoch)
}

// endOf returns a height that no block of the epoch has reached, if a later committee is known.
func (k *knownCommittees) endOf(epoch uint64) (height uint64, known bool) {
	if epoch >= k.pin.Epoch {
		return 0, false
	}
	if next := k.find(epoch + 1); next != nil {
		return next.First, true
	}
	return k.pin.First, true
}

// Doubting runs a check that rests on v's committees. A committee that was learned after it had left may have been
// forged with old keys, and must not shut out the true one. So if the check finds something false, v forgets
// all such committees and runs it again. The check should fetch what it then lacks from the source of what it checks.
func (v *Verifier) Doubting(check func() error) error {
	err := check()
	_, unknown := errors.AsType[*UnknownEpochError](err)
	refused := errors.Is(err, code.BadReceipt) || errors.Is(err, code.BadBlock) || errors.Is(err, code.BadCommittee)
	_, gap := errors.AsType[*gapError](err)
	if unknown || gap || !refused || !v.forgetPast() {
		return err
	}
	return check()
}

// forgetPast drops the committees that were learned after they had left, and reports whether there were any.
func (v *Verifier) forgetPast() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	k := &v.known
	forgot := len(k.earlier) > 0
	k.earlier = nil
	if k.previous != nil && !k.previousSat {
		k.previous, forgot = nil, true
	}
	return forgot
}

// PinTo tells a new verifier of a committee that the caller trusts as it does genesis. No
// earlier one will be its Latest. Earlier committees, and their receipts, still verify.
func (v *Verifier) PinTo(s *committee.Summary) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s != nil && s.Epoch > v.known.pin.Epoch {
		v.known.pin, v.known.tooOld = *s, s.Supported()
	}
}

// Pin returns the summary of the latest committee that v has verified or was pinned to.
func (v *Verifier) Pin() committee.Summary {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.known.pin
}

// Supported returns code.TooOld once the ledger is proven to run a version of the protocol
// that this build lacks. Blocks and receipts of earlier versions still verify.
func (v *Verifier) Supported() error {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.known.tooOld
}

// Latest returns the newest committee known. That is the founders until v has learned
// the pinned committee or a later one.
func (v *Verifier) Latest() *committee.Committee { return v.LatestProven().Committee }

// LatestProven is Latest with the proof.
func (v *Verifier) LatestProven() *ProvenCommittee {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.known.latest
}

// SawClosing reports whether h closed the epoch to which v was pinned, and so moved the pin. A pin that was
// given holds no header, so the keys of the epoch before can forge the one in the proof of its committee.
func (v *Verifier) SawClosing(h *Header) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	k := &v.known
	// A committee that a page has led to may have left long before, and its keys may have leaked since.
	return k.previousSat && (k.crossed == 0 || k.previous.Epoch > k.crossed) && k.latest.NamedBy(h)
}

// Committee returns an epoch's committee, or an UnknownEpochError. A committee
// that was known may have been forgotten, unless it is one of the latest two.
func (v *Verifier) Committee(epoch uint64) (*ProvenCommittee, error) {
	if epoch == 0 {
		return v.founders, nil
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	if c := v.known.find(epoch); c != nil {
		return c, nil
	}
	return nil, &UnknownEpochError{epoch}
}

// Learn checks an encoded ProvenCommittee of any epoch up to the one after the pin's, and keeps it.
// It fails with code.BadCommittee or code.TooOld. The result shares no memory with data.
func (v *Verifier) Learn(data []byte) (*ProvenCommittee, error) { return v.learn(data, 0, v.byOwnSeal) }

// Advance is Learn for a committee that is said to sit. It fails with code.StaleCommittee,
// and spends no time on the proof, if the committee is older than the pin.
func (v *Verifier) Advance(data []byte) (*ProvenCommittee, error) {
	return v.learn(data, v.Pin().Epoch, v.byOwnSeal)
}

// Resume is Advance for a committee that the caller trusts, such as its own checkpoint. It may be of any later epoch.
func (v *Verifier) Resume(data []byte) (*ProvenCommittee, error) {
	return v.learn(data, v.Pin().Epoch, func(*CommitteeProof, committee.Summary) error { return nil })
}

// Followed reports whether v's committee of an epoch is the pinned one, or was so just before it.
// Any other rests on the chain key alone, so what it has sealed must be confirmed in another way.
func (v *Verifier) Followed(epoch uint64) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return epoch == v.known.pin.Epoch || v.known.previousSat && epoch == v.known.previous.Epoch
}

// learn keeps a committee that is no older than earliest, if reaches finds a way to it from the pin.
func (v *Verifier) learn(data []byte, earliest uint64, reaches way) (*ProvenCommittee, error) {
	for {
		c, err := v.learnAt(v.Pin(), data, earliest, reaches)
		if err != errPinMoved {
			return c, err
		}
	}
}

// A way checks that something besides the chain key leads from the pin to the committee of a proof.
type way func(proof *CommitteeProof, pin committee.Summary) error

// errPinMoved says that a way must be checked again. One that begins at an earlier pin
// may have been forged with voting keys that the present pin has put out of use.
var errPinMoved = errors.New("the pin has moved")

func (v *Verifier) learnAt(pin committee.Summary, data []byte, earliest uint64, reaches way) (*ProvenCommittee, error) {
	var e encodedCommittee
	if err := wire.Unmarshal(data, &e); err != nil {
		return nil, code.BadCommittee.Errorf("not in the form of a committee with its proof: %v", err)
	}
	proof := new(e.proof) // a copy, which does not keep data alive
	summary := &proof.Last().Next
	if summary.Epoch < earliest {
		return nil, code.StaleCommittee.Errorf("the committee of epoch %d is said to sit, but that of epoch %d is known", summary.Epoch, earliest)
	}
	// Many nodes answer one question at once, and only the first answer needs checking.
	if c, err := v.Committee(summary.Epoch); err == nil && c.Proof != nil && c.Proof.Last().Next == *summary {
		return c, nil
	}
	verdict := reaches(proof, pin)
	if verdict == nil {
		verdict = v.verifyProof(proof)
	}
	if errors.Is(verdict, code.TooOld) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.known.tooOld = verdict
	}
	if verdict != nil {
		return nil, verdict
	}
	c := &ProvenCommittee{new(committee.Committee), proof}
	if wire.Unmarshal(e.committee, c.Committee) != nil || c.Summary() != *summary || c.Size() != v.founders.Size() {
		return nil, code.BadCommittee.Errorf("the committee is not the one that the proof of epoch %d names", summary.Epoch)
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.known.agrees(summary); err != nil { // again, since another call may have learned more
		return nil, err
	}
	if moved := v.known.pin; moved != pin && summary.Epoch > moved.Epoch {
		return nil, errPinMoved
	}
	if known := v.known.find(c.Epoch); known != nil {
		return known, nil
	}
	v.known.add(c)
	return c, nil
}

// verifyProof is p.Verify, and also holds what p proves against the committees that v knows.
func (v *Verifier) verifyProof(p *CommitteeProof) error {
	key := digest.Of(digest.CheckedProof, p)
	verdict := v.proofs.get(key[:], func() error {
		if p.sameFounding(v.LatestProven().Proof) { // whose seal was checked when that committee was learned
			return p.verifyAfterFounding(v.ledger, v.founders.Committee)
		}
		return p.Verify(v.ledger, v.founders.Committee)
	})
	if verdict != nil && !errors.Is(verdict, code.TooOld) {
		return verdict
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, s := range p.summaries() {
		if err := v.known.agrees(s); err != nil {
			return err
		}
	}
	return verdict
}
