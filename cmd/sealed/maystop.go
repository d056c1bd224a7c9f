package main

import (
	"context"
	"fmt"

	"tidewater.example/sealed/internal/ops/status"
)

type mayStopCommand struct {
	genesisFlag
	Names []string `arg:"" name:"name" help:"The nodes and gateways that are to stop together, by name or address."`
	Spare *uint8   `placeholder:"N" help:"How many ready dealers must remain beyond a quorum. The default is half of the faults that the committee can bear, which is 10 with 64 seats."`
}

func (c *mayStopCommand) Run(ctx context.Context) error {
	spare := status.DefaultSpare
	if c.Spare != nil {
		spare = int(*c.Spare)
	}
	return c.observe(func(o *status.Observer) error {
		report, err := o.Ledger(ctx)
		if err != nil {
			return err
		}
		if err := report.MayStop(c.Names, spare); err != nil {
			return err
		}
		_, err = fmt.Println("yes")
		return err
	})
}
