package ledger

import (
	"slices"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A Note is something other than trades that the committee orders: a message
// of a handover, or else a decree.
type Note struct {
	Handover []byte
	Decree   *Decree
}

// Hash tells notes apart.
func (n *Note) Hash() digest.Hash { return digest.Of(digest.Note, n) }

// An Act is what a decree does.
type Act uint8

const (
	CallRound     Act = iota + 1 // draw the next committee now
	IssueGrant                   // add Grant
	RevokeGrant                  // remove every grant to Grant.Key
	ReplaceNode                  // put Node in the place of the node with key Old, for draws not yet known
	AdmitGateway                 // add Gateway
	RemoveGateway                // remove the gateway with key Old
)

// A Decree is an order of the authority. Decrees are numbered from 1 without
// gaps, so none can be replayed or taken out of turn.
type Decree struct {
	Number uint64
	Act    Act

	Old     sign.PublicKey
	Node    committee.Node
	Gateway genesis.Gateway
	Grant   genesis.Grant

	Endorsements []genesis.Endorsement
}

// Digest is what the authority's keys endorse.
func (d Decree) Digest(ledger digest.Hash) digest.Hash {
	d.Endorsements = nil
	return digest.Sum(digest.Decree, ledger[:], wire.Marshal(&d))
}

// Amend returns the registry as the decree leaves it.
func (d *Decree) Amend(before *genesis.Registry) (*genesis.Registry, error) {
	r := before.Clone()
	found := true
	switch d.Act {
	case IssueGrant:
		r.Grants = append(r.Grants, d.Grant)
	case RevokeGrant:
		r.Grants = slices.DeleteFunc(r.Grants, func(g genesis.Grant) bool { return g.Key == d.Grant.Key })
		found = len(r.Grants) < len(before.Grants)
	case ReplaceNode:
		old, seat, ok := r.Node(d.Old)
		if found = ok; found {
			r.Pools[seat][slices.Index(r.Pools[seat], old)] = d.Node
		}
	case AdmitGateway:
		r.Gateways = append(r.Gateways, d.Gateway)
	case RemoveGateway:
		r.Gateways = slices.DeleteFunc(r.Gateways, func(g genesis.Gateway) bool { return g.Key == d.Old })
		found = len(r.Gateways) < len(before.Gateways)
	}
	if !found {
		return nil, code.BadNote.Errorf("decree %d names a key that is not on the ledger", d.Number)
	}
	if err := r.Check(); err != nil {
		return nil, code.BadNote.Errorf("decree %d: %v", d.Number, err)
	}
	return r, nil
}

func (n *Note) Code(c *wire.Codec) {
	c.Version(1)
	if wire.Optional(c, &n.Decree); n.Decree == nil {
		c.Bytes(&n.Handover, MaxNoteBytes)
	}
}

func (d *Decree) Code(c *wire.Codec) {
	c.U64(&d.Number)
	c.U8((*uint8)(&d.Act))
	switch d.Act {
	case CallRound:
	case IssueGrant:
		d.Grant.Code(c)
	case RevokeGrant:
		d.Grant.Key.Code(c)
	case ReplaceNode:
		d.Old.Code(c)
		d.Node.Code(c)
	case AdmitGateway:
		d.Gateway.Code(c)
	case RemoveGateway:
		d.Old.Code(c)
	default:
		c.Fail("unknown act %d", d.Act)
	}
	wire.List(c, &d.Endorsements, genesis.MaxAuthorityKeys)
}
