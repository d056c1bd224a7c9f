package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

// predecessorFlags let a new ledger take over the members of one that is lost.
type predecessorFlags struct {
	OldGenesis string    `and:"old" placeholder:"FILE" help:"The genesis file of a ledger that has ended, whose members this one takes over."`
	OldRoster  string    `and:"old" placeholder:"FILE" help:"The roster that was last in force on that ledger."`
	OldEnded   time.Time `placeholder:"TIME" help:"By when that ledger's last block is dated, if that is later than now. Orders that it may have saved are refused here."`
}

func (f predecessorFlags) addPredecessor(terms *genesis.Genesis) (err error) {
	terms.Predecessor, err = loadPredecessor(f.OldGenesis, f.OldRoster, f.OldEnded)
	if terms.Predecessor != nil {
		// No disk proves when a ledger ended, and too early a time would let an order be saved on both.
		terms.Predecessor.EndedMs = uint64(max(time.Now().UnixMilli(), f.OldEnded.UnixMilli()))
	}
	return err
}

// loadPredecessor verifies an old ledger's files. It returns nil if none are named, and leaves the end unset.
func loadPredecessor(genesisPath, rosterPath string, ended time.Time) (*genesis.Predecessor, error) {
	if genesisPath == "" {
		if !ended.IsZero() {
			return nil, code.BadConfig.Errorf("--old-ended: needs --old-genesis and --old-roster")
		}
		return nil, nil
	}
	old, err := genesis.Load(genesisPath)
	if err != nil {
		return nil, err
	}
	roster, err := member.LoadRoster(rosterPath, old)
	if err != nil {
		return nil, err
	}
	return &genesis.Predecessor{Ledger: old.ID(), Roster: roster.Digest()}, nil
}

// ownPredecessorFlags are what a party knows by itself of the ledger that a new one follows.
type ownPredecessorFlags struct {
	OldGenesis string    `and:"old" placeholder:"FILE" help:"If the ledger follows one that has ended: your own copy of that one's genesis."`
	OldRoster  string    `and:"old" placeholder:"FILE" help:"Your own copy of the roster that was last in force on that ledger."`
	OldEnded   time.Time `placeholder:"TIME" help:"By when you know that ledger's last block to be dated. Genesis may name no earlier time, nor a later one that is still to come."`
}

// checkPredecessor holds genesis against those of the flags that are given.
func (f ownPredecessorFlags) checkPredecessor(g *genesis.Genesis) error {
	own, err := loadPredecessor(f.OldGenesis, f.OldRoster, f.OldEnded)
	if own == nil {
		return err
	}
	if err := setup.CheckPredecessor(g, own); err != nil || f.OldEnded.IsZero() {
		return err
	}
	return setup.CheckEnd(g.Predecessor, f.OldEnded, time.Now())
}

// checkTerms is checkPredecessor for terms that the caller is about to agree to, so it leaves nothing unchecked.
func (f ownPredecessorFlags) checkTerms(terms *genesis.Genesis) error {
	if err := f.checkPredecessor(terms); err != nil || terms.Predecessor == nil {
		return err
	}
	if f.OldGenesis == "" {
		return code.BadConfig.Errorf("--old-genesis, --old-roster: are missing, and these terms take over the members of ledger %v; "+
			"give your own copies of its genesis and last roster, not the assembler's", terms.Predecessor.Ledger)
	}
	return setup.CheckEnd(terms.Predecessor, f.OldEnded, time.Now())
}

// checkToSign is checkPredecessor for a holder who signs with the key in a file. With no flags it goes by that holder's check of the terms.
func (f ownPredecessorFlags) checkToSign(g *genesis.Genesis, p *authority.Proposal, keyPath string) error {
	if err := f.checkPredecessor(g); err != nil || f.OldGenesis != "" || len(p.OldRoster) == 0 {
		return err
	}
	return setup.MatchChecked(filepath.Dir(keyPath), g)
}

// recordChecked keeps a holder's check of the terms for checkToSign. The holder keeps its audit key beside its own.
func recordChecked(terms *genesis.Genesis, auditKeyPath string) {
	if err := setup.RecordChecked(filepath.Dir(auditKeyPath), terms); err != nil {
		fmt.Fprintf(os.Stderr, "This check cannot be recorded: %v. Give --old-genesis and --old-roster again when you sign admit-old-members.\n", err)
	}
}

type proposeAdmitOldMembers struct {
	proposeFlags
	OldRoster string `arg:"" help:"The roster of the ledger before this one, which genesis names."`
}

func (c *proposeAdmitOldMembers) Run(ctx context.Context) error {
	return c.propose(ctx, authority.AdmitMembers, func(p *authority.Proposal, _ *genesis.Registry) (err error) {
		p.OldRoster, err = text.ReadBytes(c.OldRoster, text.MaxRoster)
		if err != nil {
			return code.BadConfig.Errorf("%v; give the path of the old ledger's last roster", err)
		}
		return nil
	})
}
