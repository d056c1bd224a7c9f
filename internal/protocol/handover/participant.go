package handover

import (
	"io"
	"slices"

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

// Input is what a node knows about itself.
type Input struct {
	NowMs    uint64 // its own clock
	TipMs    uint64 // the time of the State's last block, which wrong clocks may have dated ahead
	CaughtUp bool   // the State is at the ledger's head, as far as it can tell
	Ready    bool   // it is caught up and holds its seat's columns; implies CaughtUp
	Crammed  bool   // unordered batches have taken all of a gateway's room, which only the epoch's end frees
	// Busy puts off the routine rekey after a draw, which is never urgent.
	Busy bool

	// Rekeys has, by seat, the hashes of the rekeys that wait on a dealer's agenda from winners that have yet to offer.
	Rekeys map[int]digest.Hash
}

// Output is what a node must do, in this order.
type Output struct {
	// NewlySeated says that the node has a seat in the State's epoch, and has signed
	// nothing in it. The node must durably begin its record of what it signs before Save
	// and KeyFile, and must not vote until both are durable. NewlySeated is then never
	// set for that epoch again, so a record that is missing later is known to be lost.
	NewlySeated bool
	// KeysWereSaved says that the new seat's keys are those of its offer, and so have long been
	// durable. The node may then take batches and answer readers before anything else is done.
	KeysWereSaved bool
	// Save, if not nil, must replace the secrets file durably before anything is
	// sent, from this Output or a later one. The caller then clears it.
	Save []byte
	// KeyFile, if not nil, must then replace the node's key file in the same way. The order
	// matters: the secrets may hold a copy of a key that this file no longer does.
	KeyFile []byte
	// Spare, if not nil, must replace the spare of the node's keys after Save, and durably
	// before anything is sent. Only the operator's key opens it.
	Spare []byte
	// KeysChanged says that Keys now answers differently for some epoch.
	KeysChanged bool
	// Notes go to the sitting dealers, and Direct to the nodes named. Both may be
	// lost: they are repeated for as long as they are needed.
	Notes  [][]byte
	Direct []Message
	// Rekey goes to the dealers in RekeyTo, and Reset to the gateways, because a node that is
	// locked out has no standing with the dealers. They are repeated likewise.
	Rekey, Reset []byte
	RekeyTo      quorum.Seats
}

// A Message is an encoded Opening on its way to one node. The link must be
// private and must authenticate its sender.
type Message struct {
	To   committee.Seat
	Body []byte
}

// A Participant is one node's side of every handover. It decides when each of the node's
// secrets is made and erased: its node keys, and its keys for each epoch. It is not for concurrent use.
type Participant struct {
	key      *ratchet.File
	founding *sign.PrivateKey // nil unless given, and after epoch 0
	rand     io.Reader
	saved    Saved
	spare    ratchet.Spare

	dirty, keyDirty bool   // saved, or key, is ahead of the disk
	out             Output // being gathered

	tenure  *tenure // nil until the first Step that is not a replay
	duties  duties
	verdict ratchet.Verdict
	courier courier
}

// A tenure is a node's place in the sitting committee.
type tenure struct {
	epoch     uint64
	seated    bool
	seat      int
	founder   bool     // it votes with the founding key
	secrets   *Secrets // nil for a founder, or if it lost them
	rescue    *rescue  // not nil while its shares wait for its peers
	shareless timer    // runs from when it first could have asked for shares
	answers   answers
}

// NewParticipant resumes from the last Output.Save, or starts afresh if saved is empty. It takes
// over key, which has only its ID if the key file is lost.
func NewParticipant(rules Rules, key *ratchet.File, saved []byte, rand io.Reader) (*Participant, error) {
	p := &Participant{key: key, rand: rand, saved: Saved{Ledger: rules.Ledger, Identity: key.ID}}
	p.verdict, _ = key.Follow(rules.Ledger, nil)
	if len(saved) == 0 {
		return p, nil
	}
	if err := wire.Unmarshal(saved, &p.saved); err != nil {
		return nil, code.Malformed.Errorf("secrets file: %v", err)
	}
	if p.saved.Ledger != rules.Ledger || p.saved.Identity != key.ID {
		return nil, code.BadConfig.Errorf("the secrets file belongs to another ledger or another node")
	}
	p.saved.Reshared = slices.Clone(p.saved.Reshared)
	return p, nil
}

// Found hands over the key that a founder signs with in epoch 0, to be erased when
// that ends. Call it before the first Step.
func (p *Participant) Found(key *sign.PrivateKey) { p.founding = key }

// Step says what to do now. Call it after every block and a few times a second,
// with a State that holds only blocks that are durable on the node's own disk.
//
// A State older than one that the node has acted on is taken for a replay: the
// node then posts nothing, and keeps the secrets that it will need further on.
func (p *Participant) Step(s *State, in Input) Output {
	if s.progress >= p.saved.Progress {
		p.saved.Progress = s.progress
		if p.tenure == nil || p.tenure.epoch != s.sitting.Epoch {
			p.takeSeat(s)
		}
		p.followKey(s, max(in.NowMs, in.TipMs)) // after takeSeat, which may need the key that this erases
		if sc := s.Scope(); p.duties.scope != sc || p.duties.over != (s.phase == Idle) {
			p.duties = duties{scope: sc, over: s.phase == Idle}
			p.dropUnused(s)
		}
		if in.CaughtUp || in.Ready {
			p.plead(s, in.NowMs)
			p.post(s, in)
		} else if p.verdict == ratchet.Resetting {
			// Until the ledger has its reset the node is a stranger, whom a flood can keep from catching up.
			p.postRekey(s, in)
		}
		p.keepSpare(s)
		p.tenure.answers.renew(in.NowMs)
	}
	// The closing block puts the next committee's shares on the ledger. Waiting for that
	// committee to sign would let whoever cuts this node off keep its old share alive.
	p.destroy(func(k *Secrets) bool { return k.Epoch < s.sitting.Epoch })
	return p.flush()
}

func (p *Participant) flush() Output {
	out := p.out
	if p.dirty {
		out.Save = p.saved.Marshal()
	}
	if p.keyDirty {
		out.KeyFile = p.key.Marshal()
	}
	p.out, p.dirty, p.keyDirty = Output{}, false, false
	return out
}

// takeSeat finds the node's place in a new epoch, and computes its shares.
func (p *Participant) takeSeat(s *State) {
	t := &tenure{epoch: s.sitting.Epoch}
	p.endRescue()
	p.tenure, p.out.KeysChanged = t, true
	if p.founding != nil && !s.founding() {
		clear(p.founding[:])
		p.founding = nil
	}
	t.seat, t.seated = s.sitting.SeatOf(p.key.ID)
	if !t.seated {
		return
	}
	seat := &s.sitting.Seats[t.seat]
	if s.founding() {
		t.founder = p.founding != nil && p.founding.Public() == seat.Signing
		if !p.saved.Founder {
			p.saved.Founder, p.dirty, p.out.NewlySeated = true, true, true
		}
		return
	}
	t.secrets = p.find(func(k *Secrets) bool { return k.Epoch == t.epoch && k.Seat == t.seat && k.signs(seat.Signing) })
	if !s.origin.offered(t.seat) {
		p.voteWithNodeKey(t, seat.Signing)
	}
	if t.secrets == nil || seat.Keyless() {
		return
	}
	if !t.secrets.Seated {
		t.secrets.Seated, p.dirty, p.out.NewlySeated = true, true, true
		p.out.KeysWereSaved = s.origin.offered(t.seat)
	}
	if t.secrets.Shares == nil {
		p.beginRescue(s)
	}
}

// voteWithNodeKey seats a late winner, if its key file has the seat's voting key, still or by a reset. It
// copies that key to the epoch's secrets, because the next rekey erases it from the file.
func (p *Participant) voteWithNodeKey(t *tenure, voting sign.PublicKey) {
	keys := slices.Concat(p.key.Keys(), p.key.Recovered)
	i := slices.IndexFunc(keys, func(key *sign.PrivateKey) bool { return key.Public() == voting })
	if i < 0 {
		return
	}
	recovered := slices.Contains(p.key.Recovered, keys[i])
	if p.key.Voted < t.epoch {
		// A reset does not know that the node has voted, but the epoch's secrets do.
		voted := t.secrets != nil && recovered
		p.key.Voted, p.keyDirty, p.out.NewlySeated = t.epoch, true, !voted
	}
	if t.secrets == nil {
		t.secrets = &Secrets{Epoch: t.epoch, Seat: t.seat, Seated: true, Late: true, Position: p.key.Position, Signing: keys[i].Seed()}
		if recovered { // the key is older than the reset, so the node asks for a renewal
			t.secrets.Position = ratchet.Position{}
		}
		t.secrets.Resharing = group.RandomScalar(p.rand)
		mustRead(p.rand, t.secrets.Storage[:])
		p.saved.Secrets, p.dirty = append(p.saved.Secrets, t.secrets), true
	}
}

// LastSeated returns the last epoch in which the node's files show that it has sat, or 0.
// The node had stored every block of the epochs before that one.
func (p *Participant) LastSeated() uint64 {
	epoch := p.key.Voted
	for _, k := range p.saved.Secrets {
		if k.Seated {
			epoch = max(epoch, k.Epoch)
		}
	}
	return epoch
}

// dropUnused destroys what was made for attempts that are over and did not seat it.
func (p *Participant) dropUnused(s *State) {
	running := func(attempt uint64) bool { return attempt == s.number && s.phase != Idle }
	p.destroy(func(k *Secrets) bool { return !k.Seated && !running(k.Attempt) })
	var n Note
	if len(p.saved.Reshared) > 0 && (wire.Unmarshal(p.saved.Reshared, &n) != nil || !running(n.Attempt)) {
		p.saved.Reshared, p.dirty = nil, true
	}
}

func (p *Participant) destroy(doomed func(*Secrets) bool) {
	p.saved.Secrets = slices.DeleteFunc(p.saved.Secrets, func(k *Secrets) bool {
		if !doomed(k) {
			return false
		}
		if p.tenure != nil && p.tenure.secrets == k {
			p.endRescue()
			p.tenure.secrets = nil
		}
		p.dirty, p.out.KeysChanged = true, p.out.KeysChanged || k.Seated
		k.Erase()
		return true
	})
}

func (p *Participant) find(match func(*Secrets) bool) *Secrets {
	if i := slices.IndexFunc(p.saved.Secrets, match); i >= 0 {
		return p.saved.Secrets[i]
	}
	return nil
}

// Keys returns a copy of the node's keys for an epoch, which the caller erases when
// it is done. It returns nil if the node had no seat, or its keys are lost or
// destroyed. A new epoch's keys are known from the first Step in that epoch.
func (p *Participant) Keys(epoch uint64) *Keys {
	if t := p.tenure; t != nil && t.epoch == epoch && t.founder {
		return &Keys{Seat: t.seat, Signing: new(*p.founding)}
	}
	k := p.find(func(k *Secrets) bool { return k.Seated && k.Epoch == epoch })
	if k == nil {
		return nil
	}
	keys := &Keys{Seat: k.Seat, Signing: sign.KeyFromSeed(k.Signing), Storage: k.Storage}
	if delivery := k.DeliverySecret(); delivery != nil {
		keys.Delivery = new(*delivery)
	}
	if k.Shares != nil {
		keys.Vault = &vault.Share{Seat: k.Seat, Secret: k.Shares.Vault}
	}
	return keys
}

// Shown returns copies of the keys by which the node's links have their standing: its node
// keys, and the voting keys of its latest seats and offers. The caller erases them.
func (p *Participant) Shown() []*sign.PrivateKey {
	const latest = 3 // the sitting epoch's and an offer's, with one to spare
	var keys []*sign.PrivateKey
	for _, key := range p.key.Keys() {
		keys = append(keys, new(*key))
	}
	if p.founding != nil {
		keys = append(keys, new(*p.founding))
	}
	for _, k := range p.saved.Secrets[max(0, len(p.saved.Secrets)-latest):] {
		keys = append(keys, sign.KeyFromSeed(k.Signing))
	}
	return keys
}
