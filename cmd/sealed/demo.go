package main

import (
	"context"
	"os"

	"tidewater.example/sealed/internal/demo"
)

type demoCommand struct {
	Dealers int `placeholder:"N" help:"Seats on the committee. The default fits this machine."`
	Nodes   int `placeholder:"N" help:"Ledger nodes. The default is two for each seat."`
}

func (c *demoCommand) Validate() error { return demo.Size(*c).Check() }

func (c *demoCommand) Run(ctx context.Context) error { return demo.Run(ctx, demo.Size(*c), os.Stdout) }
