package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
)

func TestTermsThatFollowALedgerAreHeldAgainstAPartysOwnFiles(t *testing.T) {
	old, dir := ledgertest.New(t, 4), t.TempDir()
	roster := &member.Roster{Ledger: old.Genesis.ID(), Number: 1, Cards: []member.Card{{Name: "ann", Address: share.NewKeys([32]byte{1}).Address()}}}
	for _, holder := range old.Authority {
		roster.Endorsements = append(roster.Endorsements, genesis.Endorse(holder, roster.Digest()))
	}
	files := ownPredecessorFlags{OldGenesis: filepath.Join(dir, "genesis.json"), OldRoster: filepath.Join(dir, "roster.json")}
	check(t, os.WriteFile(files.OldGenesis, old.Genesis.JSON(), 0o600))
	check(t, roster.Save(files.OldRoster))
	yesterday := time.Now().Add(-24 * time.Hour)
	dated := files
	dated.OldEnded = yesterday
	planned := files
	planned.OldEnded = yesterday.Add(48 * time.Hour)
	tomorrow := func(p **genesis.Predecessor) { (*p).EndedMs += 48 * 3600_000 }

	for name, c := range map[string]struct {
		flags  ownPredecessorFlags
		change func(**genesis.Predecessor)
		reason string
	}{
		"true terms":             {dated, func(**genesis.Predecessor) {}, ""},
		"an end that is to come": {planned, tomorrow, ""},
		"an end that surprises":  {dated, tomorrow, "runs until"},
		"a late end and no time": {files, tomorrow, "runs until"},
		"an end by a fast clock": {files, func(p **genesis.Predecessor) { (*p).EndedMs += 24*3600_000 + 300_000 }, ""},
		"no files":               {ownPredecessorFlags{}, func(**genesis.Predecessor) {}, "--old-roster: are missing"},
		"no time":                {files, func(**genesis.Predecessor) {}, "--old-ended: is missing"},
		"an early end":           {dated, func(p **genesis.Predecessor) { (*p).EndedMs-- }, "before --old-ended"},
		"another roster":         {dated, func(p **genesis.Predecessor) { (*p).Roster[0]++ }, "false or stale"},
		"another ledger":         {dated, func(p **genesis.Predecessor) { (*p).Ledger[0]++ }, "--old-genesis is of ledger"},
		"no ledger":              {dated, func(p **genesis.Predecessor) { *p = nil }, "names no earlier ledger"},
	} {
		terms := &genesis.Genesis{Predecessor: &genesis.Predecessor{Ledger: roster.Ledger, Roster: roster.Digest(), EndedMs: uint64(yesterday.UnixMilli())}}
		c.change(&terms.Predecessor)
		if err := c.flags.checkTerms(terms); (err == nil) != (c.reason == "") || err != nil && !strings.Contains(err.Error(), c.reason) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAHolderSignsTheOldMembersOnlyOfTheTermsThatItChecked(t *testing.T) {
	g, dir := *ledgertest.New(t, 4).Genesis, t.TempDir()
	g.Predecessor = &genesis.Predecessor{EndedMs: 1}
	terms := g
	terms.Reveals = nil
	recordChecked(&terms, filepath.Join(dir, "audit.key"))
	sign := func(p *authority.Proposal) error {
		return ownPredecessorFlags{}.checkToSign(&g, p, filepath.Join(dir, "key"))
	}
	inherits := &authority.Proposal{OldRoster: []byte("{}")}
	check(t, sign(inherits))

	g.Predecessor.Roster[0]++
	if err := sign(inherits); err == nil || !strings.Contains(err.Error(), "other terms than you checked") {
		t.Errorf("terms that were swapped give %v", err)
	}
	check(t, sign(new(authority.Proposal)))
}
