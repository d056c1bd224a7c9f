package main

import (
	"context"
	"encoding/json"
	"fmt"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/evidence"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/status"
	"tidewater.example/sealed/internal/wire"
)

type evidenceCommand struct {
	genesisFlag
	Receipt string `xor:"source" placeholder:"FILE" help:"Learn the committee from any receipt of its epoch or a later one, with no network."`
	Node    string `xor:"source" placeholder:"ADDRESS" help:"Learn the committee from this node, which need not be trusted."`
	Proof   string `arg:"" help:"A file from a node's evidence folder."`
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
	verifier := ledger.NewVerifier(g)
	if err := c.learn(ctx, verifier, proof.Epoch); err != nil {
		return err
	}
	sitting, err := verifier.Committee(proof.Epoch)
	if err != nil {
		return code.BadConfig.Errorf("the committee of epoch %d is unknown; give --node, or --receipt with a receipt of that epoch or a later one", proof.Epoch)
	}
	if err := proof.Verify(ledger.SealChain(g.ID(), sitting)); err != nil {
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
	return nil
}

// learn teaches the verifier the committees from genesis on, each proven by the one before.
func (c *evidenceCommand) learn(ctx context.Context, verifier *ledger.Verifier, epoch uint64) error {
	switch {
	case c.Node != "":
		return c.observe(func(o *status.Observer) error { return follow.Learn(ctx, o.At(c.Node), verifier, epoch) })
	case c.Receipt != "":
		text, err := readInput(c.Receipt, maxReceipt)
		if err != nil {
			return err
		}
		return learnFromReceipt(verifier, text)
	}
	return nil
}

// learnFromReceipt uses only the receipt's proofs of committees, and ignores its trade.
func learnFromReceipt(verifier *ledger.Verifier, text []byte) error {
	var receipt struct {
		Successions [][]byte `json:"successions"`
	}
	if err := json.Unmarshal(text, &receipt); err != nil {
		return code.BadReceipt.Errorf("not in the form of a receipt: %v", err)
	}
	for _, encoded := range receipt.Successions {
		s := new(ledger.Succession)
		err := wire.Unmarshal(encoded, s)
		if err == nil {
			err = verifier.Extend(s)
		}
		if err != nil {
			return code.BadReceipt.Errorf("the receipt does not prove its committees from this genesis: %v", err)
		}
	}
	return nil
}
