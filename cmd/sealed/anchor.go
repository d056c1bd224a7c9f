package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/plain"
)

type anchorFlag struct {
	// Anchor rules out committees that were forged with old shares of the chain key. It is off because the file takes a
	// network to write. Give it for whatever comes from another party. See journal/anchors.md.
	Anchor string `placeholder:"FILE" help:"Believe only a committee that is listed in this file from sealed anchor."`
}

func sayUnanchored(w io.Writer, what string) error {
	_, err := fmt.Fprintf(w, "The %s is unanchored: old shares of the chain key could forge it. To rule that out, give --anchor a file from `sealed anchor`.\n", what)
	return err
}

type proposeAnchor struct{ proposeFlags }

func (c *proposeAnchor) Run(ctx context.Context) error {
	return c.propose(ctx, authority.SetAnchor, func(*authority.Proposal, *genesis.Registry) error { return nil })
}

type anchorCommand struct {
	genesisFlag
	Out string `required:"" placeholder:"FILE" help:"The file to write, for sealed verify --anchor. An older one is replaced."`
}

func (c *anchorCommand) Run(ctx context.Context) error {
	return c.observe(func(o *status.Observer) error {
		old, err := c.replaced(o.Genesis)
		if err != nil {
			return err
		}
		s, err := o.SettledSurvey(ctx)
		if err == nil {
			err = s.Unconfirmed()
		}
		if err != nil {
			return err
		}
		f, err := o.AnchorFile(ctx)
		if err != nil {
			return err
		}
		if len(old) > len(f.Lineage) || old.Digest() != f.Lineage[:len(old)].Digest() {
			return code.BadCommittee.Errorf("the nodes' committees do not continue those in %s, so keys may have been stolen; keep that file, and tell every operator", c.Out)
		}
		if last := len(f.Lineage); last > 0 {
			if err := o.Witness(ctx, uint64(last), f.Lineage[last-1]); err != nil {
				return err
			}
		}
		if err := plain.Replace(c.Out, f.Encode()); err != nil {
			return err
		}
		fmt.Printf("%s lists the committees up to epoch %d.\n", c.Out, len(f.Lineage))
		if f.Decree == nil {
			_, err = fmt.Println("The authority has signed no anchor, so all were checked by seals from genesis.")
			return err
		}
		seated := time.UnixMilli(int64(f.Decree.Anchor.TimeMs)).UTC().Format(time.RFC3339)
		_, err = fmt.Printf("The authority's anchor is of epoch %d, seated %s. Later ones were checked by seals.\n", f.Decree.AnchoredEpoch(), seated)
		return err
	})
}

// replaced returns the committees in the file that is to be replaced. It refuses to replace a file of another kind.
func (c *anchorCommand) replaced(g *genesis.Genesis) (ledger.Lineage, error) {
	data, err := os.ReadFile(c.Out)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return nil, nil
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("out: %v; choose another name", err)
	}
	old, err := ledger.ParseAnchorFile(g, data)
	if err != nil {
		return nil, code.BadConfig.Errorf("out: %s exists, and holds no anchor of this ledger; choose another name, or move it away", c.Out)
	}
	return old.Lineage, nil
}
