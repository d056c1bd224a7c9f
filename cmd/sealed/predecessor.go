package main

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

// predecessorFlags let a new ledger take over the members of one that is lost.
type predecessorFlags struct {
	OldGenesis string    `and:"old" placeholder:"FILE" help:"The genesis file of a ledger that has ended, whose members this one takes over."`
	OldRoster  string    `and:"old" placeholder:"FILE" help:"The roster that was last in force on that ledger."`
	OldEnded   time.Time `placeholder:"TIME" help:"By when that ledger's last block is dated, if that is later than now. Orders that it may have saved are refused here."`
}

func (f predecessorFlags) addPredecessor(terms *genesis.Genesis) error {
	if f.OldGenesis == "" {
		if !f.OldEnded.IsZero() {
			return code.BadConfig.Errorf("--old-ended: needs --old-genesis and --old-roster")
		}
		return nil
	}
	old, err := genesis.Load(f.OldGenesis)
	if err != nil {
		return err
	}
	roster, err := member.LoadRoster(f.OldRoster, old)
	if err != nil {
		return err
	}
	// No disk proves when a ledger ended, and too early a time would let an order be saved on both.
	ended := max(time.Now().UnixMilli(), f.OldEnded.UnixMilli())
	terms.Predecessor = &genesis.Predecessor{Ledger: old.ID(), Roster: roster.Digest(), EndedMs: uint64(ended)}
	return nil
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
