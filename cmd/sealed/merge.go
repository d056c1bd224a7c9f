package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/sealed/internal/ops/settle"
)

type mergeCommand struct {
	Files  []string      `arg:"" name:"FILE" help:"What settle has written with --shard and --out, for every shard."`
	Out    string        `required:"" placeholder:"FILE" help:"Add to this file, from after the last trade that it holds."`
	From   uint64        `default:"1" placeholder:"POSITION" help:"The first position to add."`
	Format settle.Format `default:"json" enum:"json,csv" help:"json or csv, as the files have it."`
}

func (c *mergeCommand) Run(ctx context.Context) error {
	f, err := settle.Open(c.Out, c.Format, settle.Origin{}, c.From)
	if err != nil {
		return err
	}
	next, err := f.Merge(ctx, c.Files)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	nameLost(f.Lost)
	fmt.Fprintf(os.Stderr, "Stopped before position %d, which none of the files holds yet.\n", next)
	return nil
}
