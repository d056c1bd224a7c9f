package handover

import (
	"tidewater.example/sealed/internal/ratchet"
	"tidewater.example/sealed/internal/sign"
)

// A dealer that has lost its key file still votes, but cannot offer. Any liar can then ask for a
// refresh, after which the seat votes with the node key, and a reset needs a block. So a dealer keeps
// spare copies of its node keys with its epoch's secrets, which lie in another folder.

// nodeKeys are the seeds of a node's key and of the one that follows it. Zero stands for none.
type nodeKeys [2][32]byte

// keepSpares brings a sitting dealer's spare keys up to date.
func (p *Participant) keepSpares(s *State) {
	k := p.tenure.secrets
	if k == nil {
		return
	}
	var spares nodeKeys
	defer clear(spares[:])
	if p.verdict != ratchet.Current {
		spares = p.sparesFrom(s.NodeKey(p.key.ID), s.sitting.Epoch+1)
	} else {
		spares[0] = p.key.Key.Seed()
		if p.key.Pending != nil && !p.offerHoldsPendingKey(s) {
			spares[1] = p.key.Pending.Key.Seed()
		}
	}
	if k.NodeKeys != spares {
		k.NodeKeys, p.dirty = spares, true
	}
}

// offerHoldsPendingKey reports whether the secrets of the running attempt have the spare of
// the pending key. They are saved before the offer anyway, which so waits for no second file.
func (p *Participant) offerHoldsPendingKey(s *State) bool {
	holds := func(k *Secrets) bool { return k.Attempt == s.number && seedOf(&k.NodeKeys[0], p.key.Pending.Note.Next) }
	return s.phase != Idle && p.find(holds) != nil
}

// sparesFrom returns the spare of a key and the latest one after it, from the secrets of the
// epochs up to one. It returns zeros if they have no such spare.
func (p *Participant) sparesFrom(public sign.PublicKey, epoch uint64) (spares nodeKeys) {
	var none [32]byte
	for _, k := range p.saved.Secrets {
		for i := range k.NodeKeys {
			switch seed := &k.NodeKeys[i]; {
			case k.Epoch > epoch || *seed == none:
			case seedOf(seed, public):
				spares = nodeKeys{*seed}
			case spares[0] != none:
				spares[1] = *seed
			}
		}
	}
	return spares
}

// seedOf reports whether a seed is that of a public key.
func seedOf(seed *[32]byte, public sign.PublicKey) bool {
	key := sign.KeyFromSeed(*seed)
	defer clear(key[:])
	return key.Public() == public
}
