package handover

import (
	"maps"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A thief runs no node. It has the ledger, the copies that it has taken, and the keys that
// it has made, and it does with them only what the real cryptography allows.
type thief struct {
	m      *sim
	sender *node // of its notes, which the ledger may refuse without failing the test

	copies    map[*node][]snapshot
	keys      map[sign.PublicKey]*sign.PrivateKey // node, voting and operators' keys
	nodeKeys  map[*node][]*sign.PrivateKey        // oldest first
	resharing map[group.Encoded]*group.Scalar
	shares    map[uint64]map[int]Pair // by epoch and seat
}

// A snapshot is a node's secrets file and key file at one moment.
type snapshot struct{ disk, keyFile []byte }

func (m *sim) newThief() *thief {
	return &thief{
		m: m, sender: &node{liar: plain{}}, copies: map[*node][]snapshot{}, keys: map[sign.PublicKey]*sign.PrivateKey{},
		nodeKeys: map[*node][]*sign.PrivateKey{}, resharing: map[group.Encoded]*group.Scalar{}, shares: map[uint64]map[int]Pair{},
	}
}

// copy takes a node's files and, if it is running, its memory.
func (th *thief) copy(nd *node) {
	th.copies[nd] = append(th.copies[nd], snapshot{nd.disk(), nd.keyFile()})
	file := decode[ratchet.File](th.m.t, nd.keyFile())
	secrets, keys := secretsOn(th.m.t, nd.disk()), slices.Concat(file.Recovered, file.Keys())
	if p := nd.p; p != nil {
		secrets, keys = append(append(secrets, p.saved.Secrets...), p.duties.secrets), slices.Concat(keys, p.key.Recovered, p.key.Keys())
		if p.tenure != nil {
			secrets = append(secrets, p.tenure.secrets)
		}
	}
	for _, key := range slices.Concat(th.openSpare(nd), keys) {
		th.keepNodeKey(nd, new(*key))
	}
	for _, k := range secrets {
		if k != nil && *k != (Secrets{}) {
			th.keepSecrets(k)
		}
	}
}

// openSpare returns the keys in a node's spare. Operators' keys never change, so the thief may yet get each one.
func (th *thief) openSpare(nd *node) []*sign.PrivateKey {
	file := &ratchet.File{ID: nd.Key}
	if nd.spare != nil {
		if err := file.Recover(th.m.rules.Ledger, nd.operator, nd.spare); err != nil {
			th.m.t.Fatal(err)
		}
	}
	return file.Recovered
}

func (th *thief) keepNodeKey(nd *node, key *sign.PrivateKey) *sign.PrivateKey {
	th.keys[key.Public()], th.nodeKeys[nd] = key, append(th.nodeKeys[nd], key)
	return key
}

func (th *thief) keepSecrets(k *Secrets) {
	signing := sign.KeyFromSeed(k.Signing)
	th.keys[signing.Public()] = signing
	th.resharing[new(group.Point).BaseMul(&k.Resharing).Encode()] = new(k.Resharing)
	if k.Shares != nil {
		th.keepShare(k.Epoch, k.Seat, *k.Shares)
	}
}

func (th *thief) keepShare(epoch uint64, seat int, share Pair) {
	if th.shares[epoch] == nil {
		th.shares[epoch] = map[int]Pair{}
	}
	th.shares[epoch][seat] = share
}

// nodeKey returns the key that the ledger lists for a node if the thief has it, and else its newest.
func (th *thief) nodeKey(nd *node) *sign.PrivateKey {
	if key := th.keys[th.m.head().NodeKey(nd.Key)]; key != nil {
		return key
	}
	return th.nodeKeys[nd][len(th.nodeKeys[nd])-1]
}

func (th *thief) send(note []byte) {
	th.m.packets = append(th.m.packets, packet{from: th.sender, body: note})
}

// rekey posts a node's next rekey under key. If next is nil, the thief makes a key.
func (th *thief) rekey(nd *node, key, next *sign.PrivateKey, offer []byte) {
	s := th.m.head()
	e := s.keys.Entry(nd.Key)
	if next == nil {
		next = th.keepNodeKey(nd, th.m.signingKey())
	}
	r := Rekey{ratchet.Note{Node: nd.Key, Position: ratchet.Position{Generation: e.Generation, Count: e.Count + 1}, Draws: s.drawsEnded(), Payload: offer}}
	r.Sign(th.m.rules.Ledger, key, next)
	th.send(r.Encode())
}

// offer returns an offer of the thief's own keys for a seat.
func (th *thief) offer(seat int) []byte {
	k := newSecrets(th.m.head().Scope(), seat, ratchet.Position{}, th.m.source)
	th.keepSecrets(k)
	return th.offerOf(seat, k)
}

func (th *thief) offerOf(seat int, k *Secrets) []byte {
	return wire.Marshal(th.m.head().Scope().Offer(seat, sign.KeyFromSeed(k.Signing), &k.Delivery, &k.Resharing))
}

// reset uses a stolen operator's key.
func (th *thief) reset(nd *node) {
	file := ratchet.Reset(th.m.rules.Ledger, nd.Key, th.m.head().keys.Entry(nd.Key).Generation+1, th.m.nowMs+dayMs, nd.operator, th.m.source)
	th.keepNodeKey(nd, file.Pending.Key)
	th.send((&Rekey{file.Pending.Note}).Encode())
}

// open returns the sub-shares of a re-sharing that the thief can unseal, given the seats' public keys.
func (th *thief) open(deal *Deal, to []group.Encoded) map[int]Pair {
	subs := map[int]Pair{}
	for seat, public := range to {
		if key := th.resharing[public]; key != nil {
			if sub, good := deal.Open(seat, key); good {
				subs[seat] = sub
			}
		}
	}
	return subs
}

// addUpShares computes a committee's shares from the ledger, for each seat whose re-sharing key the thief has.
func (th *thief) addUpShares(s *State) {
	for seat, public := range s.origin.keys {
		_, known := th.shares[s.sitting.Epoch][seat]
		if key := th.resharing[public]; key != nil && !known {
			if r := newRescue(&s.origin, &Secrets{Seat: seat, Resharing: *key}); len(r.gaps) == 0 {
				th.keepShare(s.sitting.Epoch, seat, r.sum)
			}
		}
	}
}

// lateOffer returns a late offer of a key of the thief's own.
func (th *thief) lateOffer(seat int) []byte {
	k := newSecrets(th.m.head().Scope(), seat, ratchet.Position{}, th.m.source)
	th.keepSecrets(k)
	return th.m.head().LateOffer(seat, &k.Resharing)
}

// claimEscrows asks every dealer that is up for each escrow whose late key the thief has, and adds up the shares.
func (th *thief) claimEscrows() {
	m, s := th.m, th.m.head()
	for seat := range s.origin.keys {
		_, known := th.shares[m.epoch()][seat]
		key := th.resharing[s.origin.late[seat]]
		if key == nil || known {
			continue
		}
		k := &Secrets{Epoch: m.epoch(), Seat: seat, Late: true, Resharing: *key}
		own := &Participant{tenure: &tenure{epoch: k.Epoch, seat: seat, secrets: k}}
		own.beginRescue(s)
		for i := 0; i < 2*int(m.n) && k.Shares == nil; i++ { // a second pass opens spoilt escrows
			if peer := m.dealer(i % int(m.n)); peer.p != nil && peer.p.tenure != nil {
				if reply := m.pleadWith(peer, s, seat, own.tenure.rescue.pleaTo(peer.seat, k.Epoch)); reply != nil {
					_ = own.collect(s, peer.seat, reply)
				}
			}
		}
		th.keepSecrets(k)
	}
}

// pleadWith returns a dealer's answer to a plea that seems to come from a seat, or nil.
// The dealer acts on the rest of its output, which may hold a file that it hands out only once.
func (m *sim) pleadWith(peer *node, s *State, seat int, plea *Opening) *Opening {
	peer.p.tenure.answers.heard = 0
	out, _ := peer.p.Receive(s, m.dealer(seat).Key, wire.Marshal(plea))
	replies := out.Direct
	out.Direct = nil
	m.act(peer, out)
	if len(replies) == 0 {
		return nil
	}
	return decode[Opening](m.t, replies[0].Body)
}

// opensVault tries all that the thief has against the whole ledger, lapsed attempts included.
func (th *thief) opensVault() bool {
	m, tried := th.m, map[*Deal]bool{}
	for height, b := range m.blocks {
		s := b.state
		if s.sitting.First == uint64(height)+1 {
			th.addUpShares(s)
		}
		for i, deal := range slices.Concat(s.deals, s.origin.deals) {
			if tried[deal] || deal.Scope.Epoch == 0 {
				continue
			}
			tried[deal] = true
			to := s.origin.keys
			if i < len(s.deals) {
				to = s.resharingKeys()
			}
			if subs := th.open(deal, to); len(subs) > 0 && vault.Commit(group.Poly{atZero(subs).Vault})[0] == deal.Vault[0] {
				th.keepShare(deal.Scope.Epoch, deal.Dealer, atZero(subs))
			}
		}
	}
	mixed := map[int]Pair{}
	for _, epoch := range slices.Sorted(maps.Keys(th.shares)) {
		if maps.Copy(mixed, th.shares[epoch]); m.isKey(atZero(th.shares[epoch])) || m.isKey(atZero(mixed)) {
			return true
		}
	}
	return false
}

// speak uses each seat's key that the thief has: it spoils re-sharings, and accepts all of them.
func (th *thief) speak(victims quorum.Seats) {
	m, s := th.m, th.m.head()
	th.claimEscrows()
	if s.phase != Dealing {
		return
	}
	th.addUpShares(s)
	for seat := range int(m.n) {
		share, known := th.shares[s.sitting.Epoch][seat]
		if key := th.keys[s.sitting.Seats[seat].Signing]; key != nil && known && s.wantsDeal(seat) {
			r := m.reshare(s, seat, &share, func(r *Resharing) { spoil(m, r, victims) })
			th.send(s.Scope().Sign(seat, key, r))
		}
		if key := th.keys[s.IncomingKey(seat)]; key != nil && s.chosen()&^s.accepted[seat] != 0 {
			th.send(s.Scope().Sign(seat, key, &Accept{Dealers: dealersOf(s.deals)}))
		}
	}
}

// reset returns the file that a node's operator makes. As with the real tool, its
// generation is the time of day.
func (m *sim) reset(nd *node) *ratchet.File {
	return ratchet.Reset(m.rules.Ledger, nd.Key, m.nowMs, m.nowMs+dayMs, nd.operator, m.source)
}

// resetWithSpare returns the reset of an operator that has the node's spare, if there is one.
func (m *sim) resetWithSpare(nd *node) *ratchet.File {
	file := m.reset(nd)
	if nd.spare == nil {
		return file
	}
	if err := file.Recover(m.rules.Ledger, nd.operator, nd.spare); err != nil {
		m.t.Fatal(err)
	}
	return file
}

// takeReset hands a running node a reset, which it may refuse.
func (m *sim) takeReset(nd *node, file *ratchet.File) error {
	return nd.p.TakeReset(m.blocks[nd.height].state, file, m.nowMs)
}

// restore restarts a node on other files.
func (m *sim) restore(nd *node, files snapshot) {
	m.crash(nd, 0)
	nd.disks, nd.keyFiles = append(nd.disks, files.disk), append(nd.keyFiles, files.keyFile)
	clear(nd.said)
}

// noKeyFile is what a node starts with if its key file is lost.
func (nd *node) noKeyFile() []byte { return (&ratchet.File{ID: nd.Key}).Marshal() }
