package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
)

type riskCommand struct {
	Bad     []int         `required:"" placeholder:"N" help:"How many nodes are bad and act together. Give several to compare."`
	Genesis string        `xor:"nodes,dealers" placeholder:"FILE" help:"Take the pools and the round from a genesis file."`
	Nodes   *int          `xor:"nodes" placeholder:"N" help:"Ledger nodes, in place of a genesis. The default is 600."`
	Dealers *int          `xor:"dealers" placeholder:"N" help:"Seats, in place of a genesis. The default is 64."`
	Round   time.Duration `placeholder:"15m" help:"How long a committee sits."`
}

const maxRiskNodes = quorum.MaxSeats * genesis.MaxPool

func (c *riskCommand) counts() (nodes int, n quorum.Size) {
	return *cmp.Or(c.Nodes, new(600)), quorum.Size(*cmp.Or(c.Dealers, new(quorum.MaxSeats)))
}

func (c *riskCommand) Validate() error {
	switch nodes, n := c.counts(); {
	case !n.Valid():
		return fmt.Errorf("--dealers: choose from %d to %d", quorum.MinSeats, quorum.MaxSeats)
	case nodes < int(n) || nodes > maxRiskNodes:
		return fmt.Errorf("--nodes: choose from %d to %d", n, maxRiskNodes)
	case slices.ContainsFunc(c.Bad, func(bad int) bool { return bad < 0 }):
		return errors.New("--bad: give a count of nodes, such as 60")
	case c.Round < time.Second && c.Round != 0:
		return errors.New("--round: choose a second or more")
	}
	return nil
}

func (c *riskCommand) Run() error {
	nodes, n := c.counts()
	sizes, round := draw.Sizes(nodes, n), cmp.Or(c.Round, 15*time.Minute)
	if c.Genesis != "" {
		g, err := genesis.Load(c.Genesis)
		if err != nil {
			return err
		}
		nodes, n, sizes, round = 0, g.Size(), nil, cmp.Or(c.Round, time.Duration(g.RoundSeconds)*time.Second)
		for _, pool := range g.Pools {
			nodes, sizes = nodes+len(pool), append(sizes, len(pool))
		}
	}
	fmt.Printf("The chance that %d or more of %d dealers are bad, with %d nodes, rounds of %v\nand the bad nodes placed at their worst:\n\n",
		n.Threshold(), n, nodes, round)
	const year = 365 * 24 * time.Hour
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BAD NODES\tIN ONE DRAW\tIN A YEAR\tIN FIVE YEARS")
	for _, bad := range c.Bad {
		risk, draws := draw.Risk(sizes, bad), max(1, float64(year)/float64(round))
		fmt.Fprintf(table, "%d\t%.2g\t%.2g\t%.2g\n", bad, risk, draw.Over(risk, draws), draw.Over(risk, 5*draws))
	}
	return table.Flush()
}
