package handover

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A referee keeps the counting rule of docs/spec/keys.md, and checks the promise that rests
// on it. To count, it looks only at what has happened to each node, and never at what the
// thief knows. The simulator calls taken, stepped and counts, which do nothing on a nil referee.
type referee struct {
	m     *sim
	thief *thief

	records map[*node]*record
	bornMs  map[sign.PublicKey]uint64 // when each true node key was made; the thief's are not here
	tallies []*tally                  // one for each attempt that has named winners
	sitting *tally
	over    bool // more than f have counted somewhere, so nothing is promised any more
	checked int  // the number of blocks, writes and stolen keys at the last full check
}

// A record is what has happened to one node.
type record struct {
	exposed, lockedOut bool
	sinceMs            uint64 // when it last became either
	copiedAfter        uint64 // the draws that had ended when it was last copied
	impersonated       bool   // the ledger's entry is not of its making

	seen     int // the highest block whose effects are on its disk
	keyFiles int // the versions of its key file that have been searched for new keys

	attempt uint64 // in which the ledger last took a rekey of it
	rekeys  int    // taken since that attempt opened, or since a reset
}

// A tally is the count of one attempt's winners, and of the committee that they may become.
type tally struct {
	attempt   uint64
	winners   []*node
	counted   quorum.Seats
	offers    [quorum.MaxSeats]*Offer
	committee *committee.Committee // nil unless it closed
	dealt     quorum.Seats         // seats whose true node can open all the chosen re-sharings
}

func (m *sim) newReferee(th *thief) *referee {
	r := &referee{m: m, thief: th, records: map[*node]*record{}, bornMs: map[sign.PublicKey]uint64{}}
	for _, nd := range m.nodes {
		r.records[nd] = new(record)
		r.noteBirths(nd)
	}
	m.referee = r
	return r
}

func (r *referee) noteBirths(nd *node) {
	rec := r.records[nd]
	for ; rec.keyFiles < len(nd.keyFiles); rec.keyFiles++ {
		for _, key := range decode[ratchet.File](r.m.t, nd.keyFiles[rec.keyFiles]).Keys() {
			r.noteBirth(key.Public())
		}
	}
}

func (r *referee) noteBirth(key sign.PublicKey) {
	if _, known := r.bornMs[key]; !known {
		r.bornMs[key] = r.m.nowMs
	}
}

// running returns the tally of a state's attempt, or nil if that has no winners.
func (r *referee) running(s *State) *tally {
	if len(s.winners) == 0 {
		return nil
	}
	if len(r.tallies) == 0 || r.tallies[len(r.tallies)-1].attempt != s.number {
		t := &tally{attempt: s.number}
		for _, winner := range s.winners {
			t.winners = append(t.winners, r.m.byKey[winner.Key])
		}
		r.tallies = append(r.tallies, t)
	}
	return r.tallies[len(r.tallies)-1]
}

// counts reports whether a seat of the sitting committee counts as faulty.
func (r *referee) counts(seat int) bool {
	return r != nil && (r.over || slices.ContainsFunc(r.tallies, func(t *tally) bool {
		return t.committee != nil && t.committee.Epoch == r.m.epoch() && t.counted.Has(seat)
	}))
}

// live reports whether, as of a state, an attempt is yet to end or its committee sits.
func (t *tally) live(s *State) bool {
	return t.attempt > s.number || t.attempt == s.number && s.phase != Idle || t.committee != nil && t.committee.Epoch == s.sitting.Epoch
}

// lateKey returns the node key with which a seat votes, if it offered no keys in time.
func (t *tally) lateKey(seat int) (_ sign.PublicKey, late bool) {
	if t.committee == nil || t.offers[seat] != nil {
		return sign.PublicKey{}, false
	}
	return t.committee.Seats[seat].Signing, true
}

// charge counts a node wherever it has won a seat and applies says so. It counts it
// nowhere, and returns false, if that would make more than f anywhere.
func (r *referee) charge(nd *node, applies func(*tally) bool) bool {
	r.running(r.m.head())
	hit := slices.DeleteFunc(slices.Clone(r.tallies), func(t *tally) bool { return t.winners[nd.seat] != nd || !applies(t) })
	if slices.ContainsFunc(hit, func(t *tally) bool { return (t.counted | 1<<nd.seat).Len() > r.m.n.Faulty() }) {
		return false
	}
	for _, t := range hit {
		t.counted.Add(nd.seat)
	}
	return true
}

// allowCopy is the third case of the rule: a copy counts wherever the node has yet to erase its keys.
func (r *referee) allowCopy(nd *node) bool {
	rec := r.records[nd]
	seen := r.m.blocks[rec.seen].state
	unerased := func(t *tally) bool {
		key, late := t.lateKey(nd.seat)
		stillVotes := func(other *tally) bool { same, _ := other.lateKey(nd.seat); return same == key && other.live(seen) }
		// A node that is locked out cannot rekey, which is how a late winner erases its voting key from its key file.
		stuck := rec.lockedOut && slices.ContainsFunc(decode[ratchet.File](r.m.t, nd.keyFile()).Keys(), func(k *sign.PrivateKey) bool { return k.Public() == key })
		return t.live(seen) || late && (stuck || key == seen.NodeKey(nd.Key) || slices.ContainsFunc(r.tallies, stillVotes))
	}
	if !r.charge(nd, unerased) {
		return false
	}
	rec.exposed, rec.sinceMs, rec.copiedAfter = true, r.m.nowMs, r.m.head().drawsEnded()
	return true
}

// allowRestore is the first case: a lost data folder counts, and a lost key file does for a late winner.
func (r *referee) allowRestore(nd *node, files snapshot) bool {
	data, key := !bytes.Equal(files.disk, nd.disk()), !bytes.Equal(files.keyFile, nd.keyFile())
	harmed := func(t *tally) bool { _, late := t.lateKey(nd.seat); return t.live(r.m.head()) && (data || key && late) }
	if !r.charge(nd, harmed) {
		return false
	}
	if key {
		r.lockOut(nd)
	}
	return true
}

func (r *referee) lockOut(nd *node) {
	rec := r.records[nd]
	rec.lockedOut, rec.sinceMs, nd.disturbed = true, r.m.nowMs, true
}

func (r *referee) suspect(nd *node) bool { return r.records[nd].exposed || r.records[nd].lockedOut }

// keyed is the second case: a seat has just got its keys.
func (r *referee) keyed(t *tally, seat int) {
	if r.suspect(t.winners[seat]) {
		t.counted.Add(seat)
		r.over = r.over || t.counted.Len() > r.m.n.Faulty()
	}
}

// taken is told of each note that the ledger takes, of the state after it, and of any offer that came with it.
func (r *referee) taken(note []byte, s *State, offered quorum.Seats) {
	if r == nil {
		return
	}
	if rekey := RekeyIn(note); rekey != nil {
		nd := r.m.byKey[rekey.Node]
		r.rekeyed(nd, rekey, s)
		// A seat in escrow gets keys twice: at the closing, and with its late offer.
		if offer := new(LateOffer); wire.Unmarshal(rekey.Payload, offer) == nil && s.origin.late[nd.seat] == offer.Key {
			r.keyed(r.sitting, nd.seat)
		}
	}
	t := r.running(s)
	if n := decode[Note](r.m.t, note); kinds[n.Body.kind()].incoming && r.thief.keys[n.Sender] != nil && !t.counted.Has(n.Seat) && !r.over {
		r.m.t.Fatalf("the ledger took the thief's %s for seat %d, which does not count", n.Kind(), n.Seat)
	}
	for seat := range offered.Each() {
		t.offers[seat] = s.offers[seat]
		r.keyed(t, seat)
	}
	if s.Closing() == nil {
		return
	}
	t.committee, r.sitting = s.Closing(), t
	for seat := range (r.m.n.All() &^ s.offered).Each() {
		r.keyed(t, seat)
	}
	for seat := range s.offered.Each() {
		if k := r.secretsOf(t, seat); k != nil && len(newRescue(&origin{keys: s.resharingKeys(), deals: s.chosenDeals()}, k).gaps) == 0 {
			t.dealt.Add(seat)
		}
	}
}

func (r *referee) rekeyed(nd *node, n *Rekey, s *State) {
	rec := r.records[nd]
	r.noteBirths(nd)
	if rec.attempt != s.number || n.IsReset() {
		rec.attempt, rec.rekeys = s.number, 0
	}
	if !n.IsReset() {
		rec.rekeys++
	}
	// A rekey after which an attempt opens is counted in that attempt here, and before it by the ledger.
	if rec.rekeys > ratchet.Allowance+1 {
		r.m.t.Fatalf("the ledger has taken %d rekeys of %s in attempt %d", rec.rekeys, nd.Name, s.number)
	}
	holdsNote := func(file []byte) bool {
		pending := decode[ratchet.File](r.m.t, file).Pending
		return pending != nil && pending.Note.Hash(s.rules.Ledger) == n.Hash(s.rules.Ledger)
	}
	// A note from a key file that has since been lost is still the node's own, and a restored file may bring it back.
	awaited := holdsNote(nd.keyFile())
	rec.impersonated = !awaited && !slices.ContainsFunc(nd.keyFiles, holdsNote)
	switch {
	case awaited:
		if r.bornMs[n.Next] > rec.sinceMs {
			rec.exposed, rec.lockedOut = false, false
		}
	case r.suspect(nd), n.IsReset() && r.thief.keys[nd.OperatorKey] != nil, n.IsReset() && r.thief.keys[n.Next] != nil && r.bornMs[n.Next] > 0:
		// The last is a copy of a reset that the node never got onto the ledger.
		r.lockOut(nd)
	case !r.over:
		r.m.t.Fatalf("the ledger took a %s that %s has not saved, though it is neither exposed nor locked out", n.Kind(), nd.Name)
	}
}

// stepped is told when all that a node's step had to write is on its disk.
func (r *referee) stepped(nd *node) {
	if r == nil {
		return
	}
	r.noteBirths(nd)
	if rec := r.records[nd]; nd.p.saved.Progress == r.m.blocks[nd.height].state.progress {
		rec.seen = max(rec.seen, nd.height)
	}
}

// secretsOf returns a seat's secrets from the disk of its true node, or nil.
func (r *referee) secretsOf(t *tally, seat int) *Secrets {
	for _, k := range secretsOn(r.m.t, t.winners[seat].disk()) {
		if k.Epoch == t.committee.Epoch && k.signs(t.committee.Seats[seat].Signing) {
			return k
		}
	}
	return nil
}

// check holds the simulation against the promise, after a step.
func (r *referee) check() {
	if r.over || r.sitting == nil {
		return
	}
	changes := len(r.m.blocks) + len(r.thief.keys)
	for _, nd := range r.m.nodes {
		changes += len(nd.disks) + len(nd.keyFiles)
		if r.noteBirths(nd); nd.p != nil && nd.height == len(r.m.blocks)-1 {
			r.checkHeard(nd)
		}
	}
	if changes != r.checked {
		r.checked = changes
		r.checkThief()
		r.checkSeats()
	}
}

// checkHeard checks a running node that has seen every block.
func (r *referee) checkHeard(nd *node) {
	m, rec := r.m, r.records[nd]
	held := slices.ContainsFunc(nd.p.key.Keys(), func(k *sign.PrivateKey) bool { return k.Public() == m.head().NodeKey(nd.Key) })
	if (rec.impersonated || !held) && !nd.p.LockedOut() {
		m.t.Fatalf("%s raises no alarm, though the ledger's entry for it is not its own", nd.Name)
	}
	if rec.lockedOut {
		return
	}
	if pending := nd.p.key.Pending; pending != nil {
		if err := m.head().Screen((&Rekey{pending.Note}).Encode()); err != nil && !nd.p.LockedOut() {
			m.t.Fatalf("the ratchet of %s stands still, with no alarm: %v", nd.Name, err)
		}
		return
	}
	nd.disturbed = false
	if rec.exposed && m.head().drawsEnded() > rec.copiedAfter {
		m.t.Fatalf("%s has nothing more to say, and is still exposed by a copy from before the last draw", nd.Name)
	}
}

// checkThief checks that the thief has no key that the rule does not pay for.
func (r *referee) checkThief() {
	m, th := r.m, r.thief
	for _, nd := range m.nodes {
		if !r.suspect(nd) && th.keys[m.head().NodeKey(nd.Key)] != nil {
			m.t.Fatalf("the thief has the key of %s, which is not exposed", nd.Name)
		}
	}
	for seat := range (m.n.All() &^ r.sitting.counted).Each() {
		if th.resharing[m.head().origin.late[seat]] != nil {
			m.t.Fatalf("the thief can open the releases of seat %d, which does not count", seat)
		}
	}
	for _, t := range r.tallies {
		for seat := range (m.n.All() &^ t.counted).Each() {
			votes := t.committee != nil && th.keys[t.committee.Seats[seat].Signing] != nil
			if offer := t.offers[seat]; votes || offer != nil && th.resharing[offer.Resharing] != nil {
				m.t.Fatalf("the thief has keys of seat %d in attempt %d, which does not count", seat, t.attempt)
			}
		}
	}
}

// checkSeats checks that the seats that do not count can all vote, and hold the vault key between them.
func (r *referee) checkSeats() {
	m, t, holders := r.m, r.sitting, 0
	for seat := range (m.n.All() &^ t.counted).Each() {
		nd, voting, k := t.winners[seat], t.committee.Seats[seat].Signing, r.secretsOf(t, seat)
		isVoting := func(key *sign.PrivateKey) bool { return key.Public() == voting }
		votes := k != nil || slices.ContainsFunc(decode[ratchet.File](m.t, nd.keyFile()).Keys(), isVoting)
		if nd.p != nil && nd.height == len(m.blocks)-1 {
			keys := nd.p.Keys(m.epoch())
			shown := slices.ContainsFunc(nd.p.Shown(), isVoting)
			votes = votes && shown && keys != nil && isVoting(keys.Signing)
		}
		if !votes {
			m.t.Fatalf("%s cannot vote in epoch %d, where it does not count", nd.Name, m.epoch())
		}
		if k != nil && t.dealt.Has(seat) {
			holders++
		}
	}
	if holders < m.n.Threshold() {
		m.t.Fatalf("the vault key is lost: %d seats that do not count have shares of epoch %d", holders, m.epoch())
	}
}
