package genesis

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
)

// MaxBoxes bounds the boxes of a Registry, which must fit in one reply.
const MaxBoxes = 4096

// AuditKey is the use of the public half of an audit key.
var AuditKey = KeyUse{"audit", "an audit key", "sealed authority audit-key public --key FILE"}

// A Box is the secret of one audit key, sealed to the key of a grant. Nodes cannot check what it holds.
type Box struct {
	AuditKey group.Encoded `json:"audit_key"`
	Grantee  group.Encoded `json:"grantee"`
	// Sealed is zero in a box that is yet to be filled, and in one for an audit key that is lost.
	Sealed group.Encoded `json:"sealed"`
}

// Empty reports whether b holds no secret.
func (b Box) Empty() bool { return b.Sealed == group.Encoded{} }

// Address returns b without what it holds.
func (b Box) Address() Box { return Box{AuditKey: b.AuditKey, Grantee: b.Grantee} }

// Addresses returns the address of each box.
func Addresses(boxes []Box) (empty []Box) {
	for _, b := range boxes {
		empty = append(empty, b.Address())
	}
	return empty
}

// FillBoxes returns a copy of some boxes in which those for the given audit keys hold their secrets, and all others are empty.
func FillBoxes(boxes []Box, secrets ...*share.AuditSecret) []Box {
	filled := Addresses(boxes)
	for i := range filled {
		b := &filled[i]
		if k := slices.IndexFunc(secrets, func(s *share.AuditSecret) bool { return s.Public() == b.AuditKey }); k >= 0 {
			b.Sealed, _ = secrets[k].Box(b.Grantee) // a registry refuses a grant to what is no key
		}
	}
	return filled
}

// EmptyBoxes returns one empty box for each of some audit keys and each key that some grants name, in the order of a Registry.
func EmptyBoxes(auditKeys []group.Encoded, grants []Grant) (boxes []Box) {
	seen := make(map[Box]bool)
	for _, key := range auditKeys {
		for _, grant := range grants {
			if b := (Box{AuditKey: key, Grantee: grant.Key}); !seen[b] {
				seen[b] = true
				boxes = append(boxes, b)
			}
		}
	}
	return boxes
}

// PutBoxes gives r just the boxes that its audit keys and grants call for, after a change of those. Each is taken
// from the given ones, unless it is missing or empty there. So no later decree takes a secret from a grant that stays.
func (r *Registry) PutBoxes(given []Box) {
	sealed := make(map[Box]group.Encoded)
	for _, b := range slices.Concat(r.Boxes, given) {
		if !b.Empty() {
			sealed[b.Address()] = b.Sealed
		}
	}
	r.Boxes = EmptyBoxes(r.AuditKeys, r.Grants)
	for i, b := range r.Boxes {
		r.Boxes[i].Sealed = sealed[b]
	}
}

// OpenBox returns the secret of an audit key, if r has a good box of it for the member's grant key.
func (r *Registry) OpenBox(keys *share.Keys, auditKey group.Encoded) (*share.AuditSecret, bool) {
	_, grantee := keys.GrantKey()
	i := slices.IndexFunc(r.Boxes, func(b Box) bool { return b.AuditKey == auditKey && b.Grantee == grantee })
	if i < 0 {
		return nil, false
	}
	return keys.OpenBox(auditKey, r.Boxes[i].Sealed)
}

// HasLost reports whether no grant carries an audit key. The authority has then signed every grant without it.
func (r *Registry) HasLost(auditKey group.Encoded) bool {
	return !slices.ContainsFunc(r.Boxes, func(b Box) bool { return b.AuditKey == auditKey && !b.Empty() })
}

// SetAuditKey gives the ledger an audit key from its first epoch on. The grants must be in place.
func (g *Genesis) SetAuditKey(secret *share.AuditSecret) {
	g.AuditKeys = []group.Encoded{secret.Public()}
	g.Boxes = FillBoxes(EmptyBoxes(g.AuditKeys, g.Grants), secret)
}

func (r *Registry) checkAudit() error {
	if len(r.AuditKeys) > committee.MaxAuditKeys {
		return fmt.Errorf("audit_keys: a ledger can set at most %d", committee.MaxAuditKeys)
	}
	for i, key := range r.AuditKeys {
		if p, err := key.Decode(); err != nil || p.IsIdentity() {
			return fmt.Errorf("audit_keys[%d]: not a usable key; make one with `sealed authority audit-key new`", i)
		}
	}
	if len(r.Boxes) > MaxBoxes {
		return fmt.Errorf("boxes: each grant's key takes one for each audit key, and at most %d fit; revoke some grants", MaxBoxes)
	}
	if !slices.Equal(Addresses(r.Boxes), EmptyBoxes(r.AuditKeys, r.Grants)) {
		return errors.New("boxes: there must be one for each audit key and each grant's key")
	}
	return nil
}

// codeAudit codes the audit keys and the boxes in front of a list. A registry with no audit key takes no bytes for them.
func (r *Registry) codeAudit(c *wire.Codec) {
	if !c.Extension(len(r.AuditKeys) > 0) {
		return
	}
	wire.List(c, &r.AuditKeys, committee.MaxAuditKeys)
	wire.List(c, &r.Boxes, MaxBoxes)
	if len(r.AuditKeys) == 0 {
		c.Fail("boxes with no audit key")
	}
}

func (b *Box) Code(c *wire.Codec) {
	b.AuditKey.Code(c)
	b.Grantee.Code(c)
	b.Sealed.Code(c)
}
