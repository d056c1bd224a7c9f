package ibft

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A bench has one machine of four at height 1, with real keys. The test plays the other seats.
type bench struct {
	stamps
	*Machine
	keys  []Keys
	order []int // the proposers of rounds 0 to 3
	time  Time
}

func (*bench) HasWork() bool { return true }
func (*bench) Up(int) bool   { return true }

// newBench returns the machine that proposes in a round.
func newBench(round int) *bench {
	b, chain, turns := new(bench), seal.Chain{Ledger: digest.Hash{1}, Keys: make([]sign.PublicKey, 4)}, Turns{Seats: 4}
	for seat := range 4 {
		key := sign.KeyFromSeed([32]byte{byte(seat)})
		chain.Keys[seat] = key.Public()
		b.keys, b.order = append(b.keys, Keys{chain, key}), append(b.order, turns.Proposer(uint64(seat)))
	}
	seat := b.order[round]
	b.Machine = New(Config{Seats: 4, Seat: seat, First: 1, Env: b, Signer: b.keys[seat], Random: rand.New(rand.NewPCG(1, 1))}, nil, Record{})
	b.give(nil)
	return b
}

// give returns all that follows from an event, with writes that take no time.
func (b *bench) give(e Event) []Action {
	b.time += ms
	actions, _ := b.Step(b.time, e)
	actions = slices.Clone(actions)
	if len(all[Save](actions)) > 0 {
		actions = append(actions, b.give(Saved{})...)
	}
	return actions
}

func (b *bench) hear(from int, p Payload) []Action {
	return b.give(Received{from, wire.Clone(&Message{Height: 1, Payload: p})})
}

func (b *bench) votes(seats quorum.Seats, kind Kind, round int, block seal.BlockID, mark int) *Votes {
	v := &Votes{Kind: kind, Round: round, Block: block, Seats: seats}
	for seat := range seats.Each() {
		v.Signed = append(v.Signed, Signed{mark, b.keys[seat].Sign(Statement{kind, 1, round, block, mark})})
	}
	return v
}

func (b *bench) others() quorum.Seats { return b.n.All() &^ only(b.cfg.Seat) }

func (b *bench) proposalOf(block *Block) *Proposal {
	return &Proposal{Signature: b.keys[b.order[0]].Sign(Statement{Propose, 1, 0, block.ID(), 0}), Block: block}
}

func all[T Action](actions []Action) (found []T) {
	for _, a := range actions {
		if a, ok := a.(T); ok {
			found = append(found, a)
		}
	}
	return found
}

// sent returns the last payload of a type that was sent, and all who got one.
func sent[T Payload](actions []Action) (payload T, to quorum.Seats) {
	for _, s := range all[Send](actions) {
		if p, ok := s.Message.Payload.(T); ok {
			payload, to = p, to|s.To
		}
	}
	return payload, to
}

func TestAStoredBlockHasASealOfTodaysFormat(t *testing.T) {
	old := stamp{}.block()
	old.Path, old.Parts = [4]digest.Hash{{1}, {2}, {3}, {4}}, seal.Parts{Count: 2, Root: digest.Hash{5}}
	for _, block := range []*Block{stamp{}.block(), old} {
		b := newBench(3)
		_, asked := sent[*Request](b.hear(b.order[0], b.votes(b.others(), Commit, 2, block.ID(), 0)))
		holders := slices.Collect(asked.Each())
		if len(holders) != fetchFrom || len(all[Store](b.hear(holders[0], stamp{salt: 1}.block()))) > 0 {
			t.Fatalf("it asked %d seats, or stored another block", len(holders))
		}
		s := all[Store](b.hear(holders[1], block))[0].Sealed.Seal()
		if err := s.Verify(b.keys[0].Chain, 1, block.Header); err != nil || !s.Covers(block.Body) {
			t.Errorf("the seal does not hold: %v", err)
		}
		if again := FromSeal(block.Header, block.Body, s).Seal(); !bytes.Equal(wire.Marshal(&again), wire.Marshal(&s)) {
			t.Error("the seal changes on its way through the machine")
		}
	}
}

// Liars and a few fast clocks are no majority, and so cannot have a block sealed that is dated ahead.
func TestADealerLocksOnlyOnADateThatMostSeatsAccept(t *testing.T) {
	for doubters, locks := range []bool{true, true, false, false} {
		b, block := newBench(3), stamp{}.block()
		b.hear(b.order[0], b.proposalOf(block))
		prepares := b.votes(b.n.All(), Prepare, 0, block.ID(), 0)
		copy(prepares.Signed[:doubters], b.votes(b.n.All(), Prepare, 0, block.ID(), 1).Signed)
		if commit, _ := sent[*Vote](b.hear(b.order[0], prepares)); (commit != nil) != locks {
			t.Errorf("beside %d doubts of 4, it sent %+v", doubters, commit)
		}
	}
}

// A countingSigner counts the batches that it checks.
type countingSigner struct {
	Signer
	checks *int
}

func (s countingSigner) Forged(height uint64, v *Votes) quorum.Seats {
	*s.checks++
	return s.Signer.Forged(height, v)
}

// A seat sends a message every millisecond for a second.
func TestALiarCannotHaveMuchCheckedOrSent(t *testing.T) {
	block := stamp{}.block()
	for name, flood := range map[string]func(b *bench, i int) Payload{
		"votes of far rounds": func(b *bench, i int) Payload {
			return &Vote{Own: *b.votes(only(b.order[0]), Prepare, i, block.ID(), 0)}
		},
		"double votes": func(b *bench, i int) Payload {
			return &Vote{Own: *b.votes(only(b.order[0]), Commit, 0, stamp{salt: uint64(i)}.block().ID(), 0)}
		},
		"false seals": func(b *bench, i int) Payload { return &Votes{Commit, i, block.ID(), b.others(), make([]Signed, 3)} },
		"one quorum":  func(b *bench, _ int) Payload { return b.votes(b.others(), Prepare, 0, block.ID(), 0) },
		"proposals":   func(b *bench, i int) Payload { return b.proposalOf(stamp{salt: uint64(i)}.block()) },
		"statuses":    func(_ *bench, i int) Payload { return &Status{Round: i, Wish: i, Active: true, Stage: Proposed} },
	} {
		b, checks, sends := newBench(3), 0, 0
		b.cfg.Signer = countingSigner{b.cfg.Signer, &checks}
		for i := range 1000 {
			sends += len(all[Send](b.hear(b.order[0], flood(b, i))))
		}
		if checks > 3 || sends > 10 || b.r > 0 {
			t.Errorf("%s cost %d checks and %d sends, and led to round %d", name, checks, sends, b.r)
		}
	}
}

func TestOnlyAClosingSealIsSentOnToAll(t *testing.T) {
	for closes := range uint8(2) {
		b, block := newBench(3), stamp{closes: closes}.block()
		b.hear(b.order[0], b.proposalOf(block))
		actions := b.hear(b.order[0], b.votes(b.others(), Commit, 0, block.ID(), 0))
		if _, to := sent[*Votes](actions); to != b.others()*quorum.Seats(closes) {
			t.Errorf("closes: %d; the seal went to %b", closes, to)
		}
		b.give(Stored{1, all[Store](actions)[0].Sealed})
		b.time += second
		if goesOn := len(b.give(nil)) > 0; goesOn != (closes == 0) {
			t.Errorf("closes: %d; the machine goes on: %v", closes, goesOn)
		}
	}
}

func TestAProposerFetchesTheBlockOfAReportedLock(t *testing.T) {
	b, block := newBench(1), stamp{}.block()
	lock := b.votes(b.others(), Prepare, 0, block.ID(), 0)
	var actions []Action
	for seat := range b.others().Each() {
		b.hear(seat, &Status{Round: 1, Wish: 1, Active: true})
	}
	for seat := range b.others().Each() {
		actions = append(actions, b.hear(seat, &Vote{*b.votes(only(seat), Report, 1, seal.BlockID{}, 1), lock})...)
	}
	_, asked := sent[*Request](actions)
	if asked.Len() != fetchFrom || len(all[Compose](actions)) > 0 {
		t.Fatalf("it asked %d seats, or made a new block", asked.Len())
	}
	p, _ := sent[*Proposal](b.hear(slices.Collect(asked.Each())[0], block))
	if p == nil || p.Block.ID() != block.ID() || !b.justified(p) {
		t.Errorf("it proposed %+v", p)
	}
}

func TestALockThatNobodyCanProveHoldsUpNoProposer(t *testing.T) {
	b := newBench(1)
	var actions []Action
	for seat, mark := range map[int]int{b.order[0]: 1, b.order[2]: 0, b.order[3]: 0} {
		b.hear(seat, &Status{Round: 1, Wish: 1, Active: true})
		actions = append(actions, b.hear(seat, &Vote{Own: *b.votes(only(seat), Report, 1, seal.BlockID{}, mark)})...)
	}
	if len(all[Compose](actions)) != 1 {
		t.Error("it did not make one new block")
	}
}

func TestOnlyGenuineDoubleVotesAreAccused(t *testing.T) {
	one, other := stamp{}.block(), stamp{salt: 1}.block()
	for _, kind := range []Kind{Prepare, Commit} {
		for _, forged := range []bool{false, true} {
			b := newBench(0)
			liar := b.order[1]
			first, second := b.votes(only(liar), kind, 0, one.ID(), 0), b.votes(only(liar), kind, 0, other.ID(), 0)
			if forged {
				first.Signed[0].Signature[0]++
			}
			actions := slices.Concat(b.hear(liar, &Vote{Own: *first}), b.hear(liar, &Vote{Own: *second}), b.hear(liar, &Vote{Own: *second}))
			if got := len(all[Accuse](actions)); got > 1 || (got == 0) != forged {
				t.Errorf("kind %d, forged %v: %d accusations", kind, forged, got)
			}
		}
	}
	b := newBench(3)
	b.hear(b.order[0], b.proposalOf(one))
	if len(all[Accuse](b.hear(b.order[0], b.proposalOf(other)))) != 1 {
		t.Error("two proposals are not accused")
	}
	b = newBench(3)
	b.hear(b.order[0], b.votes(b.others(), Prepare, 0, one.ID(), 0))
	if len(all[Accuse](b.hear(b.order[0], b.votes(b.others(), Prepare, 0, other.ID(), 0)))) != 3 {
		t.Error("the signers of two quorums are not all accused")
	}
}

func TestAProposalIsSentAgainOnlyOnRequestAndNotOften(t *testing.T) {
	b := newBench(0)
	b.give(Composed{1, 0, stamp{}.block()})
	b.time += 10 * second
	if p, _ := sent[*Proposal](b.hear(b.order[1], &Status{Wish: 1, Active: true})); p != nil {
		t.Error("a seat that is only slow got a second copy")
	}
	copies := 0
	for range 100 {
		_, to := sent[*Proposal](b.hear(b.order[1], &Request{Item: TheProposal}))
		copies += to.Len()
	}
	if copies != 1 {
		t.Errorf("100 requests got %d copies", copies)
	}
}

func TestASignatureHoldsForOneStatementAlone(t *testing.T) {
	b, id := newBench(0), stamp{}.block().ID()
	signed := make(map[string]Statement)
	for _, chain := range []seal.Chain{{}, {Epoch: 1}, {Ledger: digest.Hash{1}}} {
		for i := range 16 * int(kinds) {
			s := Statement{Kind(i / 16), uint64(1 + i&1), 1 + i>>1&1, id, i >> 2 & 1}
			s.Block.Hash[0] += byte(i >> 3 & 1)
			if s.Kind == Commit && s.Mark != 0 {
				continue // it cannot be encoded
			}
			text := string(Keys{Chain: chain}.bytes(s))
			if rival, ok := signed[text]; ok {
				t.Errorf("%+v is signed like %+v", s, rival)
			}
			signed[text] = s
		}
	}
	v := b.votes(b.n.All(), Prepare, 0, id, 1)
	v.Signed[2].Mark = 0
	if forged := b.keys[0].Forged(1, v); forged != only(2) {
		t.Errorf("with one doubt taken off, the forged seats are %b", forged)
	}
}

func TestAnyFPlusOneTurnsHaveDifferentProposersAndEachLapHasAll(t *testing.T) {
	for _, n := range []quorum.Size{4, 5, 7, 64} {
		turns, first := Turns{Seats: n, Seed: digest.Hash{1}}, quorum.Seats(0)
		seatsOf := func(from, count int) (seats quorum.Seats) {
			for i := range count {
				seats.Add(turns.Proposer(uint64(from + i)))
			}
			return seats
		}
		for turn := range 100 * int(n) {
			if seatsOf(turn, n.Threshold()).Len() != n.Threshold() || seatsOf(turn-turn%int(n), int(n)) != n.All() {
				t.Fatalf("%d seats: a proposer comes twice near turn %d", n, turn)
			}
			first |= seatsOf(turn-turn%int(n), 1)
		}
		if first.Len() < n.Quorum() {
			t.Errorf("only %d of %d seats ever begin a lap", first.Len(), n)
		}
	}
}

func (b *bench) samples() []Payload {
	block := stamp{}.block()
	prepares, reports := b.votes(b.others(), Prepare, 0, block.ID(), 0), b.votes(b.others(), Report, 1, seal.BlockID{}, 1)
	return []Payload{
		b.proposalOf(block), prepares, &Request{ABlock, block.ID()}, &Request{Item: TheSeal}, &Status{1, 2, true, Prepared},
		&Vote{*reports.of(b.order[0]), prepares}, &Vote{Own: *prepares.of(b.order[0])},
		&Proposal{Round: 1, Block: block, Reports: reports, Prepares: prepares}, b.votes(b.others(), Commit, 0, block.ID(), 0), block,
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	id, one := stamp{}.block().ID(), []Signed{{}}
	for name, p := range map[string]Payload{
		"a wish for an earlier round":    &Status{Round: 2, Wish: 1},
		"an unknown stage":               &Status{Stage: Passed + 1},
		"an unknown item":                &Request{Item: items},
		"an unknown kind":                &Votes{Kind: kinds, Block: id},
		"a quorum of proposals":          &Votes{Kind: Propose, Block: id},
		"reports alone":                  &Votes{Kind: Report},
		"too few signatures":             &Votes{Prepare, 0, id, 3, one},
		"a commit with a mark":           &Votes{Commit, 0, id, 1, []Signed{{Mark: 1}}},
		"a prepare for no block":         &Votes{Prepare, 0, seal.BlockID{}, 1, one},
		"a report with a block":          &Vote{Own: Votes{Report, 1, id, 1, one}},
		"a report of its own round":      &Vote{Own: Votes{Report, 1, seal.BlockID{}, 1, []Signed{{Mark: 2}}}},
		"a lock that is not named":       &Vote{Votes{Report, 1, seal.BlockID{}, 1, one}, &Votes{Kind: Prepare, Block: id}},
		"a vote of nobody":               &Vote{Own: Votes{Kind: Prepare, Block: id}},
		"a proposal without its reports": &Proposal{Round: 1, Block: new(Block)},
		"prepares of the proposal's own": &Proposal{Block: new(Block), Prepares: &Votes{Kind: Prepare, Block: id}},
	} {
		if wire.Unmarshal(wire.Marshal(&Message{Payload: p}), new(Message)) == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestTheLargestMessageFits(t *testing.T) {
	v := &Votes{Kind: Prepare, Block: stamp{}.block().ID(), Seats: quorum.Size(64).All(), Signed: make([]Signed, 64)}
	p := &Proposal{Round: 1, Block: NewBlock(make([]byte, MaxHeader), make([]byte, MaxBody)), Reports: v, Prepares: v}
	if size := len(wire.Marshal(&Message{Payload: p})); size > MaxMessage {
		t.Errorf("it has %d bytes", size)
	}
}

func FuzzAMessageHasOneEncoding(f *testing.F) {
	for _, p := range newBench(1).samples() {
		f.Add(wire.Marshal(&Message{Height: 1, Payload: p}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Message
		if wire.Unmarshal(data, &m) == nil && !bytes.Equal(wire.Marshal(&m), data) {
			t.Error("it is encoded otherwise")
		}
	})
}

// A script is a list of senders, pauses and messages.
type script [][]byte

func (s *script) Code(c *wire.Codec) {
	wire.Each(c, (*[][]byte)(s), 32, func(step *[]byte) { c.Bytes(step, 4<<10) })
}

func FuzzNoMessagesStopAMachine(f *testing.F) {
	b := newBench(1)
	var steps script
	for _, p := range b.samples() {
		for _, from := range []int{b.order[0], b.order[2]} {
			steps = append(steps, wire.Append([]byte{byte(from), 1}, &Message{Height: 1, Payload: p}))
		}
	}
	for i := range steps {
		f.Add(wire.Marshal(new(steps[i:])))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var steps script
		if wire.Unmarshal(data, &steps) != nil {
			return
		}
		b := newBench(1)
		for _, step := range steps {
			m := new(Message)
			if len(step) < 2 || wire.Unmarshal(step[2:], m) != nil {
				continue
			}
			b.time += Time(step[1]) * 25 * ms
			for _, s := range all[Send](b.give(Received{int(int8(step[0])), m})) {
				if err := wire.Unmarshal(wire.Marshal(s.Message), new(Message)); err != nil {
					t.Errorf("it sends what others refuse: %v", err)
				}
			}
		}
	})
}
