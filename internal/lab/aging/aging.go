// Package aging makes the ledger of a stopped devnet old, so that a change can be tried against age.
//
// It runs real handovers among the cluster's own nodes, with their own keys, and writes the
// blocks and the last secrets to their disks. It leaves out only the network, the ordering
// engine and the waiting. So the result is a ledger like any other: a node with an empty disk
// can fetch and check all of it, and trades that were saved before can still be read.
//
// For ages beyond a few thousand epochs, and simulated nodes, there is ledgertest.Old.
package aging

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

const (
	// stepMs is how far the nodes' clocks move at each step, which is enough for them to repeat a note.
	stepMs = 1_000
	// maxSteps bounds a handover. One takes about five steps, unless a node is locked out.
	maxSteps = 500
)

// Age runs handovers until the committee of an epoch sits. The cluster may be new, or
// may have run before, but none of its processes may be running.
func Age(c *devnet.Cluster, epoch uint64) (err error) {
	if slices.ContainsFunc(c.Processes, c.Running) {
		return errors.New("the cluster is running; stop it first")
	}
	a := &ager{cluster: c, target: epoch, nowMs: uint64(time.Now().UnixMilli())}
	defer func() { err = errors.Join(err, a.each((*member).close)) }()
	if err := a.open(); err != nil {
		return err
	}
	if err := a.step(nil); err != nil {
		return err
	}
	for a.state.Committee.Epoch < epoch {
		if err := a.handOver(); err != nil {
			return fmt.Errorf("closing epoch %d: %w", a.state.Committee.Epoch, err)
		}
	}
	return a.each(func(m *member) error { return m.save(a.state) })
}

type ager struct {
	cluster *devnet.Cluster
	target  uint64
	members []*member
	state   *ledger.State
	nowMs   uint64 // when aging began; no block is dated later
	steps   uint64
}

// open loads every node, and gives those that stopped a little earlier the blocks that they lack.
func (a *ager) open() error {
	var furthest *member
	for _, p := range a.cluster.Nodes() {
		m, state, err := openMember(a.cluster, p)
		if err != nil {
			return fmt.Errorf("opening %s: %w", p.Name, err)
		}
		a.members = append(a.members, m)
		if furthest == nil || state.Tip.Height > a.state.Tip.Height {
			furthest, a.state = m, state
		}
	}
	return a.each(func(m *member) error { return m.copyFrom(furthest.history, a.state.Tip.Height) })
}

func (a *ager) each(do func(*member) error) error {
	var all errgroup.Group
	for _, m := range a.members {
		all.Go(func() error { return do(m) })
	}
	return all.Wait()
}

// handOver orders the nodes' notes until the epoch closes. The authority calls each round,
// since a ledger that has already run has no time left in which rounds could fall due.
func (a *ager) handOver() error {
	for range maxSteps {
		p := ledger.Proposal{TimeMs: a.blockTimeMs()}
		for _, m := range a.members {
			p.Notes = append(p.Notes, m.notes...)
		}
		if a.state.Handover.Status().Phase == handover.Idle {
			call, err := a.callRound()
			if err != nil {
				return err
			}
			p.Notes = append(p.Notes, call)
		}
		b, err := a.order(p)
		if err != nil {
			return err
		}
		if err := a.step(b); err != nil || b.Header.Closes() {
			return err
		}
	}
	return fmt.Errorf("the handover does not end: %s", a.state.Handover.Status().Waiting)
}

// blockTimeMs dates the epochs a round apart, so that the last begins now.
func (a *ager) blockTimeMs() uint64 {
	agoMs := (a.target - a.state.Committee.Epoch - 1) * a.cluster.Genesis.RoundSeconds * 1000
	return a.nowMs - min(agoMs, a.nowMs)
}

func (a *ager) callRound() (_ ledger.Note, err error) {
	d := &ledger.Decree{Number: a.state.Decrees + 1, Follows: a.state.Link, Act: ledger.CallRound}
	d.ExpiresMs = max(a.blockTimeMs(), a.state.Tip.TimeMs)
	d.Endorsements, err = a.cluster.Endorse(d.Digest(a.state.Ledger))
	return ledger.Note{Decree: d}, err
}

// order composes the next block, has a bare quorum seal it, and moves the state past it.
func (a *ager) order(p ledger.Proposal) (*ledger.Block, error) {
	sitting := a.state.Committee
	b, after, err := a.state.Compose(p, nil)
	if err != nil {
		return nil, err
	}
	signers, missing := make([]*sign.PrivateKey, sitting.Size()), sitting.Size().Quorum()
	for _, m := range a.members {
		if keys := m.participant.Keys(sitting.Epoch); keys != nil && missing > 0 {
			signers[keys.Seat] = keys.Signing
			missing--
		}
	}
	if missing > 0 {
		return nil, errors.New("too few dealers have their keys")
	}
	chain := ledger.SealChain(a.state.Ledger, sitting)
	b.Seal = sealtest.Sign(chain, signers, b.Header.Height, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	a.state = after
	return b, nil
}

// step has every node store a block, unless that is nil, and act on the state after it.
func (a *ager) step(b *ledger.Block) error {
	a.steps++
	var snapshot []byte
	if b != nil && b.Header.Closes() {
		snapshot = wire.Marshal(a.state)
	}
	return a.each(func(m *member) error {
		m.step(a.state, a.nowMs+a.steps*stepMs)
		if b == nil {
			return nil
		}
		return m.store(b, snapshot)
	})
}
