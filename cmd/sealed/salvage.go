package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/ops/settle"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
)

type salvageCommand struct {
	depositFlags
	Part         []string   `required:"" sep:"none" placeholder:"FILE" help:"From sealed operator open-deposit. Repeat it for each operator."`
	AuditKey     []string   `sep:"none" placeholder:"FILE" help:"The file of an audit key. Repeat it for each that the ledger has had."`
	Profile      string     `placeholder:"DIR" help:"In place of those files, the profile of a member that has held a grant, such as the office. It gives every audit key that the grant ever carried."`
	LostAuditKey []auditKey `placeholder:"KEY" help:"An audit key that nobody has any more. Its trades count as written off."`
	Roster       string     `required:"" placeholder:"FILE" help:"The ledger's last roster, by which trades are named and judged."`
	Receipt      []string   `sep:"none" placeholder:"PATH" help:"A receipt that the history must reach, or a folder of them. Give the latest that members have. Without --to, one must be of the last block that has trades."`

	From    uint64        `placeholder:"POSITION" help:"The first position to print."`
	To      uint64        `placeholder:"POSITION" help:"The last position to print. Give the history's last if no member has a later receipt, nor one of that block."`
	Without []ledger.Span `placeholder:"POSITIONS" help:"Trades that count as written off if their data is lost, as in 5-9,12."`
	Format  settle.Format `default:"json" enum:"json,csv" help:"json or csv."`
	Books   string        `placeholder:"FILE" help:"In place of printing the trades, put them into this new database, for sealed statement --books."`

	Folders []string `arg:"" name:"folder" help:"Nodes' data folders and operators' archives, which together have the columns of a third of the pools."`
}

func (c *salvageCommand) Validate() error {
	switch {
	case c.To != 0 && c.To < c.From:
		return errors.New("--to: lies before --from")
	case c.Books != "" && c.From > 1:
		return errors.New("--from: books that lack a trade would be short, so leave it out with --books")
	}
	return nil
}

func (c *salvageCommand) Run(ctx context.Context) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	roster, err := client.LoadRoster(c.Roster, plan.Genesis)
	if err != nil {
		return err
	}
	plan.Remains, err = salvage.OpenRemains(ctx, plan.Genesis.ID(), c.Folders, func(err error) { fmt.Fprintf(os.Stderr, "Going on in spite of this: %v\n", err) })
	if err != nil {
		return err
	}
	defer plan.Remains.Close()
	var end salvage.End
	if c.Books != "" {
		end, err = plan.Post(ctx, c.Books, roster)
	} else {
		end, err = c.print(ctx, plan, roster)
	}
	if err == nil || errors.Is(err, code.Unconfirmed) {
		c.describeEnd(&end, roster)
	}
	if err != nil {
		return err
	}
	return salvage.CheckLastRoster(roster, &end)
}

func (c *salvageCommand) describeEnd(end *salvage.End, roster *client.Roster) {
	if len(end.Lacks) > 0 {
		fmt.Fprintf(os.Stderr, "The trades at positions %v could not be opened, and have the kind %s. Account for them from their parties' copies.\n", end.Lacks, energy.KindWrittenOff)
	}
	fmt.Fprintf(os.Stderr, "The history ends at position %d, in block %d of %s, under roster %d.\n",
		end.Last(), end.Height, time.UnixMilli(int64(end.TimeMs)).UTC().Format(time.RFC3339), end.Roster.Number)
	if end.Missing > 0 {
		fmt.Fprintf(os.Stderr, "No folder has %d of its blocks, so a write-off in those may be unknown. Add the operators' archives if you can.\n", end.Missing)
	}
	if end.Cut != nil {
		fmt.Fprintf(os.Stderr, "It may have gone on, with more trades and a later roster: %v\n", end.Cut)
	}
	if roster.Covers(end.Roster) && !roster.Is(end.Roster) {
		fmt.Fprintf(os.Stderr, "%s is roster %d, which is later. Found a new ledger only on the roster that was last in force.\n", c.Roster, roster.Number)
	}
}

// plan reads all but the folders.
func (c *salvageCommand) plan() (p *salvage.Plan, err error) {
	p = &salvage.Plan{From: c.From, To: c.To, Without: ledger.Spans(nil).With(c.Without...), Keys: salvage.Keys{LostAudit: keysAs[group.Encoded](c.LostAuditKey)}}
	p.Genesis, err = genesis.Load(c.Genesis)
	if err != nil {
		return nil, err
	}
	for _, path := range c.AuditKey {
		secret, err := config.LoadAuditKey(path)
		if err != nil {
			return nil, err
		}
		p.Keys.Audit = append(p.Keys.Audit, secret)
	}
	if c.Profile != "" {
		p.Keys.Grantees, err = granteesOf(c.Profile)
		if err != nil {
			return nil, err
		}
	}
	p.Receipts, err = salvage.LoadReceipts(p.Genesis, c.Receipt...)
	if err != nil {
		return nil, err
	}
	p.Keys.Vault, err = salvage.RecoverVaultKey(p.Genesis, c.Deposit, c.Part...)
	return p, err
}

func (c *salvageCommand) print(ctx context.Context, plan *salvage.Plan, roster *client.Roster) (end salvage.End, _ error) {
	out := bufio.NewWriter(os.Stdout)
	w, err := settle.NewWriter(out, c.Format, settle.Origin{Ledger: plan.Genesis.ID()})
	if err != nil {
		return end, err
	}
	end, err = plan.Run(ctx, func(t *client.Trade) error {
		if err := salvage.CheckRoster(roster, t); err != nil {
			return err
		}
		verdict, err := deal.Judge(t, roster)
		if err != nil {
			return err
		}
		return w.Write(t, verdict)
	})
	if interrupted(ctx, err) {
		err = code.Unavailable.Errorf("the run was stopped before its end, so its output is short; run it again")
	}
	return end, errors.Join(err, out.Flush())
}
