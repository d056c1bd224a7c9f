package handover

import (
	"cmp"
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Apply folds one note into the state, or leaves the state alone and says why not.
//
// Honest nodes cause three of its errors: code.Replayed, for a note that is of no more
// use; code.Unavailable, for one that may be of use in a few blocks; and, rarely,
// code.Throttled, for a rekey beyond a node's allowance. Any other is the fault of whoever made the note.
func (s *State) Apply(note []byte, env Env) error {
	n, err := s.screen(note)
	if err != nil {
		return err
	}
	if _, tick := n.Body.(*Tick); tick {
		err = s.applyTick(env)
	} else if _, urge := n.Body.(*Urge); urge {
		err = s.applyUrge(env)
	} else if rekey, ok := n.Body.(*Rekey); ok {
		err = s.applyRekey(rekey, env)
	} else if !n.signed(s.rules.Ledger) {
		err = code.Unauthenticated.Errorf("%s for seat %d has a bad signature", n.Kind(), n.Seat)
	} else if err = s.applySigned(n); err != nil {
		err = code.BadNote.Errorf("%s from %s in seat %d: %v", n.Kind(), s.author(n).Name, n.Seat, err)
	}
	if err == nil {
		s.settle(env)
	}
	return err
}

// Screen is Apply without its cryptography and its effect: a cheap way to learn
// that a waiting note is stale or early. It does not show that a note is genuine.
// It is for new blocks, so it also refuses what CheckRetired and CheckUrge do.
func (s *State) Screen(note []byte) error {
	if err := cmp.Or(s.CheckRetired(note), s.CheckUrge(note)); err != nil {
		return err
	}
	_, err := s.screen(note)
	return err
}

func (s *State) screen(note []byte) (*Note, error) {
	n := new(Note)
	if err := wire.Unmarshal(note, n); err != nil {
		return nil, code.Malformed.Errorf("handover note: %v", err)
	}
	if rekey, ok := n.Body.(*Rekey); ok {
		return n, s.screenRekey(rekey)
	}
	when := s.timing(n)
	if when == timely && !unsigned(n.Body.kind()) {
		if err := s.checkSender(n); err != nil {
			return nil, err
		}
		when = s.need(n)
	}
	switch when {
	case late:
		return nil, code.Replayed.Errorf("%s of epoch %d, attempt %d is not needed", n.Kind(), n.Epoch, n.Attempt)
	case early:
		return nil, code.Unavailable.Errorf("%s of epoch %d, attempt %d is early", n.Kind(), n.Epoch, n.Attempt)
	}
	return n, nil
}

type timing int

const (
	late timing = iota - 1
	timely
	early
)

// timing compares the epoch, attempt and phase that a note is for with the state's.
func (s *State) timing(n *Note) timing {
	if n.Epoch > s.sitting.Epoch+1 || n.Attempt > s.number+1 {
		return late // too far ahead to be worth keeping
	}
	phase := cmp.Or(kinds[n.Body.kind()].phase, s.phase) // ticks suit any
	if n.Body.kind() == kindAsk && s.takesAsks() {
		phase = s.phase
	}
	return timing(cmp.Or(cmp.Compare(n.Epoch, s.sitting.Epoch), cmp.Compare(n.Attempt, s.number), cmp.Compare(phase.rank(), s.phase.rank())))
}

// takesAsks reports whether a dealer may ask for a renewal now. Version 1 also took a request while Dealing.
func (s *State) takesAsks() bool {
	return s.phase == Idle || s.phase == Dealing && !s.founding() && !s.dealsEverySeat()
}

// need says whether a note of the current phase would add anything. It is what
// bounds the notes that a liar can get onto the ledger.
func (s *State) need(n *Note) timing {
	var done, premature bool
	switch body := n.Body.(type) {
	case *Partial:
		done = s.partials.Has(n.Seat)
	case *Enough:
		done = s.enough.Has(n.Seat) || s.enough.Len() == s.size().Threshold()
		premature = s.offered.Len() < s.size().Quorum()
	case *Unreachable:
		done = s.unreachable.Has(n.Seat) || !s.renewal || s.founding() || s.dealsEverySeat()
		premature = s.offered.Len() < s.size().Quorum()
	case *Resharing:
		done = !s.wantsDeal(n.Seat)
	case *Complaint:
		done, premature = s.struck.Has(body.Dealer), dealOf(s.deals, body.Dealer) == nil
	case *Accept:
		chosen := s.chosen()
		premature = body.Dealers&^dealersOf(s.deals) != 0
		done = !premature && (chosen&^s.accepted[n.Seat] == 0 || chosen&^body.Dealers != 0)
	case *Ask:
		done = s.asked.Has(n.Seat)
	}
	switch {
	case done:
		return late
	case premature:
		return early
	}
	return timely
}

// checkSender checks that a timely note names the one key that may sign it.
func (s *State) checkSender(n *Note) error {
	switch kind := n.Body.kind(); {
	case n.Seat >= int(s.size()):
	case kind == kindAsk && n.Sender != s.NodeKey(s.author(n).Key):
		// It may have crossed a rekey, in which case the node signs it again.
		return code.Replayed.Errorf("ask for seat %d is not under that node's current key", n.Seat)
	case kind == kindAsk:
		return nil
	case kinds[kind].incoming:
		if s.offered.Has(n.Seat) && n.Sender == s.offers[n.Seat].Signing {
			return nil
		}
	case n.Sender == s.sitting.Seats[n.Seat].Signing:
		return nil
	}
	return code.Unauthenticated.Errorf("%s for seat %d is not under that seat's key", n.Kind(), n.Seat)
}

// author returns the node that may send a timely note.
func (s *State) author(n *Note) *committee.Node {
	if kinds[n.Body.kind()].incoming {
		return &s.winners[n.Seat]
	}
	return &s.sitting.Seats[n.Seat].Node
}

func (s *State) applyTick(env Env) error {
	if !s.tickDue(env) {
		return code.Replayed.Errorf("no tick is due")
	}
	if s.phase != Idle {
		s.waitedMs += min(env.TimeMs-s.tickMs, tickWorthMs)
		s.tickMs = env.TimeMs
	}
	return nil
}

func (s *State) applySigned(n *Note) error {
	switch body := n.Body.(type) {
	case *Partial:
		if _, err := s.drawing().Verify(s.draw.At(n.Seat), &body.Partial); err != nil {
			return errors.New("its partial fails its proof")
		}
		s.partials.Add(n.Seat)
		s.values[n.Seat] = body.Value
	case *Enough:
		s.enough.Add(n.Seat)
	case *Unreachable:
		s.unreachable.Add(n.Seat)
	case *Resharing:
		return s.applyResharing(n, body)
	case *Complaint:
		if err := dealOf(s.deals, body.Dealer).convicts(n.Seat, s.offers[n.Seat].Resharing, body); err != nil {
			return err
		}
		s.struck.Add(body.Dealer)
	case *Accept:
		s.accepted[n.Seat] |= body.Dealers
	case *Ask:
		s.asked.Add(n.Seat)
	}
	return nil
}

func (s *State) applyResharing(n *Note, r *Resharing) error {
	d, err := s.Scope().Deal(n.Seat, r, s.size(), s.sitting.Version)
	if err != nil {
		return err
	}
	if err := s.checkShares(d); err != nil {
		return err
	}
	if r.Recipients != recipients(s.resharingKeys()) {
		return errors.New("it is sealed to other keys than the winners offered")
	}
	d.sender, d.signature = n.Sender, n.Signature
	s.deals = append(slices.Clip(s.deals), d)
	return nil
}

// checkShares checks that a deal re-shares its dealer's own shares, and vouches for the
// sitting committee. The founders have no shares: they deal random secrets.
func (s *State) checkShares(d *Deal) error {
	if s.founding() {
		if d.Vouch != (vault.Proof{}) {
			return errors.New("it vouches before there is a chain key")
		}
		return nil
	}
	vaultShare, drawShare := s.vault.At(d.Dealer), s.draw.At(d.Dealer)
	if !d.vault[0].Equal(&vaultShare) || !d.draw[0].Equal(&drawShare) {
		return errors.New("it re-shares something other than its shares")
	}
	if _, ok := s.summary.CheckVouch(s.rules.Ledger, d.Dealer, new(d.vouch())); !ok {
		return errors.New("it does not vouch for the sitting committee")
	}
	return nil
}
