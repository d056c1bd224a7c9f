package ledger

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// BoxesDue returns the boxes, still empty, that d must carry if it is to amend r. A new grant
// takes every audit key so far, and a new audit key goes to every grant in force.
func (d *Decree) BoxesDue(r *genesis.Registry) []genesis.Box {
	switch d.Act {
	case IssueGrant:
		return genesis.EmptyBoxes(r.AuditKeys, []genesis.Grant{d.Grant})
	case SetAuditKey:
		return genesis.EmptyBoxes([]group.Encoded{d.AuditKey}, r.Grants)
	}
	return nil
}

// checkBoxes reports whether d has the boxes that are due. Holders sign offline, and
// could be handed a proposal that leaves a grant out. Its holder would then read nothing.
func (d *Decree) checkBoxes(before *genesis.Registry) error {
	if !slices.Equal(genesis.Addresses(d.Boxes), d.BoxesDue(before)) {
		return code.BadNote.Errorf("decree %d does not have just the boxes that the ledger's audit keys and grants call for; propose it again with this build", d.Number)
	}
	return nil
}

// codeGrantBoxes codes a grant's boxes, of which it has none on a ledger with no audit key. They then take no
// bytes, as in the decrees of earlier versions. They stand before the grant, whose key cannot begin as an extension does.
func (d *Decree) codeGrantBoxes(c *wire.Codec) {
	if !c.Extension(len(d.Boxes) > 0) {
		return
	}
	wire.List(c, &d.Boxes, genesis.MaxGrants)
	if len(d.Boxes) == 0 {
		c.Fail("an empty list of boxes")
	}
}
