package ledger

import (
	"math"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// An Anchor is the authority's word on the ledger's committees up to one of them. A verifier
// may jump to it, where it would otherwise have to check the seal of every handover.
type Anchor struct {
	Committee committee.Summary
	TimeMs    uint64      // of the block that named the committee
	Lineage   digest.Hash // the Digest of the Lineage that ends with the committee
}

func (a *Anchor) Code(c *wire.Codec) {
	a.Committee.Code(c)
	c.U64(&a.TimeMs)
	a.Lineage.Code(c)
}

// AnchoredEpoch returns the epoch of the committee that d anchors, or 0 if d is nil or another act.
func (d *Decree) AnchoredEpoch() uint64 {
	if d == nil || d.Act != SetAnchor {
		return 0
	}
	return d.Anchor.Committee.Epoch
}

// CheckAnchor checks that d is an anchor which the authority has signed. The decree's
// expiry bounds only when it may be ordered: as a statement about the past, it never lapses.
func (v *Verifier) CheckAnchor(d *Decree) error {
	if d.AnchoredEpoch() == 0 {
		return code.BadCommittee.Errorf("the decree is not an anchor")
	}
	if legacy, retired := v.Retirement(d.Succession); retired && legacy.Anchor != digest.Of(digest.Anchor, &d.Anchor) {
		return code.BadCommittee.Errorf("the anchor of epoch %d is by keys that the authority has retired, and is not their last", d.AnchoredEpoch())
	}
	if err := d.Succession.Verify(v.ledger, v.founding, d.Digest(v.ledger), d.Endorsements); err != nil {
		return code.BadCommittee.Errorf("the anchor of epoch %d: %v", d.AnchoredEpoch(), err)
	}
	return nil
}

// setAnchor makes a decree the ledger's newest anchor. A State knows no past committee,
// so it is the dealers and the audit that hold the anchor against the history, by MatchAnchor.
func (d *draft) setAnchor(decree *Decree) error {
	if epoch, last := decree.AnchoredEpoch(), d.Anchor.AnchoredEpoch(); epoch <= last || epoch > d.Committee.Epoch {
		return code.BadNote.Errorf("decree %d anchors epoch %d, but the ledger is anchored at epoch %d and has reached epoch %d", decree.Number, epoch, last, d.Committee.Epoch)
	}
	d.Anchor = wire.Clone(decree)
	return nil
}

// MatchAnchor checks an anchor against a history that is trusted, whose newest anchor is last or nil.
// It calls closing for each epoch between the two. A mismatch has the code BadNote.
func MatchAnchor(a *Anchor, last *Decree, closing func(epoch uint64) (*Header, error)) error {
	var lineage digest.Hash
	if last != nil {
		lineage = last.Anchor.Lineage
	}
	naming := new(Header)
	for epoch := last.AnchoredEpoch(); epoch < a.Committee.Epoch; epoch++ {
		h, err := closing(epoch)
		if err != nil {
			return err
		}
		naming, lineage = h, Lineage{h.Next}.extend(lineage)
	}
	if a.Lineage != lineage || a.Committee.Hash() != naming.Next || a.TimeMs != naming.TimeMs {
		return code.BadNote.Errorf("the anchor of epoch %d is not of this ledger's history", a.Committee.Epoch)
	}
	return nil
}

// A Lineage is the hashes of consecutive committees. A whole one begins with epoch 1.
type Lineage []digest.Hash

// Digest returns what an Anchor holds of a whole lineage.
func (l Lineage) Digest() digest.Hash { return l.extend(digest.Hash{}) }

// extend returns the digest of the lineage that has the digest before, with l added to it.
func (l Lineage) extend(before digest.Hash) digest.Hash {
	for _, h := range l {
		before = digest.Sum(digest.Lineage, before[:], h[:])
	}
	return before
}

func (l *Lineage) Code(c *wire.Codec) { wire.List(c, (*[]digest.Hash)(l), math.MaxInt32) }

// An AnchorFile lists a ledger's committees, so that receipts can be held against them with no network.
// The authority's decree covers the list up to its anchor. Whoever wrote the file checked the rest by seals.
type AnchorFile struct {
	Ledger     digest.Hash
	Decree     *Decree            // nil if the ledger had no anchor
	Succession genesis.Succession // the latest that the writer knew
	Lineage    Lineage
}

func (f *AnchorFile) Code(c *wire.Codec) {
	c.Version(1)
	f.Ledger.Code(c)
	wire.Optional(c, &f.Decree)
	f.Succession.CodeAsExtension(c)
	f.Lineage.Code(c)
}

// Encode returns the content of the file, which ends in a checksum.
func (f *AnchorFile) Encode() []byte {
	data := wire.Marshal(f)
	sum := digest.Sum(digest.AnchorFile, data)
	return append(data, sum[:]...)
}

// ParseAnchorFile reverses Encode, and checks all that genesis can show.
func ParseAnchorFile(g *genesis.Genesis, data []byte) (*AnchorFile, error) {
	f, v := new(AnchorFile), NewVerifier(g)
	var sum digest.Hash
	err := wire.Unmarshal(data, wire.Func(func(c *wire.Codec) {
		f.Code(c)
		sum.Code(c)
	}))
	v.Heed(f.Succession)
	anchored := f.Decree.AnchoredEpoch()
	switch {
	case err != nil || sum != digest.Of(digest.AnchorFile, f):
		return nil, code.BadConfig.Errorf("anchor: the file is damaged, or of another kind; write it again with `sealed anchor`")
	case f.Ledger != v.ledger:
		return nil, code.BadConfig.Errorf("anchor: the file is not of the ledger that this genesis founded; check both files")
	case f.Decree == nil:
	case v.CheckAnchor(f.Decree) != nil || anchored > uint64(len(f.Lineage)) || f.Lineage[:anchored].Digest() != f.Decree.Anchor.Lineage:
		return nil, code.BadConfig.Errorf("anchor: the authority did not sign the file's committees; find out who wrote it, and write it again with `sealed anchor`")
	}
	return f, nil
}

// Lists checks that the committee with this summary is the ledger's own. It fails with
// code.BadCommittee if it is not, and with code.Unconfirmed if the file ends before its epoch.
func (f *AnchorFile) Lists(s *committee.Summary) error {
	switch {
	case s.Epoch > uint64(len(f.Lineage)):
		return code.Unconfirmed.Errorf("the anchor ends at epoch %d, so the committee of epoch %d is later or forged; "+
			"write the anchor again with `sealed anchor`", len(f.Lineage), s.Epoch)
	case s.Epoch == 0 || f.Lineage[s.Epoch-1] != s.Hash():
		return code.BadCommittee.Errorf("the committee of epoch %d is not the one that the anchor lists", s.Epoch)
	}
	return nil
}
