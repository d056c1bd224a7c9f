package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// EscrowVersion is the version of the protocol that follows the first. Unlike later ones, it needs only a quorum of dealers.
const EscrowVersion = committee.FirstVersion + 1

// maxRisingHandovers bounds the handovers that Raise calls for one version. A winner whose offer is late puts a rise off by one.
const maxRisingHandovers = 8

// Raise has the authority bring the ledger to a version of the protocol, by way of EscrowVersion, as far as the
// running processes allow. It announces each step before it takes it, and returns the version reached, or 0 if that is unknown.
func (c *Cluster) Raise(ctx context.Context, wanted uint32, announce func(from, to uint32)) (version uint32, _ error) {
	if founded := c.Genesis.Founders().Version; founded >= wanted {
		return founded, nil
	}
	if !slices.ContainsFunc(c.Where(Process.IsGateway), c.Running) {
		return 0, nil
	}
	for _, next := range []uint32{EscrowVersion, wanted} {
		var can bool
		var err error
		version, can, err = c.canRise(ctx, next)
		if version >= next {
			continue
		} else if !can {
			return version, err
		}
		announce(version, next)
		if err := c.rise(ctx, next); err != nil {
			return version, err
		}
		version = next
	}
	return version, nil
}

// canRise returns the ledger's version, and whether enough nodes are running to bring in a later one. It may wait for every running node to answer.
func (c *Cluster) canRise(ctx context.Context, next uint32) (version uint32, can bool, err error) {
	err = c.poll(ctx, nil, func() (silent error) {
		nodes, dealers, supporting := c.Nodes(), 0, 0
		for i, s := range c.Statuses(ctx, nodes) {
			if s == nil && c.Running(nodes[i]) {
				silent = fmt.Errorf("%s does not answer", nodes[i].Name)
			}
			if s == nil {
				continue
			}
			version = max(version, s.Protocol)
			if s.Dealer {
				dealers++
			}
			if s.Supports >= next {
				supporting++
			}
		}
		can = supporting == len(nodes) || next == EscrowVersion && dealers >= c.Genesis.Size().Quorum()
		if can || version >= next {
			return nil
		}
		return silent
	})
	return version, can, err
}

// rise allows a version, and calls handovers until it has come. The one that brings EscrowVersion
// in is dealt by the old rules, so a second follows, which gives keys to seats that are absent, too.
func (c *Cluster) rise(ctx context.Context, next uint32) error {
	var version uint32
	allowed := func() error {
		node, s := c.furthest(ctx)
		if s == nil {
			return errors.New("no node answers")
		}
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		s, err := c.Remote(node).Status(asking, remote.StatusRequest{Progress: true})
		if err != nil {
			return err
		}
		version = s.Protocol
		if s.Progress.Allowed >= next {
			return nil
		}
		err = c.Decree(ctx, ledger.Decree{Number: s.Decrees + 1, Act: ledger.AllowVersion, Protocol: next})
		return cmp.Or(err, fmt.Errorf("the decree that allows version %d is not on the ledger", next))
	}
	for handovers := 0; ; handovers++ {
		err := c.poll(ctx, nil, allowed)
		switch {
		case err != nil:
			return err
		case version >= next && next == EscrowVersion:
			return c.Handover(ctx)
		case version >= next:
			return nil
		case handovers == maxRisingHandovers:
			return fmt.Errorf("%d handovers have not brought version %d, since some winner offered no keys; `sealed status` shows which nodes are not ready", handovers, next)
		}
		if next > EscrowVersion { // a node that is still catching up would offer no keys
			err = c.WaitReady(ctx, c.Processes...)
		}
		if err == nil {
			err = c.Handover(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// Profiles returns the folders of the members' profiles that lie in the cluster's.
func (c *Cluster) Profiles() (dirs []string, _ error) {
	members, err := os.ReadDir(c.path("members"))
	for _, m := range members {
		if _, err := os.Stat(filepath.Join(c.ProfileDir(m.Name()), "profile.toml")); err == nil {
			dirs = append(dirs, c.ProfileDir(m.Name()))
		}
	}
	return dirs, err
}
