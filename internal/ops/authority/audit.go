package authority

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// ListBoxes gives p the empty boxes that its decree must fill on a ledger with this registry.
func (p *Proposal) ListBoxes(r *genesis.Registry) {
	d := ledger.Decree{Act: p.Act.decrees(), Grant: p.Grant, AuditKey: p.AuditKey}
	p.Boxes = d.BoxesDue(r)
}

// checkBoxes reports whether p has boxes only where its act calls for them. A holder's signature
// fills them, so one for any other key would give an audit key to whoever wrote the proposal.
func (p *Proposal) checkBoxes() error {
	foreign := func(b genesis.Box) bool {
		switch p.Act {
		case IssueGrant:
			return b.Grantee != p.Grant.Key
		case SetAuditKey:
			return b.AuditKey != p.AuditKey
		}
		return true
	}
	most := genesis.MaxGrants
	if p.Act == IssueGrant {
		most = committee.MaxAuditKeys
	}
	if len(p.Boxes) > most || slices.ContainsFunc(p.Boxes, foreign) {
		return errors.New("boxes: this act does not call for all of them; find out who wrote the proposal, and propose again")
	}
	return nil
}

// AuditKeys returns the audit keys whose secrets a holder needs in order to sign.
func (plan *Plan) AuditKeys() (keys []group.Encoded) {
	p := plan.proposal
	if p.Act == SetAuditKey {
		return []group.Encoded{p.AuditKey}
	}
	for _, b := range p.Boxes {
		keys = append(keys, b.AuditKey)
	}
	return keys
}

// An AuditKeyring is what a holder has of the ledger's audit keys.
type AuditKeyring struct {
	Secrets []*share.AuditSecret
	Lost    []group.Encoded // that nobody has any more
	// Grantees are the grant keys that the holder knows to be in force. A new audit key goes to no other.
	Grantees []group.Encoded
}

// fillBoxes seals audit keys to the grants that the plan names. Every holder does it afresh before it
// signs, so a threshold of them vouch for what nodes cannot check. The boxes of a key that is lost stay empty.
func (plan *Plan) fillBoxes(ring AuditKeyring) error {
	p, secrets, lost := plan.proposal, ring.Secrets, ring.Lost
	for _, key := range plan.AuditKeys() {
		held := slices.ContainsFunc(secrets, func(s *share.AuditSecret) bool { return s.Public() == key })
		typed := genesis.AuditKey.Format(key)
		switch {
		case held && slices.Contains(lost, key):
			return code.BadConfig.Errorf("--lost-audit-key: you hold %s, so it is not lost; give the other holders a copy", typed)
		case !held && p.Act == SetAuditKey:
			return code.BadConfig.Errorf("audit key: you have not named the file of %s; get the new key's file from the holder who made it, keep it beside your key, "+
				"and name it with --audit-key. Name no earlier key, which may have been stolen", typed)
		case !held && !slices.Contains(lost, key):
			return code.BadConfig.Errorf("audit key: a grant must carry %s, which you do not hold; put its file beside your key. Another holder has it, "+
				"and any grant's holder can run `sealed member export-audit-keys`. Only if nobody has it, name it with --lost-audit-key", typed)
		}
	}
	// Anyone may write a proposal, and one signature gives the secret away. The ledger's own check of the boxes comes too late.
	for _, b := range p.Boxes {
		if p.Act == SetAuditKey && !slices.Contains(ring.Grantees, b.Grantee) {
			return code.BadConfig.Errorf("--grant: signing would give the audit key to grant key %s, which you have not named; name each grant in force, "+
				"as your own `sealed status` lists them. If this is not one, do not sign, and find out who wrote the proposal", genesis.GrantKey.Format(b.Grantee))
		}
	}
	filled := genesis.FillBoxes(p.Boxes, secrets...)
	if len(p.DecreeEndorsements) > 0 && !slices.Equal(filled, p.Boxes) {
		return code.BadConfig.Errorf("proposal: boxes: those who have signed filled them otherwise; see that all holders have the same audit keys, and propose again")
	}
	p.Boxes, plan.Decree.Boxes = filled, filled
	return nil
}

// poolBoxes takes the boxes of a signed copy of p, which a copy that nobody has signed lacks.
func (p *Proposal) poolBoxes(other *Proposal) (agree bool) {
	if len(p.DecreeEndorsements) == 0 {
		p.Boxes = other.Boxes
	}
	return len(other.DecreeEndorsements) == 0 || slices.Equal(p.Boxes, other.Boxes)
}

// describeBoxes says who gets which audit key.
func (p *Proposal) describeBoxes(line func(format string, args ...any)) {
	for _, b := range p.Boxes {
		switch {
		case p.Act == SetAuditKey:
			line("  Seal its secret to grant key %s.", genesis.GrantKey.Format(b.Grantee))
		case b.Empty() && len(p.DecreeEndorsements) > 0:
			line("  Leave out audit key %s as lost. The grant opens no trade that was saved under it.", genesis.AuditKey.Format(b.AuditKey))
		default:
			line("  Seal to it the secret of audit key %s.", genesis.AuditKey.Format(b.AuditKey))
		}
	}
	if len(p.Boxes) > 0 {
		line("    One signature gives that away, even if the decree is never applied. Sign only if you know whose each grant key is.")
	}
}
