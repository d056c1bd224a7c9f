package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
)

// A trade is what a trader has printed of one. Its position is 0 if the trader was left in doubt.
type trade struct {
	position uint64
	id, body string
}

// A load is a running trader, which trades as m0.
type load struct {
	c         *cluster
	cmd       *exec.Cmd
	input     io.Closer
	out, said bytes.Buffer
}

func (c *cluster) startLoad(trader string) *load {
	l := &load{c: c, cmd: exec.CommandContext(c.ctx, trader, c.ProfileDir("m0"))}
	l.cmd.Stdout, l.cmd.Stderr = &l.out, &l.said
	var err error
	l.input, err = l.cmd.StdinPipe()
	must(c.t, errors.Join(err, l.cmd.Start()))
	return l
}

// wait returns the trades once the trader has stopped, and what it said of why.
func (l *load) wait() (trades []trade, lastWords []byte) {
	if err := l.cmd.Wait(); err != nil || l.out.Len() == 0 {
		l.c.t.Fatalf("a trade was refused or lost: %v: %s", err, &l.said)
	}
	for _, line := range lines(l.out.Bytes()) {
		var t trade
		_, err := fmt.Sscan(line, &t.position, &t.id, &t.body)
		must(l.c.t, err)
		trades = append(trades, t)
	}
	return trades, l.said.Bytes()
}

// stop ends a load that must have had a receipt for every trade.
func (l *load) stop() []trade {
	l.input.Close()
	trades, lastWords := l.wait()
	if saysTooOld(lastWords) {
		l.c.t.Fatalf("the trader stopped: %s", lastWords)
	}
	return trades
}

// requireReadable has the present SDK read every trade as its author, and returns those that are saved.
// One that was left in doubt must be either whole or proven absent.
func (c *cluster) requireReadable(trades []trade) []trade {
	author, err := client.Open(c.ProfileDir("m0"))
	must(c.t, err)
	defer author.Ledger().Close()
	var reads errgroup.Group
	reads.SetLimit(64)
	for i, t := range trades {
		reads.Go(func() error {
			id, err := client.ParseID(t.id)
			if err != nil {
				return err
			}
			read, err := author.Read(c.ctx, id)
			switch {
			case t.position == 0 && errors.Is(err, client.ErrUnknownID):
				return nil
			case err != nil:
				return fmt.Errorf("reading %v: %w", t, err)
			case string(read.Body) != t.body || t.position != 0 && read.Position != t.position:
				return fmt.Errorf("%v reads as %q, at position %d", t, read.Body, read.Position)
			}
			trades[i].position = read.Position
			return nil
		})
	}
	must(c.t, reads.Wait())
	return slices.DeleteFunc(trades, func(t trade) bool { return t.position == 0 })
}

// requireSettled checks that settlement rebuilds each saved trade exactly once, at its position.
func (c *cluster) requireSettled(program string, saved []trade) {
	byBody := make(map[string][]trade)
	for _, line := range lines(c.run(program, "settle", "--profile", c.ProfileDir(devnet.Settlement))) {
		var t struct {
			Position uint64
			ID       string
			Data     []byte
		}
		must(c.t, json.Unmarshal([]byte(line), &t))
		byBody[string(t.Data)] = append(byBody[string(t.Data)], trade{t.Position, t.ID, string(t.Data)})
	}
	for _, t := range saved {
		if settled := byBody[t.body]; !slices.Equal(settled, []trade{t}) {
			c.t.Fatalf("%v is settled as %v", t, settled)
		}
	}
}

// requireOrder waits until a node's order has all the trades, each at the position of its receipt.
func (c *cluster) requireOrder(program string, p devnet.Process, saved []trade) {
	c.t.Helper()
	c.status(p.Name)
	c.await(p.Name+" to list every trade", func() bool {
		order := lines(c.run(program, "log", "--genesis", c.GenesisPath(), "--node", p.Address))
		return !slices.ContainsFunc(saved, func(t trade) bool { return !slices.Contains(order, fmt.Sprint(t.position, " ", t.id)) })
	})
}

// requireSameTrade checks that two files hold receipts of one trade.
func (c *cluster) requireSameTrade(first, second string) {
	c.t.Helper()
	var receipts [2]struct {
		Position uint64
		ID       string
	}
	for i, path := range []string{first, second} {
		data, err := os.ReadFile(path)
		must(c.t, errors.Join(err, json.Unmarshal(data, &receipts[i])))
	}
	if receipts[0] != receipts[1] || receipts[0].Position == 0 {
		c.t.Errorf("a repeated order gave %v, and the first gave %v", receipts[1], receipts[0])
	}
}
