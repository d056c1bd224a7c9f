package ibft

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
)

// Every honest vote is needed after the waits have grown, and links mislead: honest dealers hear of each
// other only through the rest, liars seem dead to some of them, or honest dealers have just returned.
func TestMisleadingLinksStallNothing(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"unlinked beside the dead": {Seats: 4, Faulty: dead, NoBlocks: true, Unlinked: inPairs},
		"unlinked beside lockers":  {Seats: 7, Faulty: locker, NoBlocks: true, Unlinked: inPairs},
		"liars that seem dead":     {Seats: 7, Faulty: mute, NoBlocks: true, Flap: toHalf},
		"a shifting partition":     {Seats: 4, Faulty: dead, Shift: second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc.Row, sc.Outage, sc.For = 1, 8*second, 2*second
			if got := holds(t, sc, 10*second); sc.NoBlocks && got.LongestWait <= LeastWait {
				t.Errorf("the waits never grew: %v", got)
			}
		})
	}
}

func TestOrderingGoesOnThoughEveryHonestDealerLacksALink(t *testing.T) {
	t.Parallel()
	scenarios := make(map[string]scenario)
	for _, seats := range []int{7, sized(16, 64)} {
		for _, faulty := range []fault{dead, mute, quick, mix} {
			scenarios[fmt.Sprint(seats, " ", faulty)] = scenario{Seats: seats, Faulty: faulty, Unlinked: inARing, For: 10 * second}
		}
	}
	allHold(t, 10*second, scenarios)
}

func (b *bench) relayed(author, signer, to int, serial uint64, p Payload) *Relayed {
	r := &Relayed{Author: author, To: only(to), Serial: serial, Payload: p}
	v, _ := r.vote()
	r.Signature = b.keys[signer].Sign(v.Statement(1, 0))
	return r
}

func TestARelayCanNeitherForgeNorRepeatNorRedirect(t *testing.T) {
	b := newBench(3)
	author, relay, other, own := b.order[0], b.order[1], b.order[2], b.order[3]
	for _, r := range []*Relayed{
		b.relayed(author, author, own, 2, &Status{Wish: 1}),
		b.relayed(author, author, own, 2, &Status{Wish: 2}),
		b.relayed(author, author, other, 3, &Status{Wish: 3}),
		b.relayed(author, relay, own, 4, &Status{Wish: 4}),
	} {
		b.hear(relay, r)
	}
	if b.wishes[author] != 1 || b.ignored[relay] == 0 || b.ignored[author] != 0 {
		t.Errorf("the author's wish is taken to be %d, and seats are ignored until %v", b.wishes[author], b.ignored[:4])
	}
	nested := &Relayed{Payload: &Relayed{Payload: new(Status)}}
	if Parse(wire.Marshal(&Message{Payload: nested})).Payload != nil {
		t.Error("a relayed message may hold another")
	}
}

func TestOneAuthorSpendsOnlyItsOwnBudgetAtARelay(t *testing.T) {
	b := newBench(3)
	passedOn := func(author, count int) (passed int) {
		for serial := range uint64(count) {
			_, to := sent[*Relayed](b.hear(author, b.relayed(author, author, b.order[2], serial+1, NewBlock(nil, make([]byte, relayedPerSecond/8)))))
			passed += to.Len()
		}
		return passed
	}
	if flood, honest := passedOn(b.order[0], 30), passedOn(b.order[1], 1); flood > 8 || honest != 1 {
		t.Errorf("it passed on %d of a flood, and %d of one message after it", flood, honest)
	}
}
