package main

import (
	"context"
	"os"

	"tidewater.example/sealed/internal/ops/demo"
)

type demoCommand struct {
	Dealers int `placeholder:"N" help:"Seats on the committee. The default fits this machine."`
	Nodes   int `placeholder:"N" help:"Ledger nodes. The default is two for each seat."`

	// Stay leaves a live cluster to watch. The gain was not measured. It is off so that the demo ends and frees
	// the machine. Turn it on to explore the console. The journal has no entry on it; see docs/monitoring.md.
	Stay bool `help:"Afterwards keep trading and handing over, for the console to show, until Ctrl-C."`

	// NoBrowser keeps a window from opening. It is off because most who run this want to see the page. Turn it on
	// in scripts, or to use another browser. Nothing was measured, and the journal has no entry on it.
	NoBrowser bool `help:"Do not open the console in a browser."`
}

func (c *demoCommand) options() demo.Options {
	return demo.Options{Size: demo.Size{Dealers: c.Dealers, Nodes: c.Nodes}, Stay: c.Stay, Browser: !c.NoBrowser}
}

func (c *demoCommand) Validate() error { return c.options().Check() }

func (c *demoCommand) Run(ctx context.Context) error { return demo.Run(ctx, c.options(), os.Stdout) }
