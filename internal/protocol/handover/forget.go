package handover

import "slices"

// Forget erases from memory the secrets of the epochs before first. It is for a node that knows
// those epochs to be over, although its State has not come so far.
func (p *Participant) Forget(first uint64) {
	p.destroy(func(k *Secrets) bool { return k.Epoch < first })
}

// Void erases from memory the keys for an attempt that is known to have lapsed, although the State has not come so far.
func (p *Participant) Void(attempt uint64) {
	if p.duties.scope.Attempt == attempt {
		p.duties.secrets = nil
	}
	p.destroy(func(k *Secrets) bool { return !k.Seated && k.Attempt == attempt })
}

// Offers returns, by epoch, the attempt of the keys that have yet to be seated. It leaves out an epoch that has other secrets too.
func (p *Participant) Offers() map[uint64]uint64 {
	offers := make(map[uint64]uint64)
	for _, k := range p.saved.Secrets {
		if !k.Seated && p.saved.IsAlone(k) {
			offers[k.Epoch] = k.Attempt
		}
	}
	return offers
}

// IsAlone reports whether k are the only secrets of their epoch.
func (f *Saved) IsAlone(k *Secrets) bool {
	return !slices.ContainsFunc(f.Secrets, func(other *Secrets) bool { return other != k && other.Epoch == k.Epoch })
}

// Holds reports whether the node still has the keys that it made for an epoch in an attempt.
func (p *Participant) Holds(epoch, attempt uint64) bool {
	return p.find(func(k *Secrets) bool { return k.Epoch == epoch && k.Attempt == attempt }) != nil
}

// Erase erases every secret from memory. The Participant must not be used afterwards.
func (p *Participant) Erase() {
	p.destroy(func(*Secrets) bool { return true })
	p.key.Erase()
	if p.founding != nil {
		clear(p.founding[:])
	}
}
