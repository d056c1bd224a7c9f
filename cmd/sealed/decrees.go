package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/cli"
	"tidewater.example/sealed/internal/ops/status"
)

type decreesCommand struct {
	genesisFlag

	// JSON gives output that a program can read. Use it in scripts.
	JSON bool `help:"Print JSON lines."`
}

func (c *decreesCommand) Run(ctx context.Context) error {
	return c.observe(func(o *status.Observer) error {
		s, err := o.SettledSurvey(ctx)
		if err != nil {
			return err
		}
		bar := cli.NewProgress("decrees", func() uint64 { return s.Registry.Decrees })
		records, err := authority.History(ctx, o, s, bar.Set)
		bar.Close()
		if err != nil {
			return err
		}
		out := bufio.NewWriter(os.Stdout)
		for _, r := range records {
			if c.JSON {
				_ = json.NewEncoder(out).Encode(r) // Flush reports a failure
			} else {
				fmt.Fprintln(out, r)
			}
		}
		if err := out.Flush(); err != nil || s.Recent {
			return err
		}
		return unknownEnd("decrees")
	})
}
