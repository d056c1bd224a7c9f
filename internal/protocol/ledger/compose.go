package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/turn"
)

// An Offer is a certificate and its batch's manifest, both already checked.
type Offer struct {
	Certificate *batch.Certificate
	Manifest    *batch.Manifest

	// Counted may name trades of the batch that an earlier block counted. It spares their
	// look-ups and never changes the block, so nodes need not agree on how many they know of.
	Counted batch.Bitmap
	// IDs may hold those of the manifest's trades, which spares hashing them.
	IDs []share.ID
}

// lookUp is index.Saved for the IDs of the offer's trades, but does not ask about those in Counted.
func (o *Offer) lookUp(index Index, ids []share.ID, saved []bool) error {
	if len(o.Counted) == 0 {
		return index.Saved(ids, saved)
	}
	var unknown []share.ID
	for i, id := range ids {
		if !o.Counted.Has(i) {
			unknown = append(unknown, id)
		}
	}
	answers := make([]bool, len(unknown))
	if err := index.Saved(unknown, answers); err != nil {
		return err
	}
	for i := range ids {
		saved[i] = true
		if !o.Counted.Has(i) {
			saved[i], answers = answers[0], answers[1:]
		}
	}
	return nil
}

// A Proposal is all that a proposer gets to choose.
type Proposal struct {
	TimeMs uint64
	Turn   turn.Turn // not a choice: the ordering engine gives it, and checks it
	Offers []Offer
	Notes  []Note

	// Exact says that the notes are those of another's block, which is bad if one is left out.
	// The rest are then not looked at, since each may be costly to refuse.
	Exact bool

	// KeepsFirstVersion is that of a sealed block which an audit composes again. Proposers and
	// voters leave it unset, so that nobody can hold back a rise that the authority has allowed.
	KeepsFirstVersion bool
}

// An Index knows which trades have a position, up to the tip.
type Index interface {
	Saved(ids []share.ID, saved []bool) error
}

// Compose returns the unsealed block that follows from a proposal, and the
// state after it. It leaves out whatever is invalid or does not fit.
//
// Proposing and voting are this one function: a voter composes the block again
// from the proposer's choices, and accepts only the same header.
func (s *State) Compose(p Proposal, index Index) (*Block, *State, error) {
	rules, err := s.nextRules()
	if err != nil {
		return nil, nil, err
	}
	d := s.draft(s.Tip.Height+1, p.TimeMs)
	d.previous, d.keepsFirstVersion = s.Tip.Hash(), p.KeepsFirstVersion
	b := &Block{Header: Header{
		Epoch: s.Committee.Epoch, Height: d.height, TimeMs: d.timeMs, Previous: d.previous, Turn: p.Turn, First: s.Tip.End(),
	}}
	room := rules.noteBytes
	for i := range p.Notes {
		size := len(wire.Marshal(&p.Notes[i]))
		if size > room || len(b.Body.Notes) == rules.notes || b.Body.Next != nil || d.apply(&p.Notes[i]) != nil {
			if p.Exact {
				break
			}
			continue
		}
		room -= size
		b.Body.Notes = append(b.Body.Notes, p.Notes[i])
		b.Body.Next = d.Handover.Closing()
	}
	b.Body.Certificate = d.Handover.Certificate()
	b.Header.Registry, b.Header.Roster = d.recordDigest, d.roster
	// The notes come first, because a decree among them sets the roster for this block's own trades.
	b.Body.Entries, err = s.entries(rules, &b.Header, p.Offers, index)
	if err != nil {
		return nil, nil, err
	}
	b.summarize(s.Committee.Form())
	return b, d.finish(b), nil
}

// entries gives a position to each trade that a quorum holds, unless an earlier
// block, entry or index gave it one. An entry with none still goes in: that is
// how its gateway learns that they were all saved before. But one that accepts
// nothing beyond its batch's earlier entries in this block is left out.
//
// A batch for another roster is listed too, with nothing counted, since only that ends its charge to its gateway's quota.
func (s *State) entries(rules *blockRules, h *Header, offers []Offer, index Index) ([]Entry, error) {
	total := 0
	for _, o := range offers {
		total += o.Manifest.Len()
	}
	var (
		entries []Entry
		placed  = newIDSet(min(total, MaxListed))
		saved   [batch.MaxTrades]bool
		room    = rules.entryBytes
		listed  int
		earlier = make(map[batch.ID]batch.Bitmap) // what this block's entries of each batch accept
	)
	for _, o := range offers {
		count, size := o.Manifest.Len(), o.Certificate.Size()
		fits := size <= room && len(entries) < rules.entries && listed+count <= rules.listed
		ofEpoch := o.Certificate.Epoch == h.Epoch && o.Manifest.Epoch == h.Epoch && o.Manifest.Form == s.Committee.Form()
		if !fits || !ofEpoch || o.Certificate.Count != count {
			continue
		}
		accepted := o.Certificate.Accepted(s.Committee.Size())
		covered, repeated := earlier[o.Certificate.Batch]
		had := covered.Len()
		covered.SetAll(accepted)
		if repeated && covered.Len() == had {
			continue
		}
		earlier[o.Certificate.Batch] = covered
		room, listed = room-size, listed+count
		if !h.Counts(&o.Manifest.Header) {
			entries = append(entries, Entry{Certificate: *o.Certificate})
			continue
		}
		ids := o.IDs
		if ids == nil {
			ids = o.Manifest.IDs()
		}
		if err := o.lookUp(index, ids, saved[:count]); err != nil {
			return nil, code.Internal.Errorf("looking for duplicates: %v", err)
		}
		e := Entry{Certificate: *o.Certificate}
		placed.begin(ids)
		for i := range ids {
			if !accepted.Has(i) || saved[i] {
				continue
			}
			if placed.add(i) {
				e.Counted.Set(i)
			}
		}
		entries = append(entries, e)
	}
	return entries, nil
}
