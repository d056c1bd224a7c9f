package authority

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// These are acts of a Record only. Nodes never learn what a change of members was.
const (
	Founding      Act = "genesis"
	ChangeMembers Act = "change-members"
)

// A Record is an ordered decree, as an auditor reads it. Number 0 is what genesis set up.
type Record struct {
	Number   uint64           `json:"number"`
	Act      Act              `json:"act"`
	Height   uint64           `json:"height"`
	Time     time.Time        `json:"time,omitzero"`
	Position uint64           `json:"position"` // the first that no earlier block had given out
	Signers  []sign.PublicKey `json:"signers,omitempty"`

	// Each act has a few of these.
	Grants    []genesis.Grant     `json:"grants,omitempty"`
	AuditKeys []group.Encoded     `json:"audit_keys,omitempty"`
	Revoked   group.Encoded       `json:"revoked,omitzero"`
	Authority genesis.Authority   `json:"authority,omitzero"`
	Old       sign.PublicKey      `json:"old,omitzero"`
	Node      committee.Node      `json:"node,omitzero"`
	Nodes     []ledger.SeatedNode `json:"nodes,omitempty"`
	Sites     genesis.Sites       `json:"sites,omitempty"`
	Gateways  []genesis.Gateway   `json:"gateways,omitempty"`
	Roster    ledger.RosterRef    `json:"roster,omitzero"`
	Lost      ledger.Spans        `json:"lost,omitempty"`
	Protocol  uint32              `json:"protocol,omitzero"`
	Epoch     uint64              `json:"epoch,omitzero"` // that an anchor names
}

// History returns genesis and every decree that a survey has proven, oldest first. It tells progress how many it has.
func History(ctx context.Context, o *status.Observer, s *status.Survey, progress func(count uint64)) ([]Record, error) {
	var records []Record
	err := o.Decrees(ctx, s.Registry.Link, func(d status.Ordered) bool {
		records = append(records, recordOf(d))
		progress(uint64(len(records)))
		return true
	})
	if err != nil {
		return nil, err
	}
	g := o.Genesis
	records = append(records, Record{Act: Founding, Position: 1, Grants: g.Grants, AuditKeys: g.AuditKeys, Authority: g.Authority, Gateways: g.Gateways})
	slices.Reverse(records)
	return records, nil
}

func recordOf(d status.Ordered) Record {
	r := Record{
		Number: d.Number, Act: ChangeMembers, Height: d.Height, Time: d.Time, Position: d.Position, Authority: d.Transfer.To,
		Old: d.Old, Node: d.Node, Nodes: d.Nodes, Sites: d.Sites, Roster: d.Roster, Lost: d.Lost, Protocol: d.Protocol, Epoch: d.AnchoredEpoch(),
	}
	for act, decreed := range decreeActs {
		if decreed == d.Act && decreed != ledger.ChangeMembers {
			r.Act = act
		}
	}
	for _, e := range d.Endorsements {
		r.Signers = append(r.Signers, e.Key)
	}
	switch d.Act {
	case ledger.IssueGrant:
		r.Grants = []genesis.Grant{d.Grant}
	case ledger.SetAuditKey:
		r.AuditKeys = []group.Encoded{d.AuditKey}
	case ledger.RevokeGrant:
		r.Revoked = d.Grant.Key
	case ledger.AdmitGateway:
		r.Gateways = []genesis.Gateway{d.Gateway}
	}
	return r
}

// String returns a line that names the record, and an indented one for each thing that it did.
func (r Record) String() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, "\n  "+format, args...) }
	fmt.Fprintf(&b, "%d %s", r.Number, r.Act)
	if r.Act != Founding {
		fmt.Fprintf(&b, ", at %s in block %d, before position %d", r.Time.Format(time.RFC3339), r.Height, r.Position)
	}
	if len(r.Authority.Keys) > 0 {
		line("the authority is any %d of %s", r.Authority.Threshold, holders(r.Authority.Keys))
	}
	for _, grant := range r.Grants {
		line("%v", grant)
	}
	for _, key := range r.AuditKeys {
		line("audit key %s", genesis.AuditKey.Format(key))
	}
	for _, gateway := range r.Gateways {
		line("gateway %v", gateway)
	}
	for _, n := range r.Nodes {
		line("seat %d: %s", n.Seat, describe(n.Node))
	}
	for _, s := range r.Sites {
		line("key %v is at site %s", s.Key, committee.Printable(s.Site))
	}
	switch r.Act {
	case RevokeGrant:
		line("key %s reads nothing more", genesis.GrantKey.Format(r.Revoked))
	case ReplaceNode:
		line("in the place of key %v, %s", r.Old, describe(r.Node))
	case RemoveGateway:
		line("the gateway with key %v", r.Old)
	case WriteOff:
		line("positions %v", r.Lost)
	case AllowVersion:
		line("version %d", r.Protocol)
	case SetAnchor:
		line("epoch %d", r.Epoch)
	}
	if r.Roster.Number > 0 {
		line("roster %d, digest %v", r.Roster.Number, r.Roster.Digest)
	}
	if len(r.Signers) > 0 {
		line("signed by %s", holders(r.Signers))
	}
	return b.String()
}

func holders(keys []sign.PublicKey) string {
	var typed []string
	for _, key := range keys {
		typed = append(typed, genesis.HolderKey.Format(key))
	}
	return strings.Join(typed, " ")
}
