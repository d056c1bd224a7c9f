package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

type shareCommands struct {
	Split shareSplit `cmd:"" help:"Write the shares of a trade, one file for each dealer, and save nothing."`
	Check shareCheck `cmd:"" help:"Check shares against their commitments, with no key and no network."`
}

type shareSplit struct {
	tradeFlags
	Out string `required:"" placeholder:"DIR" help:"The folder for the shares. Keep them secret: beside what faulty dealers may hold, one opens the trade."`
}

func (c *shareSplit) Run(ctx context.Context) error {
	return c.withTrade(ctx, func(ctx context.Context, member *client.Member, to client.Address, body []byte) error {
		draft, err := member.Prepare(to, body)
		if err != nil {
			return err
		}
		shares, err := member.Shares(ctx, draft)
		if err != nil {
			return err
		}
		if err := disk.MakeHome(disk.OS, c.Out); err != nil {
			return err
		}
		for seat := range shares {
			text, err := json.MarshalIndent(&shares[seat], "", "  ")
			if err != nil {
				return err
			}
			if err := config.Create(filepath.Join(c.Out, fmt.Sprintf("share-%02d.json", seat)), append(text, '\n'), 0o600); err != nil {
				return err
			}
		}
		fmt.Fprintf(os.Stderr, "Wrote the %d shares of trade %v to %s.\n", len(shares), draft.ID(), c.Out)
		return nil
	})
}

const maxShareFile = 1 << 20

type shareCheck struct {
	Files []string `arg:"" name:"share" help:"A share's file, or - for standard input."`
}

func (c *shareCheck) Run() error {
	for _, file := range c.Files {
		text, err := readInput(file, maxShareFile)
		if err != nil {
			return err
		}
		if err := client.CheckShare(text); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		var s client.Share
		if err := strictjson.Unmarshal(text, &s); err != nil {
			return err
		}
		fmt.Printf("%s is seat %d's share of trade %v, commitment %v.\n", file, s.Seat, s.Commitment.ID(), s.Commitment.Digest(s.Scope))
	}
	return nil
}
