package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/sign"
)

// If outgoing dealers came first even after they stalled, liars among them could
// delay every batch of a backlog, and with that the new committee's first block.
func TestOutgoingDealersAreAskedFirstUnlessTheyStalled(t *testing.T) {
	node := func(name string) committee.Node { return committee.Node{Name: name, Key: sign.PublicKey{2: name[0]}} }
	v := View{Committee: new(committee.Committee), Outgoing: new(committee.Committee)}
	// Seat 0 keeps its dealer, and the registry no longer lists the outgoing dealer of seat 1.
	for seat, pool := range []string{"Aa", "Bx", "Cc", "Dd"} {
		v.Pools = append(v.Pools, []committee.Node{node(pool[:1]), node(pool[1:])})
		v.Committee.Seats = append(v.Committee.Seats, committee.Seat{Node: node(pool[:1])})
		v.Outgoing.Seats = append(v.Outgoing.Seats, committee.Seat{Node: node("Abcd"[seat:][:1])})
	}
	now := time.Now()
	p := New(node("D").Key, rand.New(rand.NewPCG(1, 2)), now)
	expect := func(want string) {
		t.Helper()
		var got []byte
		for _, n := range p.Sources(now, v, 0) {
			got = append(got, n.Name...)
		}
		if string(got) != want {
			t.Errorf("the order is %s, want %s", got, want)
		}
	}
	expect("AbcdBCax")
	p.Mute(now, node("b").Key)
	expect("AcdBCaxb")
}
