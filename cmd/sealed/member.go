package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
)

type profileFlag struct {
	Profile string `required:"" placeholder:"DIR" help:"The member's profile."`
}

func (f profileFlag) with(do func(*client.Member) error) error {
	member, err := client.Open(f.Profile)
	if err != nil {
		return err
	}
	defer member.Close()
	return do(member)
}

type tradeFlags struct {
	profileFlag
	To      string        `required:"" placeholder:"MEMBER" help:"The counterparty, by its name on the roster."`
	Timeout time.Duration `default:"30s" help:"How long to keep trying."`
	File    string        `arg:"" help:"The trade, or - for standard input."`
}

func (f tradeFlags) withTrade(ctx context.Context, do func(ctx context.Context, m *client.Member, to client.Address, body []byte) error) error {
	body, err := readInput(f.File, share.MaxBody)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return f.with(func(member *client.Member) error {
		to, err := member.Ledger().Resolve(f.To)
		if err != nil {
			return err
		}
		return do(ctx, member, to, body)
	})
}

type submitCommand struct{ tradeFlags }

func (c *submitCommand) Run(ctx context.Context) error {
	return c.withTrade(ctx, func(ctx context.Context, member *client.Member, to client.Address, body []byte) error {
		receipt, err := member.Submit(ctx, to, body)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(receipt)
	})
}

type readCommand struct {
	profileFlag
	Timeout time.Duration `default:"30s" help:"How long to keep trying."`
	ID      string        `arg:"" help:"The trade's ID, from its receipt."`
}

func (c *readCommand) Run(ctx context.Context) error {
	id, err := client.ParseID(c.ID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.with(func(member *client.Member) error {
		trade, err := member.Read(ctx, id)
		if err != nil {
			return err
		}
		_, err = os.Stdout.Write(trade.Body)
		return err
	})
}

type settleCommand struct {
	profileFlag
	From   uint64 `default:"1" placeholder:"POSITION" help:"The first position to print."`
	Follow bool   `help:"Keep printing trades as they are saved."`
}

// A settled is one line of output.
type settled struct {
	Position  uint64         `json:"position"`
	ID        client.ID      `json:"id"`
	Time      time.Time      `json:"time"`
	Author    sign.PublicKey `json:"author,omitzero"`
	To        sign.PublicKey `json:"to,omitzero"`
	Data      []byte         `json:"data"`
	Malformed bool           `json:"malformed,omitempty"` // its author encrypted junk
}

func (c *settleCommand) Run(ctx context.Context) error {
	return c.with(func(member *client.Member) error {
		out := json.NewEncoder(os.Stdout)
		for t, err := range member.Settle(ctx, c.From, c.Follow) {
			if err == nil {
				err = out.Encode(settled{t.Position, t.ID, t.Time.UTC(), t.Author, t.To.Sign, t.Body, t.Malformed})
			}
			if err != nil && !(c.Follow && ctx.Err() != nil) { // an interrupt is how following ends
				return err
			}
		}
		return nil
	})
}

// readInput reads a file, or standard input for "-".
func readInput(path string, limit int64) ([]byte, error) {
	in := os.Stdin
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, code.BadConfig.Errorf("%v", err)
		}
		defer f.Close()
		in = f
	}
	data, err := io.ReadAll(io.LimitReader(in, limit+1))
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if int64(len(data)) > limit {
		return nil, code.TooLarge.Errorf("%s is over the limit of %d bytes", path, limit)
	}
	return data, nil
}
