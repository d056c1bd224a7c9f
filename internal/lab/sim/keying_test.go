//go:build !race

package sim

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A censorship is what the liars have agreed on.
type censorship struct {
	failBelow atomic.Uint32 // proposals of earlier rounds are lost
	liars     atomic.Pointer[[]*Process]
	victims   atomic.Pointer[[]*Process]
}

// A rekeyCensor is a node that, once it is among the liars, ignores the victims' rekeys.
type rekeyCensor struct {
	peer.Network
	self *Process
	plot *censorship
}

func (n rekeyCensor) Send(to peer.Addr, m peer.Method, message []byte) {
	p, isProposal := ibft.Parse(message).Payload.(*ibft.Proposal)
	if m != remote.Vote || !isProposal || p.Round >= int(n.plot.failBelow.Load()) {
		n.Network.Send(to, m, message)
	}
}

func (n rekeyCensor) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		var note ledger.Note
		liars := n.plot.liars.Load()
		if m == remote.Post && liars != nil && slices.Contains(*liars, n.self) && wire.Unmarshal(request, &note) == nil && handover.RekeyIn(note.Handover) != nil &&
			slices.ContainsFunc(*n.plot.victims.Load(), func(p *Process) bool { return p.Key == from.Key }) {
			return nil, nil
		}
		return h(ctx, from, request)
	})
}

// Liars whose turns come in a row ask for a renewal, leave honest offers out of their blocks, and
// take their time. Every honest dealer has those offers within milliseconds, and must not say "enough".
//
// At 64 seats such a row lasts for up to 23 s. Five turns last long enough only once the timeouts
// have grown, so an outage comes first. From the request on, the network loses and delays nothing.
func TestLiarsInARowLeaveNoPromptDealerWithoutKeys(t *testing.T) {
	t.Parallel()
	const seats, faulty = 16, 5
	for name, turn := range map[string]time.Duration{"control with a row of 4 s": time.Second, "a row of 10 s": 2500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			plot := new(censorship)
			wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
				return rekeyCensor{links, p, plot}
			}
			Run(t, Options{Seats: seats, Wrap: wrap}, func(t *testing.T, c *Cluster) {
				r, witness := newHandoverRig(t, c), c.Nodes()[0]
				block := func(height uint64) *ledger.Block {
					b, err := witness.Probe().Block(c.Context(), height)
					must(t, err)
					return b
				}
				plot.failBelow.Store(2 * (seats/2 + 1))
				must(t, r.save(5*time.Minute))
				plot.failBelow.Store(0)
				time.Sleep(15 * time.Second)

				before := witness.Status()
				closing := before.Height
				for block(closing).Body.Next == nil {
					closing--
				}
				turns := ibft.Turns{Seats: seats, Seed: block(closing).Body.Next.Seed}
				var next []*Process // by turn
				for _, seat := range turns.Queue(block(before.Height).Header.Turn.Number + 1) {
					next = append(next, c.Nodes()[seat])
				}
				liars, victims := next[1:][:faulty], next[seats-faulty+1:]
				plot.victims.Store(&victims)
				plot.liars.Store(&liars)
				witness = next[0]

				// Each liar but the first lets the block before its own lie unread for a while.
				deaf := func(p *Process) (heal func()) {
					return c.Network.Cut(func(_, to netip.Addr) bool { return to == p.IP })
				}
				r.ask(liars[0])
				r.require("the renewal", func() bool { return witness.Status().Progress.Phase == handover.Keying })
				time.Sleep(10 * time.Millisecond)
				heal := deaf(liars[1])
				for _, p := range liars[2:] {
					time.Sleep(turn)
					healed := heal
					heal = deaf(p)
					healed()
				}
				time.Sleep(turn)
				heal()
				r.require("the closing block", func() bool { return witness.Status().Epoch > before.Epoch })

				for closing = witness.Status().Height; block(closing).Body.Next == nil; {
					closing--
				}
				if c := block(closing).Body.Next; c.Absent() != 0 {
					t.Errorf("the renewal left out %v, who had offered keys at once", c.Names(c.Absent()))
				}
			})
		})
	}
}
