package status

import (
	"fmt"
	"io"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// An AuditReport says which audit keys guard which trades.
type AuditReport struct {
	// AuditKeys are those that the sitting committee lists, oldest first. The last is in force.
	AuditKeys []committee.AuditEra `json:"audit_keys"`
	// ComingAuditKey is set, and waits for the next committee.
	ComingAuditKey group.Encoded `json:"coming_audit_key,omitzero"`
	// EmptyBoxes name the grants that lack an audit key, because the holders signed without it.
	EmptyBoxes []genesis.Box `json:"empty_boxes,omitempty"`
}

func auditReport(c *committee.Committee, r *genesis.Registry) AuditReport {
	a := AuditReport{AuditKeys: append([]committee.AuditEra{}, c.AuditEras...)}
	if len(r.AuditKeys) > len(c.AuditEras) {
		a.ComingAuditKey = r.AuditKeys[len(r.AuditKeys)-1]
	}
	for _, b := range r.Boxes {
		if b.Empty() {
			a.EmptyBoxes = append(a.EmptyBoxes, b)
		}
	}
	return a
}

func (a *AuditReport) printAudit(w io.Writer) {
	coming := a.ComingAuditKey != group.Encoded{}
	if len(a.AuditKeys) == 0 && !coming {
		fmt.Fprintln(w, "audit key\tnone: a third of any one committee can open every trade; see `sealed authority propose set-audit-key --help`")
	}
	if len(a.AuditKeys) > 0 && a.AuditKeys[0].FirstEpoch > 1 {
		fmt.Fprintf(w, "audit key\tnone before epoch %d: a third of any one committee can open those trades\n", a.AuditKeys[0].FirstEpoch)
	}
	for _, era := range a.AuditKeys {
		fmt.Fprintf(w, "audit key\t%s, from epoch %d\n", genesis.AuditKey.Format(era.Key), era.FirstEpoch)
	}
	if coming {
		fmt.Fprintf(w, "audit key\t%s, not in force until the next committee sits\n", genesis.AuditKey.Format(a.ComingAuditKey))
	}
	for _, b := range a.EmptyBoxes {
		fmt.Fprintf(w, "empty box\tgrant key %s lacks audit key %s\n", genesis.GrantKey.Format(b.Grantee), genesis.AuditKey.Format(b.AuditKey))
	}
}
