package handover

// Forget erases from memory the secrets of the epochs before first. It is for a node that knows
// those epochs to be over, although its State has not come so far.
func (p *Participant) Forget(first uint64) {
	p.destroy(func(k *Secrets) bool { return k.Epoch < first })
}

// Erase erases every secret from memory. The Participant must not be used afterwards.
func (p *Participant) Erase() {
	p.destroy(func(*Secrets) bool { return true })
	p.key.Erase()
	if p.founding != nil {
		clear(p.founding[:])
	}
}
