package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

type devCommands struct {
	Up       devUp       `cmd:"" help:"Start a new cluster, and return once trades can be saved."`
	Status   devStatus   `cmd:"" help:"List the cluster's processes."`
	Start    devStart    `cmd:"" help:"Start processes that are down, on whatever is left of their disks. Upgrade a cluster that an earlier release made."`
	Handover devHandover `cmd:"" help:"Call the next round, and return once its committee has signed a block."`
	Down     devDown     `cmd:"" help:"Stop every process of the cluster."`
}

type clusterFlag struct {
	Dir string `required:"" placeholder:"DIR" help:"The cluster's folder."`
}

func (f clusterFlag) with(do func(*devnet.Cluster) error) error { return devnet.With(f.Dir, do) }

type devUp struct {
	clusterFlag
	Nodes    int           `placeholder:"N" help:"Ledger nodes. The default is as many as dealers; the rest are standbys."`
	Dealers  int           `default:"64" help:"Seats on the committee."`
	Gateways int           `default:"2" help:"Gateways."`
	Round    time.Duration `default:"15m" help:"How long a committee sits."`
	Office   bool          `default:"true" negatable:"" help:"Start a settlement office, which rebuilds every trade."`
	Timeout  time.Duration `default:"5m" help:"How long to wait."`
	devnet.Archiving

	// OwnRosters is for tests. See devnet.Options.OneRoster.
	OwnRosters bool `hidden:""`
}

func (c *devUp) options() devnet.Options {
	return devnet.Options{Nodes: c.Nodes, Dealers: c.Dealers, Gateways: c.Gateways, Round: c.Round, Office: c.Office, OneRoster: !c.OwnRosters, Archiving: c.Archiving}
}

func (c *devUp) Validate() error { return c.options().Check() }

func (c *devUp) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	cluster, err := devnet.Create(c.Dir, c.options())
	if err != nil {
		return err
	}
	defer cluster.Close()
	fmt.Fprintf(os.Stderr, "Starting %d nodes and %d gateways; %d dealers make the vault key.\n",
		len(cluster.Nodes()), len(cluster.Genesis.Gateways), cluster.Genesis.Size())
	if err := cluster.Up(ctx); err != nil {
		return err
	}
	backup := depositCommand{genesisFlag: genesisFlag{Genesis: filepath.Join(c.Dir, "genesis.json")}, Out: filepath.Join(c.Dir, "deposit")}
	if err := backup.write(ctx, io.Discard); err != nil {
		return errors.Join(err, cluster.Down())
	}
	fmt.Fprintf(os.Stderr, "Ready. Try: sealed submit --profile %s --to m1 FILE\n", cluster.ProfileDir("m0"))
	return nil
}

type devStatus struct {
	clusterFlag

	// JSON gives output that a program can read. Use it in scripts.
	JSON bool `help:"Print JSON."`
}

func (c *devStatus) Run(ctx context.Context) error {
	return c.with(func(cluster *devnet.Cluster) error {
		status := cluster.Status(ctx)
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(status)
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "round %d\nNAME\tROLE\tSEAT\tADDRESS\tPID\n", status.Round)
		for _, p := range status.Processes {
			seat, pid := fmt.Sprint(p.Seat), fmt.Sprint(p.PID)
			if p.Seat < 0 {
				seat = "-"
			}
			if !p.Up {
				pid = "down"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", p.Name, p.Role, seat, p.Address, pid)
		}
		return table.Flush()
	})
}

type devStart struct {
	clusterFlag
	Names   []string      `arg:"" optional:"" name:"name" help:"The default is all that are down."`
	Timeout time.Duration `default:"5m" help:"How long to wait for each step in the upgrade of a cluster that an earlier release made."`
}

func (c *devStart) Run(ctx context.Context) error {
	return c.with(func(cluster *devnet.Cluster) error {
		processes, err := cluster.Named(c.Names...)
		if err != nil {
			return err
		}
		if len(c.Names) == 0 {
			processes = cluster.Processes
		}
		if err := cluster.Revive(ctx, processes...); err != nil {
			return err
		}
		if err := c.upgrade(ctx, cluster); err != nil || len(c.Names) > 0 || cluster.Office == nil {
			return err
		}
		if err := cluster.Revive(ctx, *cluster.Office); err != nil { // its grant may have been revoked
			fmt.Fprintf(os.Stderr, "The ledger runs without its office: %v\n", err)
		}
		return nil
	})
}

type devHandover struct {
	clusterFlag
	Timeout time.Duration `default:"5m" help:"How long to wait."`
}

func (c *devHandover) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.with(func(cluster *devnet.Cluster) error {
		if err := cluster.Handover(ctx); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Round %d has begun.\n", cluster.Committee(ctx).Round)
		return nil
	})
}

type devDown struct{ clusterFlag }

func (c *devDown) Run() error { return c.with((*devnet.Cluster).Down) }
