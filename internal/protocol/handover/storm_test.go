package handover

import (
	"bytes"
	"flag"
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/draw"
)

var seeds = flag.Uint64("seeds", 100, "storms to simulate among 4 seats; half as many among 7, and one in 100 among 64")

// storm runs a ledger through faults that the seed picks, with f pools lying or
// losing disks. Then the weather clears, but the liars stay, and all must come right.
func storm(t testing.TB, seed uint64, n quorum.Size) *sim {
	m := newSim(t, seed, n, 2, 40_000)
	m.trades = seed % 3 * 8_000
	var faulty quorum.Seats
	for _, seat := range m.rng.Perm(int(n))[:n.Faulty()] {
		faulty.Add(seat)
	}
	liars := []liar{
		silent{}, impostor{}, accuser{}, nagger{}, parrot{}, staggerer{friends: faulty, lastMs: new(uint64)},
		spoiler{n.All()}, spoiler{quorum.Seats(m.rng.Uint64()) & n.All()}, spoiler{1 << m.rng.IntN(int(n))}, nil, nil, nil,
	}
	for _, nd := range m.nodes {
		if faulty.Has(nd.seat) {
			nd.liar, nd.fragile = liars[m.rng.IntN(len(liars))], true
		}
	}
	some := func(most float64) float64 { return most * m.rng.Float64() }
	m.weather = weather{
		loss: some(0.4), lag: some(0.7), crash: some(0.01), tornStep: some(0.2), wipe: some(0.02),
		outage: some(0.02), call: some(0.02), jump: some(0.05), delayMs: m.rng.Uint64N(4_000),
	}
	m.run(90_000)

	m.weather, m.halted = weather{}, false
	round := m.head().round
	m.until("new round", 180_000, func() bool { return m.head().sitting.Round > round && m.whole() })
	key, c := m.checkKey(), m.head().sitting
	if c.Round > 1 {
		// The draw has one outcome, whoever took part in it.
		r := draw.Round{Ledger: m.rules.Ledger, Number: c.Round}
		value, _ := r.Partial(&vault.Share{Secret: key.Draw}).Value.Decode()
		if seed := r.Seed(1, []group.Point{value}); seed != c.Seed {
			t.Fatalf("round %d has a seed that the draw key does not give", c.Round)
		}
		for seat, winner := range draw.Winners(c.Seed, m.pools) {
			if c.Seats[seat].Node != winner {
				t.Fatalf("seat %d did not go to its winner", seat)
			}
		}
	}
	m.run(26_000) // crashed nodes are back within 15 s
	for _, nd := range m.nodes {
		for _, k := range secretsOn(t, nd.disk()) {
			if k.Epoch < c.Epoch {
				t.Fatalf("%s keeps secrets of epoch %d in epoch %d", nd.Name, k.Epoch, m.epoch())
			}
		}
	}
	return m
}

func TestStorms(t *testing.T) {
	for n, count := range map[quorum.Size]uint64{4: *seeds, 7: *seeds / 2, 64: *seeds / 100} {
		for seed := range count {
			t.Run(fmt.Sprintf("n=%d/seed=%d", n, seed), func(t *testing.T) {
				t.Parallel()
				if m := storm(t, seed, n); !bytes.Equal(wire.Marshal(m.replay()), wire.Marshal(m.head())) {
					t.Fatal("a replay of the blocks gives another state")
				}
			})
		}
	}
}

func TestStormRepeats(t *testing.T) {
	trace := func(seed uint64) (all []byte) {
		m := storm(t, seed, 7)
		for _, b := range m.blocks {
			all = append(all, bytes.Join(b.notes, nil)...)
		}
		for _, nd := range m.nodes {
			all = append(all, bytes.Join(nd.disks, nil)...)
		}
		return all
	}
	if one := trace(3); !bytes.Equal(one, trace(3)) || bytes.Equal(one, trace(4)) {
		t.Fatal("a run is not a function of its seed")
	}
}
