package fetch

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// seated returns a bench of 600 nodes, of which the first 64 are dealers.
func seated() *bench {
	b, dealers := newBench(600, 0), new(committee.Committee)
	for _, n := range b.nodes[:64] {
		dealers.Seats = append(dealers.Seats, committee.Seat{Node: n})
	}
	b.SetCommittee(b.now, dealers)
	return b
}

// answerSlowly has each node answer a question and a request after a delay.
func (b *bench) answerSlowly(nodes []committee.Node, delay time.Duration) {
	for _, n := range nodes {
		b.Add(Want{Priority: Blocks, Bytes: 1, Sources: [][]committee.Node{{n}}})
		b.run(delay, always(silence))
		b.run(10*time.Millisecond, always(Whole))
		b.Timed(b.now, n.Key, delay)
	}
}

// costOfAStall returns how long a search waits for a silent node before it asks another.
func (b *bench) costOfAStall() time.Duration {
	b.asked = nil
	search := b.Add(Want{Priority: Manifests, Bytes: 1, Sources: [][]committee.Node{b.nodes[100:102]}})
	b.run(3*time.Second, always(silence))
	b.Drop(search)
	b.run(10*time.Millisecond, always(refusal))
	return b.asked[1].began.Sub(b.asked[0].began)
}

// This is F2. The node has heard from f lying dealers and from lying standbys, and from nobody else.
func TestLiarsAloneCannotMakeALinkSeemLong(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 980 * time.Millisecond} {
		b := seated()
		for range 2 {
			b.answerSlowly(b.nodes[64:100], delay)
			b.answerSlowly(b.nodes[:21], delay)
		}
		if cost := b.costOfAStall(); cost > time.Second || b.Far() {
			t.Errorf("after answers in %v, a liar costs %v", delay, cost)
		}
	}
}

func TestALinkIsLongOnlyWhileNoDealerIsPrompt(t *testing.T) {
	const trip = 600 * time.Millisecond
	for name, prompt := range map[string]func(*bench){
		"with an answer": func(b *bench) { b.Timed(b.now, b.nodes[63].Key, time.Millisecond) },
		"with a piece": func(b *bench) {
			b.Add(Want{Priority: Manifests, Bytes: 1, Sources: [][]committee.Node{b.nodes[63:64]}})
			b.run(20*time.Millisecond, always(Whole))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := seated()
			b.Timed(b.now, b.nodes[63].Key, trip) // the one honest dealer
			b.answerSlowly(b.nodes[:21], 980*time.Millisecond)
			if cost := b.costOfAStall(); cost != time.Second+trip {
				t.Errorf("on a long link a liar costs %v", cost)
			}
			prompt(b)
			b.answerSlowly(b.nodes[:21], 980*time.Millisecond)
			if cost := b.costOfAStall(); cost > time.Second || b.Far() {
				t.Errorf("after a dealer was prompt, a liar costs %v", cost)
			}
		})
	}
}

func TestAPeerThatDrawsOutItsHandshakeIsLate(t *testing.T) {
	const trip = 600 * time.Millisecond
	for _, c := range []struct {
		trip, handshake time.Duration
		excused         bool
	}{{trip, 3 * trip, true}, {trip, 7 * trip, false}, {time.Millisecond, 3 * trip, false}} {
		b := seated()
		for _, n := range b.nodes[:64] {
			b.Timed(b.now, n.Key, c.trip)
		}
		b.Add(Want{Priority: Manifests, Bytes: 1, Sources: [][]committee.Node{b.nodes[:1]}})
		b.run(c.handshake+c.trip, always(silence))
		b.Dialled(b.asked[0], c.handshake)
		b.run(10*time.Millisecond, always(Whole))
		if good := b.asked[0].peer.inGoodStanding(b.now); good != c.excused {
			t.Errorf("after a handshake of %v with a round trip of %v, good standing is %v", c.handshake, c.trip, good)
		}
	}
}

// The mates answer in time, but so slowly that the window shrinks to its floor.
func TestSlowCopiesOfColumnsDoNotStopAFarNodesBlocks(t *testing.T) {
	const trip, copyTakes = 600 * time.Millisecond, 1400 * time.Millisecond
	for name, c := range map[string]struct{ mates, bytes int }{
		"one column fills the window":      {1, 96 << 10},
		"each mate would take its quarter": {8, 8 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			b := seated()
			for _, n := range b.nodes[:64] {
				b.Timed(b.now, n.Key, trip)
			}
			dealers, mates := [][]committee.Node{b.nodes[:64]}, b.nodes[64:]
			for i := range 1000 {
				b.Add(Want{Priority: Columns, Height: uint64(i), Bytes: c.bytes, Parts: 22, Preferred: mates[i%c.mates:][:1], Sources: dealers})
			}
			answer := func(r *Request) Outcome {
				takes, outcome := trip, Whole
				if r.preferred {
					takes = copyTakes
				} else if r.Search.parts+1 < r.Search.Parts {
					outcome = Part
				}
				if b.now.Sub(r.began) < takes {
					return silence
				}
				return outcome
			}
			for round := range 12 {
				b.run(3*time.Second, answer)
				blocks := b.Add(Want{Priority: Blocks, Sources: dealers})
				b.run(copyTakes+trip+100*time.Millisecond, answer)
				if !blocks.over {
					t.Fatalf("in round %d, with a window of %d, blocks waited for more than the copies under way", round, b.Window())
				}
			}
		})
	}
}
