package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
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

	for name, c := range map[string]struct {
		flags  ownPredecessorFlags
		change func(**genesis.Predecessor)
		reason string
	}{
		"true terms":             {dated, func(**genesis.Predecessor) {}, ""},
		"an end that is to come": {files, func(p **genesis.Predecessor) { (*p).EndedMs += 48 * 3600_000 }, ""},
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
