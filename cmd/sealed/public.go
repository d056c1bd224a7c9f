package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
)

// maxReceipt is generous: a receipt proves every committee since genesis.
const maxReceipt = 1 << 30

type genesisFlag struct {
	Genesis string `required:"" placeholder:"FILE" help:"The ledger's genesis file."`
}

type verifyCommand struct {
	genesisFlag
	Receipt string `arg:"" help:"The receipt's file, or - for standard input."`
}

func (c *verifyCommand) Run() error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	text, err := readInput(c.Receipt, maxReceipt)
	if err != nil {
		return err
	}
	receipt, err := client.VerifyReceipt(g, text)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Trade %v is saved at position %d, in block %d.\n", receipt.ID, receipt.Position, receipt.Height)
	return err
}

type logCommand struct {
	genesisFlag
	Node string `required:"" placeholder:"ADDRESS" help:"The node's host:port."`
}

func (c *logCommand) Run(ctx context.Context) error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	// Every block is checked against genesis, so it does not matter who serves it.
	links, err := peer.New(sign.NewKey(), peer.Options{Trusts: func(sign.PublicKey) bool { return true }})
	if err != nil {
		return err
	}
	defer links.Close()
	out := bufio.NewWriter(os.Stdout)
	node := remote.Node{Network: links, Name: c.Node, Addr: peer.Addr{Address: c.Node}}
	err = follow.Order(ctx, node, g, func(position uint64, id share.ID) error {
		_, err := fmt.Fprintln(out, position, id)
		return err
	})
	return errors.Join(err, out.Flush())
}
