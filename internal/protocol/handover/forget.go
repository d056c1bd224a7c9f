package handover

// Forget erases from memory the secrets of the epochs before first. It is for a node that knows
// those epochs to be over, although its State has not come so far.
func (p *Participant) Forget(first uint64) {
	p.destroy(func(k *Secrets) bool { return k.Epoch < first })
}

// Offers returns, by epoch, the attempt of the keys that have yet to be seated. It leaves out an epoch that has other secrets too.
func (p *Participant) Offers() map[uint64]uint64 {
	offers := make(map[uint64]uint64)
	for _, k := range p.saved.Secrets {
		if !k.Seated && p.find(func(other *Secrets) bool { return other != k && other.Epoch == k.Epoch }) == nil {
			offers[k.Epoch] = k.Attempt
		}
	}
	return offers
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
