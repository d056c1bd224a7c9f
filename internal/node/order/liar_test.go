package order

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
	"tidewater.example/sealed/internal/protocol/turn"
)

// votesBy signs like votes with the keys of seats.
func (c *cluster) votesBy(seats quorum.Seats, kind seal.Kind, height uint64, round int, id seal.BlockID) *votes {
	m := &votes{kind: kind, round: round, block: id, seats: seats}
	for seat := range seats.Each() {
		m.signatures = append(m.signatures, c.chain.SignVote(c.keys[seat], kind, height, round, id))
	}
	return m
}

// Each liar holds seats 0 and 1 of 7, and tells one dealer at a time what it likes.
func TestLiars(t *testing.T) {
	t.Parallel()
	junk := content{[]byte("junk"), []byte("junk")}
	propose := func(c *cluster, e *Engine, seat int, height uint64, round int, b content) *proposal {
		id := e.rules.Block(height, b.header, b.body).ID
		return &proposal{round, -1, c.chain.SignProposal(c.keys[seat], height, round, -1, id), b}
	}
	for name, lie := range map[string]func(c *cluster, e *Engine, seat int, height uint64) []payload{
		"forger": func(c *cluster, e *Engine, seat int, height uint64) []payload {
			id := e.rules.Block(height, junk.header, junk.body).ID
			lies := []payload{
				&votes{seal.Prevote, 0, id, only(seat), make([]sign.Signature, 1)},
				&votes{seal.Precommit, 0, id, 0x7f, make([]sign.Signature, 7)},
				&votes{seal.Precommit, 0, id, 1<<63 | 1, make([]sign.Signature, 2)},
				&verdict{sealtest.Sign(c.chain, c.keys[:2], height, junk.header, junk.body), junk},
				propose(c, e, seat, height, rand.IntN(3), junk),
			}
			return []payload{&junk, lies[e.cfg.Seat-2]}
		},
		"equivocator": func(c *cluster, e *Engine, seat int, height uint64) (lies []payload) {
			round := rand.IntN(3)
			at := e.likelyTurn(height, round)
			b := content{headerOf(height, seat, at, rand.Uint64N(2)), nil}
			if c.turns[at.Place(e.size)] == seat {
				lies = append(lies, propose(c, e, seat, height, round, b))
			}
			id := e.rules.Block(height, b.header, b.body).ID
			return append(lies, c.votesBy(quorum.Seats(1+rand.IntN(3)), kinds[rand.IntN(2)], height, round, id))
		},
		"time traveller": func(c *cluster, _ *Engine, _ int, height uint64) []payload {
			round := rand.IntN(seal.MaxRound)
			return []payload{&status{active: true, round: round, polka: -1, wantProposal: true}, c.votesBy(3, seal.Precommit, height, round, blockA)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7)
			c.dealers[0].liar, c.dealers[1].liar = true, true
			for _, d := range c.dealers[2:] {
				d.network = allUp{d}
				d.start()
			}
			goal := c.work(10)
			eventually(t, "the honest have their blocks", func() bool {
				for _, d := range c.dealers[2:] {
					seat, e, height := rand.IntN(2), d.engine.Load(), d.height()+1+rand.Uint64N(2)
					for _, p := range lie(c, e, seat, height) {
						e.Receive(seat, encode(c.chain.Epoch, height, p))
					}
				}
				return c.height() >= goal
			})
			for h := uint64(firstHeight); h <= goal; h++ {
				if string(c.block(h).Header) == "junk" {
					t.Errorf("block %d is junk", h)
				}
			}
		})
	}
}

// likelyTurn returns the turn of a round, if each height before it is decided in round 0.
func (e *Engine) likelyTurn(at uint64, round int) turn.Turn {
	e.mu.Lock()
	defer e.mu.Unlock()
	h := &height{size: e.size, firstTurn: e.current.firstTurn}
	for number := e.current.number; number < at; number++ {
		h.firstTurn = h.firstTurn.AfterBlock(e.size)
	}
	return h.turn(round)
}

type allUp struct{ Network }

func (allUp) Up(int) bool { return true }

// A liar gives its proposal and prevotes to all dealers but one, and never
// precommits. The one has to get them from its peers, or no block is made.
func TestProposalWithheldFromOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.turns = []int{0, 1, 2, 3}
	c.dealers[3].noCatchUp = true
	c.setRoute(func(from, to *dealer, m *message) (time.Duration, bool) {
		v, isVotes := m.payload.(*votes)
		return 0, from.seat != 0 || to.seat != 3 && (!isVotes || v.kind == seal.Prevote)
	})
	c.start()
	c.grow(8)
}

func TestALiarCannotMakeUsKeepMuch(t *testing.T) {
	c := newCluster(t, 7)
	h := newHeight(c.chain, firstHeight)
	for i := range 300 {
		id := blockA
		id.Parts.Root[0], id.Parts.Root[1] = byte(i), byte(i>>8)
		for _, round := range []int{0, i} {
			h.addVotes(0, c.votesBy(1, seal.Prevote, firstHeight, round, id))
			h.addVotes(0, c.votesBy(3, seal.Prevote, firstHeight, round, id))
		}
	}
	kept := 0
	for _, t := range h.tallies {
		kept += len(t.unchecked) + len(t.camps)
	}
	if kept > 2*(roundsAhead+1) || h.crowd != 0 {
		t.Errorf("two liars made us keep %d things and aim for round %d", kept, h.crowd)
	}
}

func seeds(c *cluster) []*message {
	b := content{[]byte("header"), []byte("body")}
	var list []*message
	for _, p := range []payload{
		c.votesBy(1<<1, seal.Prevote, firstHeight, 0, seal.BlockID{}),
		c.votesBy(7, seal.Prevote, firstHeight, 1, blockA),
		&votes{seal.Precommit, 0, blockA, 3 << 62, make([]sign.Signature, 2)},
		&proposal{round: 2, polka: 1, content: b},
		&status{active: true, round: 1, polka: 0, wantProposal: true, wantBlock: blockA},
		&b,
		&verdict{sealtest.Sign(c.chain, c.keys[:2], firstHeight, b.header, b.body), b},
	} {
		list = append(list, &message{c.chain.Epoch, firstHeight, p})
	}
	return list
}

// FuzzMessage gives each message that decodes to a running engine.
func FuzzMessage(f *testing.F) {
	c := newCluster(f, 4)
	c.measured = true
	c.dealers[0].start()
	e := c.dealers[0].engine.Load()
	wiretest.Fuzz(f, func(t *testing.T, m *message) {
		for seat := -1; seat <= 4; seat++ {
			e.update(func(time.Time) { clear(e.peers) })
			e.Receive(seat, encode(m.epoch, m.height, m.payload))
		}
		if len(e.Failed()) > 0 {
			t.Fatal(<-e.Failed())
		}
	}, seeds(c)...)
}

// A proposal that cites a polka which never was is neither checked nor refused.
// Its size must not buy it time.
func TestAnEmptyCitationHoldsUpNoRound(t *testing.T) {
	c := newCluster(t, 4)
	patience := func(bodySize int) time.Duration {
		e := &Engine{cfg: c.dealers[0].config(), size: 4}
		e.cfg.Network = allUp{}
		e.current = newHeight(c.chain, firstHeight)
		e.schedule()
		d, now := newDriver(e, e.current), time.Now()
		d.enter(1, now)
		d.h.addProposal(machine.Proposal{Round: 1, Polka: 0, Block: &machine.Block{ID: blockA, Body: make([]byte, bodySize)}}, now)
		clock := &alarm{now, now.Add(time.Hour)}
		d.giveProposal(d.round, new(effects))
		d.awaitProposal(d.round, clock, new(effects))
		return clock.next.Sub(now)
	}
	if small, large := patience(1), patience(MaxBody); large > small {
		t.Errorf("it is waited for %v, and a small one for %v", large, small)
	}
}

// Votes of a far round are not kept, so liars could have them checked without end,
// under the engine's lock, and never be caught at a forgery.
func TestVotesOfFarRoundsAreCheckedRarely(t *testing.T) {
	c := newCluster(t, 7)
	h := newHeight(c.chain, firstHeight)
	e := &Engine{cfg: c.dealers[6].config(), size: 7, current: h, next: newHeight(c.chain, firstHeight+1), peers: make([]limits, 7)}
	now, checked := time.Now(), 0
	for round := 100; round < 1100; round++ {
		now = now.Add(time.Millisecond)
		e.dispatch(0, &message{c.chain.Epoch, firstHeight, c.votesBy(3, seal.Prevote, firstHeight, round, blockA)}, now, new(effects))
		if h.reached[1] == round {
			checked++
		}
	}
	if checked == 0 || checked > 20 {
		t.Errorf("%d of one liar's messages were checked in a second", checked)
	}
}
