package main

import (
	"context"
	"os"

	"tidewater.example/sealed/internal/ops/demo"
)

type demoCommand struct {
	Dealers int `placeholder:"N" help:"Seats on the committee. The default fits this machine."`
	Nodes   int `placeholder:"N" help:"Ledger nodes. The default is two for each seat."`

	// Stay leaves a live cluster on which to explore the console. Without it the demo ends and frees the machine. See
	// docs/monitoring.md.
	Stay bool `help:"Afterwards keep trading and handing over, for the console to show, until Ctrl-C."`

	// NoBrowser keeps a window from opening. Use it in scripts, or to open the page in another browser.
	NoBrowser bool `help:"Do not open the console in a browser."`
}

func (c *demoCommand) options() demo.Options {
	return demo.Options{Size: demo.Size{Dealers: c.Dealers, Nodes: c.Nodes}, Stay: c.Stay, Browser: !c.NoBrowser}
}

func (c *demoCommand) Validate() error { return c.options().Check() }

func (c *demoCommand) Run(ctx context.Context) error { return demo.Run(ctx, c.options(), os.Stdout) }
