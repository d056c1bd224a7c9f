package setup

import (
	"fmt"
	"io"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
)

// A FoundingAudit is the first audit key of a ledger, with its secret sealed to the grants of genesis.
// It is public, so whoever assembles the terms need not be trusted with the secret.
type FoundingAudit struct {
	Key   group.Encoded `json:"audit_key"`
	Boxes []genesis.Box `json:"boxes"`
}

// NewFoundingAudit seals an audit key to some grant keys.
func NewFoundingAudit(secret *share.AuditSecret, grantees []group.Encoded) (*FoundingAudit, error) {
	g := new(genesis.Genesis)
	for _, key := range sorted(grantees) {
		g.Grants = append(g.Grants, genesis.Grant{Key: key})
	}
	g.SetAuditKey(secret)
	if slices.ContainsFunc(g.Boxes, genesis.Box.Empty) {
		return nil, code.BadConfig.Errorf("--grant: not a usable key; give the holder's grant key")
	}
	return &FoundingAudit{Key: secret.Public(), Boxes: append([]genesis.Box{}, g.Boxes...)}, nil
}

// LoadFoundingAudit reads the JSON of a FoundingAudit.
func LoadFoundingAudit(path string) (*FoundingAudit, error) {
	a := new(FoundingAudit)
	return a, config.LoadJSON(path, "the file from `sealed authority audit-key boxes`", text.MaxDocument, a)
}

// AddTo puts a into the terms that Assemble has made.
func (a *FoundingAudit) AddTo(g *genesis.Genesis) error {
	g.AuditKeys = []group.Encoded{a.Key}
	g.PutBoxes(a.Boxes)
	if len(a.Boxes) != len(g.Boxes) || slices.ContainsFunc(g.Boxes, genesis.Box.Empty) {
		return code.BadConfig.Errorf("--audit-boxes: they are not for the same keys as --grant; have a holder run `sealed authority audit-key boxes` with just those")
	}
	return g.CheckTerms()
}

// CheckAuditKey checks that g names just this audit key, and that each grant's box holds it. Whoever
// assembles the terms could otherwise put in a key of its own, or boxes that open nothing.
func CheckAuditKey(g *genesis.Genesis, secret *share.AuditSecret) error {
	const advice = "let no operator reveal or start, and have the terms assembled again"
	if !slices.Equal(g.AuditKeys, []group.Encoded{secret.Public()}) {
		return code.BadConfig.Errorf("genesis: audit_keys: it does not name just your audit key; %s", advice)
	}
	if !slices.Equal(g.Boxes, genesis.FillBoxes(g.Boxes, secret)) {
		return code.BadConfig.Errorf("genesis: boxes: one does not hold the audit key, so its grant would read nothing; %s", advice)
	}
	return nil
}

func reviewAudit(w io.Writer, g *genesis.Genesis) {
	if len(g.AuditKeys) == 0 {
		fmt.Fprintln(w, "audit key\tNONE: a third of any one committee can open every trade")
	}
	for _, key := range g.AuditKeys {
		fmt.Fprintf(w, "audit key\t%s\n", genesis.AuditKey.Format(key))
	}
	for _, b := range g.Boxes {
		if b.Empty() {
			fmt.Fprintf(w, "\tNOT GIVEN to grant key %s: ask why\n", genesis.GrantKey.Format(b.Grantee))
		}
	}
}
