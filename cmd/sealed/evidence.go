package main

import (
	"context"
	"fmt"
	"os"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/evidence"
)

type evidenceCommand struct {
	genesisFlag
	anchorFlag
	Committee string `xor:"source" placeholder:"FILE" help:"Learn the committee from this file of sealed committee, with no network."`
	Node      string `xor:"source" placeholder:"ADDRESS" help:"Learn the committee from this node, which need not be trusted."`
	Proof     string `arg:"" help:"A file from a node's evidence folder."`
}

func (c *evidenceCommand) Run(ctx context.Context) error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	proof, err := evidence.Read(disk.OS, c.Proof)
	if err != nil {
		return err
	}
	sitting, err := c.committee(ctx, g, proof.Epoch)
	if err != nil {
		return err
	}
	if err := c.checkAnchor(g, sitting); err != nil {
		return err
	}
	if err := proof.Verify(ledger.SealChain(g.ID(), sitting.Committee)); err != nil {
		return err
	}
	fmt.Printf("Dealer %s signed two versions of %v:\n", sitting.Seats[proof.Seat].Name, proof.Position)
	for _, s := range proof.Statements {
		switch {
		case s.Block.IsZero():
			fmt.Println("  for no block")
		case s.Cited > 0:
			fmt.Printf("  for block %v, citing round %d\n", s.Block.Hash, s.Cited-1)
		default:
			fmt.Printf("  for block %v\n", s.Block.Hash)
		}
	}
	if c.Committee != "" && c.Anchor == "" && sitting.Epoch > 0 {
		return sayUnanchored(os.Stdout, "committee")
	}
	return nil
}

// checkAnchor holds a committee against the anchor file, if one was given.
func (c *evidenceCommand) checkAnchor(g *genesis.Genesis, sitting *ledger.ProvenCommittee) error {
	if c.Anchor == "" || sitting.Epoch == 0 {
		return nil
	}
	data, err := text.ReadBytes(c.Anchor, text.MaxDocument)
	if err != nil {
		return code.BadConfig.Errorf("anchor: %v", err)
	}
	file, err := ledger.ParseAnchorFile(g, data)
	if err != nil {
		return err
	}
	return file.Lists(new(sitting.Summary()))
}

// committee returns the committee of an epoch, proven from genesis.
func (c *evidenceCommand) committee(ctx context.Context, g *genesis.Genesis, epoch uint64) (found *ledger.ProvenCommittee, err error) {
	v := ledger.NewVerifier(g)
	switch {
	case c.Node != "":
		err = c.observe(func(o *status.Observer) (err error) {
			found, err = follow.Learn(ctx, o.At(c.Node), v, epoch)
			return err
		})
		if err == nil && !v.Followed(epoch) {
			return nil, code.BadCommittee.Errorf("the node's seals pass over its committee of epoch %d; ask another node", epoch)
		}
		return found, err
	case c.Committee != "":
		data, err := readInput(c.Committee, ledger.MaxProvenCommittee)
		if err != nil {
			return nil, err
		}
		if _, err := v.Resume(data); err != nil {
			return nil, err
		}
	}
	found, err = v.Committee(epoch)
	if err != nil {
		return nil, code.BadConfig.Errorf("the committee of epoch %d is unknown; give --node, or --committee with the file from `sealed committee --epoch %[1]d`", epoch)
	}
	return found, nil
}
