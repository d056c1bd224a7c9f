package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
)

type depositCommand struct {
	genesisFlag
	Out     string        `required:"" placeholder:"FILE" help:"The file to make. It is public; back it up with genesis."`
	Timeout time.Duration `default:"1m" help:"How long to keep trying while the dealers have yet to make the newest deposit."`
}

func (c *depositCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.write(ctx, os.Stdout)
}

func (c *depositCommand) write(ctx context.Context, out io.Writer) error {
	return c.observe(func(o *status.Observer) error {
		d, report, err := awaitDeposit(ctx, o)
		if err != nil {
			return err
		}
		if err := salvage.SaveDeposit(c.Out, d); err != nil {
			return err
		}
		fmt.Fprintf(out, "%s holds the deposit of epoch %d. The operators of any %d of its seats can open it:\n", c.Out, report.Epoch, report.Needed)
		for _, name := range slices.Sorted(maps.Keys(report.Operators)) {
			fmt.Fprintf(out, "  %s has %d\n", committee.Printable(name), report.Operators[name])
		}
		if !report.Usable {
			return code.Unavailable.Errorf("keep that file, but %s", report.Problem)
		}
		return nil
	})
}

// awaitDeposit returns the deposit of the audit key that was set last. An earlier one is no answer, since it is the one being replaced.
func awaitDeposit(ctx context.Context, o *status.Observer) (*deposit.Deposit, *status.DepositReport, error) {
	var failure error
	for {
		s, err := o.SettledSurvey(ctx)
		if err != nil {
			return nil, nil, cmp.Or(failure, err)
		}
		d, report := o.Deposit(ctx)
		err = checkNewest(len(s.Registry.AuditKeys), s.Committee.Committee, report)
		if err == nil {
			return d, report, nil
		}
		if failure == nil || ctx.Err() == nil { // an answer cut short says nothing
			failure = err
		}
		if len(s.Registry.AuditKeys) == 0 || !retry.Sleep(ctx, 250*time.Millisecond) {
			return nil, nil, failure
		}
	}
}

// checkNewest returns an error unless a report is of the last deposit that is due, given how often an audit key has been set.
func checkNewest(keysSet int, sitting *committee.Committee, report *status.DepositReport) error {
	const earlier = "If the ledger is lost, take that of epoch %d from the file deposit-%[1]d in any node's data folder"
	switch epochs := deposit.Epochs(sitting); {
	case keysSet > len(sitting.AuditEras) && report.Epoch == 0:
		return code.Unavailable.Errorf("the committee that is to deposit has yet to take its seats; see `sealed status`, and run this again")
	case keysSet > len(sitting.AuditEras):
		return code.Unavailable.Errorf("the committee that is to make the new deposit has yet to take its seats; see `sealed status`, and run this again. "+earlier, report.Epoch)
	case report.Epoch == 0:
		return code.Unavailable.Errorf("the ledger has no whole deposit: %s", report.Problem)
	case report.Epoch < epochs[0]:
		return code.Unavailable.Errorf("the newest deposit is not whole; run this again, and if that does not help, see \"No usable deposit\" in the runbook. "+earlier, report.Epoch)
	}
	return nil
}

type depositFlags struct {
	Genesis string `required:"" placeholder:"FILE" help:"The ledger's genesis file."`
	Deposit string `required:"" placeholder:"FILE" help:"From sealed deposit, or a file deposit-EPOCH of any node's data folder."`
}

type operatorOpenDeposit struct {
	folderFlag
	depositFlags
	Out string `xor:"result" required:"" placeholder:"FILE" help:"The secret file to make, for sealed salvage. Make it only once the ledger is lost for good."`

	// Check is how an operator rehearses without making a secret that it would then have to destroy.
	Check bool `xor:"result" required:"" help:"Only say how many seats the key opens, and write nothing. It fails if the deposit is not whole."`
}

func (c *operatorOpenDeposit) Run() error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	d, err := salvage.LoadDeposit(g, c.Deposit)
	if err != nil {
		return err
	}
	key, err := config.LoadKey(c.Dir.KeyPath())
	if err != nil {
		return err
	}
	part, n := d.Open(key), d.Committee.Size()
	if len(part.SubShares) == 0 {
		if err := salvage.CheckDealings(d, c.Deposit); err != nil {
			return err
		}
		return code.NotAuthorized.Errorf("%s opens no seat of the deposit of epoch %d; if this operator had another key then, use that", c.Dir.KeyPath(), part.Epoch)
	}
	fmt.Printf("This key opens %d of the deposit's %d seats, and salvage takes %d.\n", part.Seats().Len(), n, n.Threshold())
	if !d.Whole() {
		fmt.Printf("This copy has only %d good dealings, and a whole one has %d. Look for another.\n", d.Dealers().Len(), n.Quorum())
	}
	if c.Check && !d.Whole() {
		return code.Damaged.Errorf("%s is not a whole deposit, so salvage may fail with it; make a new backup with `sealed deposit`", c.Deposit)
	} else if c.Check {
		return nil
	}
	if err := config.Create(c.Out, wire.Marshal(part), 0o600); err != nil {
		return err
	}
	_, err = fmt.Printf("Wrote %s. Parts for %d seats give the vault key, so hand it over in person, and keep no copy.\n", c.Out, n.Threshold())
	return err
}
