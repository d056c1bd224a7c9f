package handover

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

const (
	stepMs  = 250
	dayMs   = 86_400_000
	startMs = 1_800_000_000_000

	// briefRenewalMs lets renewals mix with draws and faults in a short run.
	briefRenewalMs = 3_000
)

// A sim runs real participants on a simulated ledger, network, disk and clock. The
// ledger is ideal, since ordering has tests of its own, but nodes see it late.
type sim struct {
	t      testing.TB
	source *rand.ChaCha8
	rng    *rand.Rand
	rules  Rules
	n      quorum.Size
	pools  [][]committee.Node
	nodes  []*node // pool by pool
	byKey  map[sign.PublicKey]*node

	nowMs   uint64
	blocks  []block // by height
	packets []packet
	refused []error // what liars were blamed for
	weather weather

	trades  uint64 // that the ledger has saved, which sets the length of a notice
	halted  bool   // the ledger makes no blocks
	rushing bool   // liars' notes come first in each block
	call    bool   // the authority calls a round in the next block
	aheadMs uint64 // the next proposer's lie about the time
	hold    func(from *node, n *Note) bool
	referee *referee // nil unless the test keeps the counting rule
}

// weather is the rate of each mishap, for each packet or for each node and step.
type weather struct {
	loss, lag, crash, tornStep, wipe, outage, call, jump float64
	delayMs                                              uint64
}

type block struct {
	env   Env
	epoch uint64
	call  bool
	notes [][]byte
	state *State // after the block
}

type packet struct {
	from, to *node // to is nil for the ledger
	atMs     uint64
	body     []byte
}

type node struct {
	committee.Node
	seat               int
	founding, operator *sign.PrivateKey
	liar               liar
	redealt            *Note  // the liar's last re-sharing
	fragile            bool   // may lose its disk, and so counts as faulty
	disturbed          bool   // its key was lost, restored or used by a thief, so it may raise the alarm
	cutUntilMs         uint64 // it sees no new block until then, and is not heard

	p         *Participant // nil while down
	height    int
	upAtMs    uint64
	unready   bool
	flaky     bool     // a bit has flipped in its memory, so it may be blamed
	crammedIn uint64   // an epoch, or 0
	disks     [][]byte // every version of the secrets file
	keyFiles  [][]byte // and of the key file
	spare     []byte
	said      map[slot][]byte // since the disk was last lost
}

// A slot is a place for which a node may sign only one thing.
type slot struct {
	kind               uint8 // of note, or 0 for an offer
	generation, number uint64
}

func (nd *node) disk() []byte { return nd.disks[len(nd.disks)-1] }

func (nd *node) keyFile() []byte { return nd.keyFiles[len(nd.keyFiles)-1] }

func newSim(t testing.TB, seed uint64, n quorum.Size, poolSize int, roundMs uint64) *sim {
	id := digest.Sum("test", digest.U64(seed))
	m := &sim{t: t, source: rand.NewChaCha8(id), rules: Rules{Ledger: id, RoundMs: roundMs, RenewalMs: briefRenewalMs}, n: n, nowMs: startMs}
	m.rng, m.byKey, m.pools = rand.New(m.source), map[sign.PublicKey]*node{}, make([][]committee.Node, n)
	founders := &committee.Committee{Version: escrowVersion, First: 1, Seed: id}
	for seat := range m.pools {
		for i := range poolSize {
			nd := &node{seat: seat, founding: m.signingKey(), operator: m.signingKey(), disks: [][]byte{nil}, said: map[slot][]byte{}}
			first := ratchet.First(m.signingKey())
			nd.keyFiles = [][]byte{first.Marshal()}
			nd.Node = committee.Node{Name: fmt.Sprintf("node-%d-%d", seat, i), Key: first.ID, OperatorKey: nd.operator.Public()}
			m.nodes, m.pools[seat], m.byKey[nd.Key] = append(m.nodes, nd), append(m.pools[seat], nd.Node), nd
		}
		founders.Seats = append(founders.Seats, committee.Seat{Node: m.pools[seat][0], Signing: m.byKey[m.pools[seat][0].Key].founding.Public()})
	}
	m.blocks = []block{{state: New(m.rules, founders, m.pools)}}
	return m
}

// reshare returns a sitting dealer's re-sharing of some shares, which alter may change before it is proved.
func (m *sim) reshare(s *State, dealer int, shares *Pair, alter ...func(*Resharing)) *Resharing {
	r, e := s.Reshare(dealer, shares, m.source)
	for _, change := range alter {
		change(r)
		r.Proof = vault.ProveKnowledge(s.Scope().ProofContext(dealer, r, s.sitting.Version), &e)
	}
	return r
}

// foundedAsShipped is founded with a schedule, the true wait for a renewal, and one node for each seat.
func foundedAsShipped(t testing.TB, n quorum.Size, version uint32, roundMs uint64) *sim {
	m := newSim(t, 1, n, 1, roundMs)
	m.rules.RenewalMs = RenewalMs
	founders := *m.head().sitting
	founders.Version = version
	m.blocks[0].state = New(m.rules, &founders, m.pools)
	m.untilEpoch(1, 5_000)
	return m
}

// founded returns a calm ledger in epoch 1, with no schedule.
func founded(t testing.TB, n quorum.Size, poolSize int) *sim {
	m := newSim(t, 1, n, poolSize, 0)
	m.untilEpoch(1, 5_000)
	return m
}

func (m *sim) signingKey() *sign.PrivateKey {
	var seed [32]byte
	m.source.Read(seed[:])
	return sign.KeyFromSeed(seed)
}

func (m *sim) head() *State          { return m.blocks[len(m.blocks)-1].state }
func (m *sim) epoch() uint64         { return m.head().sitting.Epoch }
func (m *sim) dealer(seat int) *node { return m.byKey[m.head().sitting.Seats[seat].Key] }
func (m *sim) winner(seat int) *node { return m.byKey[m.head().winners[seat].Key] }
func (m *sim) chance(p float64) bool { return p > 0 && m.rng.Float64() < p }

func (m *sim) env() Env {
	last := m.blocks[len(m.blocks)-1].env
	return Env{Height: last.Height + 1, TimeMs: max(last.TimeMs, m.nowMs+m.aheadMs), Trades: m.trades, Pools: m.pools}
}

func (m *sim) run(ms uint64) {
	for end := m.nowMs + ms; m.nowMs < end; {
		m.step()
	}
}

// until runs until done, and returns how long that took.
func (m *sim) until(what string, limitMs uint64, done func() bool) uint64 {
	m.t.Helper()
	start := m.nowMs
	for !done() {
		if m.nowMs-start >= limitMs {
			m.t.Fatalf("no %s within %d ms: epoch %d, %+v", what, limitMs, m.epoch(), m.head().Status())
		}
		m.step()
	}
	return m.nowMs - start
}

func (m *sim) untilEpoch(epoch, limitMs uint64) uint64 {
	m.t.Helper()
	return m.until(fmt.Sprint("epoch ", epoch), limitMs, func() bool { return m.epoch() >= epoch })
}

func (m *sim) untilPhase(phase Phase) {
	m.t.Helper()
	m.until(phase.String(), 20_000, func() bool { return m.head().phase == phase })
}

func (m *sim) step() {
	m.nowMs += stepMs
	if m.chance(m.weather.outage) {
		m.halted = !m.halted
	}
	if m.chance(m.weather.jump) {
		m.aheadMs = m.rng.Uint64N(10_000)
	}
	m.call = m.call || m.chance(m.weather.call)

	var notes, later []packet
	m.rng.Shuffle(len(m.packets), func(i, j int) { m.packets[i], m.packets[j] = m.packets[j], m.packets[i] })
	packets := m.packets
	m.packets = nil
	for _, p := range packets {
		switch {
		case p.atMs > m.nowMs:
			later = append(later, p)
		case p.to == nil:
			notes = append(notes, p)
		case p.to.p != nil:
			out, err := p.to.p.Receive(m.blocks[p.to.height].state, p.from.Key, p.body)
			m.blame(p.from, err)
			m.act(p.to, out)
		}
	}
	m.packets = append(m.packets, later...)
	if !m.halted {
		m.propose(notes)
	}
	for _, nd := range m.nodes {
		m.stepNode(nd)
	}
}

// propose makes a block if there is anything to put in it.
func (m *sim) propose(notes []packet) {
	b := block{env: m.env(), epoch: m.epoch(), call: m.call, state: m.head().Clone()}
	if b.call {
		b.state.Call(b.env)
	}
	if m.rushing {
		lies := slices.DeleteFunc(slices.Clone(notes), func(p packet) bool { return p.from.liar == nil })
		notes = append(lies, slices.DeleteFunc(notes, func(p packet) bool { return p.from.liar != nil })...)
	}
	if due := b.state.Due(b.env); due != nil {
		notes = slices.Insert(notes, m.rng.IntN(len(notes)+1), packet{body: due})
	}
	for _, p := range notes {
		before, offered := b.state.progress, b.state.offered
		err := b.state.Apply(p.body, b.env)
		if m.blame(p.from, err); err == nil {
			b.notes = append(b.notes, p.body)
			m.referee.taken(p.body, b.state, b.state.offered&^offered)
		} else if b.state.progress != before {
			m.t.Fatalf("a refused note changed the state: %v", err)
		}
	}
	if first := b.env.Height == m.head().sitting.First; len(b.notes) == 0 && !b.call && !first {
		return
	}
	for dealer := range b.state.struck.Each() {
		if m.dealer(dealer).liar == nil && !m.referee.counts(dealer) {
			m.t.Fatalf("honest dealer %d was struck out", dealer)
		}
	}
	if next := b.state.Closing(); next != nil {
		if old := b.state.sitting; old.Epoch > 0 && (next.Vault[0] != old.Vault[0] || next.Draw[0] != old.Draw[0]) {
			m.t.Fatalf("epoch %d has other public keys", next.Epoch)
		}
		b.state.Advance()
	}
	m.blocks, m.call, m.aheadMs = append(m.blocks, b), false, 0
}

func (m *sim) blame(from *node, err error) {
	if err == nil || errors.Is(err, code.Replayed) || errors.Is(err, code.Unavailable) || errors.Is(err, code.Throttled) && from != nil && from.disturbed {
		return
	}
	if from == nil || from.liar == nil && !from.flaky {
		m.t.Fatalf("an honest node was blamed: %v", err)
	}
	m.refused = append(m.refused, err)
}

func (m *sim) stepNode(nd *node) {
	if nd.p != nil && m.chance(m.weather.crash) {
		m.crash(nd, m.rng.Uint64N(15_000))
	}
	if nd.fragile && m.chance(m.weather.wipe) {
		m.rollBack(nd, m.rng.IntN(2)*m.rng.IntN(len(nd.disks)))
	}
	if nd.p == nil {
		if m.nowMs < nd.upAtMs {
			return
		}
		nd.p = m.restart(nd, nd.disk())
	}
	// It steps after every block, and believes that it has caught up a little early.
	for cut := m.nowMs < nd.cutUntilMs; nd.p != nil; {
		if nd.height < len(m.blocks)-1 && !cut && !m.chance(m.weather.lag) {
			nd.height++
		}
		b, near := &m.blocks[nd.height], nd.height+4 >= len(m.blocks)
		m.act(nd, nd.p.Step(b.state, Input{NowMs: m.nowMs, CaughtUp: near, Ready: near && !nd.unready, Crammed: nd.crammedIn == b.state.sitting.Epoch}))
		if cut || nd.height == len(m.blocks)-1 || near && m.chance(m.weather.lag) {
			break
		}
	}
	if nd.p != nil && nd.liar != nil {
		nd.liar.meddle(m, nd)
	}
}

func (m *sim) restart(nd *node, disk []byte) *Participant {
	p, err := NewParticipant(m.rules, decode[ratchet.File](m.t, nd.keyFile()), disk, m.source)
	if err != nil {
		m.t.Fatal(err)
	}
	p.LoadSpare(nd.spare)
	p.Found(new(*nd.founding))
	return p
}

// crash stops a node, which will come back at an earlier block and replay from there.
func (m *sim) crash(nd *node, downMs uint64) {
	nd.p, nd.upAtMs, nd.height = nil, m.nowMs+downMs, m.rng.IntN(nd.height+1)
}

// rollBack restarts a node on an earlier version of its disk. Version 0 is empty.
func (m *sim) rollBack(nd *node, version int) {
	m.crash(nd, 0)
	nd.disks = append(nd.disks, nd.disks[version])
	clear(nd.said)
}

// write adds a version of a file, and reports whether the node outlived that.
func (m *sim) write(nd *node, versions *[][]byte, content []byte) bool {
	if content == nil {
		return true
	}
	torn := m.chance(m.weather.tornStep)
	if !torn || m.chance(0.5) {
		*versions = append(*versions, content)
	}
	if torn {
		m.crash(nd, m.rng.Uint64N(2_000))
	}
	return !torn
}

// offers reports whether a note carries an offer.
func offers(n *Note) bool {
	rekey, ok := n.Body.(*Rekey)
	return ok && rekey.Offer() != nil
}

// sayOnce fails the test if a node has sent other bytes in the same slot.
func (m *sim) sayOnce(nd *node, at slot, note []byte, what string) {
	if earlier, ok := nd.said[at]; ok && !bytes.Equal(earlier, note) {
		m.t.Fatalf("%s made a second %s, number %d", nd.Name, what, at.number)
	}
	nd.said[at] = note
}

// checkSaved fails the test if a node sends a rekey or a reset that its key file does not hold.
func (m *sim) checkSaved(nd *node, note []byte) {
	pending := decode[ratchet.File](m.t, nd.keyFile()).Pending
	if pending == nil || !bytes.Equal((&Rekey{pending.Note}).Encode(), note) {
		m.t.Fatalf("%s sent a %s that it has not saved", nd.Name, RekeyIn(note).Kind())
	}
}

func (m *sim) act(nd *node, out Output) {
	if !m.write(nd, &nd.disks, out.Save) || !m.write(nd, &nd.keyFiles, out.KeyFile) {
		return
	}
	if out.Spare != nil {
		nd.spare = out.Spare
	}
	m.referee.stepped(nd)
	if nd.p.LockedOut() && !nd.disturbed {
		m.t.Fatalf("%s raised the alarm, though nobody has touched its key", nd.Name)
	}
	if s := m.blocks[nd.height].state; out.KeysChanged {
		if keys := nd.p.Keys(s.sitting.Epoch); keys != nil {
			m.checkKeys(nd, s, keys)
		}
	}
	if out.Reset != nil {
		m.checkSaved(nd, out.Reset)
		m.transmit(nd, nil, out.Reset)
	}
	if out.Rekey != nil {
		m.checkSaved(nd, out.Rekey)
		out.Notes = append(out.Notes, out.Rekey)
	}
	for _, note := range out.Notes {
		n := decode[Note](m.t, note)
		switch body := n.Body.(type) {
		case *Resharing:
			m.sayOnce(nd, slot{kindResharing, 0, n.Attempt}, note, "re-sharing")
		case *Rekey:
			n.Seat = nd.seat
			m.sayOnce(nd, slot{kindRekey, body.Generation, body.Count}, note, "rekey")
			if offer, s := body.Offer(), m.blocks[nd.height].state; offer != nil && s.phase == Keying && offer.proven(s.Scope(), nd.seat) {
				m.sayOnce(nd, slot{0, body.Generation, s.number}, note, "offer")
				if out.KeyFile != nil && !slices.ContainsFunc(secretsOn(m.t, nd.disk()), func(k *Secrets) bool { return k.signs(offer.Signing) }) {
					m.t.Fatalf("%s offered keys that it has not saved", nd.Name)
				}
			}
		}
		if m.hold != nil && m.hold(nd, n) || nd.liar != nil && !nd.liar.forge(m, nd, n) {
			continue
		}
		if nd.liar != nil && n.Body.kind() != kindRekey {
			note = Scope{m.rules.Ledger, n.Epoch, n.Attempt}.Sign(n.Seat, m.key(nd, n.Sender), n.Body)
		}
		m.transmit(nd, nil, note)
	}
	for _, message := range out.Direct {
		if nd.liar != nil {
			message.Body = m.garble(message.Body)
		}
		m.transmit(nd, m.byKey[message.To.Key], message.Body)
	}
}

func (m *sim) transmit(from, to *node, body []byte) {
	if m.nowMs >= from.cutUntilMs && !m.chance(m.weather.loss) {
		m.packets = append(m.packets, packet{from, to, m.nowMs + m.rng.Uint64N(m.weather.delayMs+1), body})
	}
}

// post signs and sends a note in the current attempt.
func (m *sim) post(nd *node, body Body) { m.transmit(nd, nil, m.sign(nd, body)) }

func (m *sim) sign(nd *node, body Body) []byte {
	s := m.head()
	return s.Scope().Sign(nd.seat, m.signerOf(s, nd, body), body)
}

// signerOf returns the key under which the ledger takes a body from a node.
func (m *sim) signerOf(s *State, nd *node, body Body) *sign.PrivateKey {
	switch {
	case body.kind() == kindAsk:
		return m.key(nd, s.NodeKey(nd.Key))
	case kinds[body.kind()].incoming && s.offered.Has(nd.seat):
		return m.key(nd, s.offers[nd.seat].Signing)
	}
	return m.key(nd, s.sitting.Seats[nd.seat].Signing)
}

// key returns a secret that was ever on a node's disk, or else its founding key.
func (m *sim) key(nd *node, public sign.PublicKey) *sign.PrivateKey {
	for _, disk := range slices.Backward(nd.disks) {
		for _, k := range secretsOn(m.t, disk) {
			if k.signs(public) {
				return sign.KeyFromSeed(k.Signing)
			}
		}
	}
	for _, file := range slices.Backward(nd.keyFiles) {
		for _, key := range decode[ratchet.File](m.t, file).Keys() {
			if key.Public() == public {
				return key
			}
		}
	}
	return nd.founding
}

// offer returns a rekey of a node that carries an offer of the caller's.
func (m *sim) offer(nd *node, o *Offer) []byte {
	e := m.head().keys.Entry(nd.Key)
	r := Rekey{ratchet.Note{Node: nd.Key, Position: ratchet.Position{Generation: e.Generation, Count: e.Count + 1}, Payload: wire.Marshal(o)}}
	r.Sign(m.rules.Ledger, m.key(nd, e.Key), m.signingKey())
	return r.Encode()
}

func (m *sim) checkKeys(nd *node, s *State, keys *Keys) {
	seat := s.sitting.Seats[keys.Seat]
	var delivery group.Point
	if keys.Delivery != nil {
		delivery.BaseMul(keys.Delivery)
	}
	if seat.Key != nd.Key || seat.Signing != keys.Signing.Public() || seat.Delivery != delivery.Encode() && (keys.Vault != nil || !s.origin.inEscrow(keys.Seat)) {
		m.t.Fatalf("%s has keys that are not those of seat %d in epoch %d", nd.Name, keys.Seat, s.sitting.Epoch)
	}
	if keys.Vault != nil && !s.vault.Hold(keys.Vault) {
		m.t.Fatalf("%s has a wrong vault share in epoch %d", nd.Name, s.sitting.Epoch)
	}
}

// shares returns a dealer's shares of the current epoch from its disk, or nil.
func (m *sim) shares(nd *node) *Pair {
	for _, k := range secretsOn(m.t, nd.disk()) {
		if k.Seated && k.Epoch == m.epoch() {
			return k.Shares
		}
	}
	return nil
}

// whole reports whether every honest dealer has its shares.
func (m *sim) whole() bool {
	for seat := range int(m.n) {
		if nd := m.dealer(seat); nd.liar == nil && m.shares(nd) == nil {
			return false
		}
	}
	return true
}

// checkKey rebuilds both keys from honest dealers' disks, which only a test may do.
func (m *sim) checkKey() (key Pair) {
	m.t.Helper()
	held := map[int]Pair{}
	for seat := range int(m.n) {
		if nd := m.dealer(seat); nd.liar == nil && m.shares(nd) != nil && len(held) < m.n.Threshold() {
			held[seat] = *m.shares(nd)
		}
	}
	if key = atZero(held); !m.isKey(key) {
		m.t.Fatalf("%d honest dealers of epoch %d do not hold the keys", len(held), m.epoch())
	}
	return key
}

func (m *sim) isKey(key Pair) bool {
	public, c := vault.Commit(group.Poly{key.Vault, key.Draw}), m.head().sitting
	return public[0] == c.Vault[0] && public[1] == c.Draw[0]
}

func atZero(points map[int]Pair) (sum Pair) {
	var seats quorum.Seats
	for seat := range points {
		seats.Add(seat)
	}
	weights := group.Lagrange(seats)
	for seat := range seats.Each() {
		sum.addScaled(&weights[0], new(points[seat]))
		weights = weights[1:]
	}
	return sum
}

// replay folds every block into a second State, by way of a snapshot now and then.
func (m *sim) replay() *State {
	s := m.blocks[0].state.Clone()
	for i, b := range m.blocks[1:] {
		if i%16 == 5 {
			s = decode[State](m.t, wire.Marshal(s))
		}
		b.applyTo(m.t, s)
	}
	return s
}

func (b *block) applyTo(t testing.TB, s *State) {
	if b.call {
		s.Call(b.env)
	}
	for _, note := range b.notes {
		if err := s.Apply(note, b.env); err != nil {
			t.Fatalf("block %d does not replay: %v", b.env.Height, err)
		}
	}
	if s.Closing() != nil {
		s.Advance()
	}
}

func secretsOn(t testing.TB, disk []byte) []*Secrets {
	if disk == nil {
		return nil
	}
	return decode[Saved](t, disk).Secrets
}

func decode[T any, P wire.Pointer[T]](t testing.TB, data []byte) P {
	v := P(new(T))
	if err := wire.Unmarshal(data, v); err != nil {
		t.Fatal(err)
	}
	return v
}
