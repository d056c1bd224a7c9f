package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// upgradedVersion is the version of the protocol that the upgrade from the first ends in.
const upgradedVersion = committee.FirstVersion + 1

// CanUpgrade reports whether the ledger is at the first version of the protocol, and a gateway and a quorum
// of its dealers are running. If the ledger was founded at that version, it may wait for every running node to answer.
func (c *Cluster) CanUpgrade(ctx context.Context) (can bool, err error) {
	if c.Genesis.Founders().Version >= upgradedVersion || !slices.ContainsFunc(c.Where(Process.IsGateway), c.Running) {
		return false, nil
	}
	err = c.poll(ctx, nil, func() (silent error) {
		nodes, dealers := c.Nodes(), 0
		for i, s := range c.Statuses(ctx, nodes) {
			switch {
			case s == nil && c.Running(nodes[i]):
				silent = fmt.Errorf("%s does not answer", nodes[i].Name)
			case s == nil:
			case s.Protocol >= upgradedVersion:
				return nil
			case s.Dealer:
				dealers++
			}
		}
		can = dealers >= c.Genesis.Size().Quorum()
		if can {
			return nil
		}
		return silent
	})
	return can, err
}

// Upgrade has the authority allow version 2, and call two handovers. The first brings that version in, but is dealt
// by the old rules. The second gives keys to seats that are absent, too.
func (c *Cluster) Upgrade(ctx context.Context) error {
	var protocol uint32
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
		protocol = s.Protocol
		if s.Progress.Allowed >= upgradedVersion {
			return nil
		}
		err = c.Decree(ctx, ledger.Decree{Number: s.Decrees + 1, Act: ledger.AllowVersion, Protocol: upgradedVersion})
		return cmp.Or(err, errors.New("the decree that allows version 2 is not on the ledger"))
	}
	for protocol < upgradedVersion {
		if err := c.poll(ctx, nil, allowed); err != nil {
			return err
		}
		if err := c.Handover(ctx); err != nil {
			return err
		}
	}
	return nil
}
