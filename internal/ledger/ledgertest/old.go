package ledgertest

import (
	"crypto/rand"
	"runtime"
	"sort"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ratchet"
	"tidewater.example/sealed/internal/seal/sealtest"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// Old returns a ledger whose sitting committee has the given epoch, in about the same time
// for any age. The founding and the last two handovers are real, and a leap lies between.
//
// It suits tests of members, gateways and verifiers, beside simulated nodes. A real node
// needs the notes of every handover, which package aging makes.
func Old(t testing.TB, seats int, epoch uint64) *Ledger {
	const realHandovers = 2
	l := New(t, seats)
	if reached := l.State.Committee.Epoch + realHandovers; epoch > reached {
		l.Leap(epoch - reached)
	}
	for l.State.Committee.Epoch < epoch {
		l.Handover()
	}
	return l
}

// A leap is a run of epochs that have the same dealers and keys, and one block each. A block
// is made and signed only when it is asked for, since 175,000 seals would take minutes.
type leap struct {
	from    ledger.Chain // before its first block
	signers []*sign.PrivateKey
	// By block, the hashes of the header before it, of its body, and of the committee that it names.
	previous, body, next []digest.Hash
}

// Leap closes so many epochs at once. Each closing block is linked to the one before and has
// a real seal, so every verifier accepts it. It has no notes, so ledger.State.Apply does not.
func (l *Ledger) Leap(epochs uint64) {
	// The state is cloned because its committee is about to be renumbered in place.
	s := wire.Clone(l.State)
	p := &leap{from: l.State.Chain, signers: l.Signers()[:s.Committee.Size().Quorum()]}
	p.previous, p.body, p.next = make([]digest.Hash, epochs), make([]digest.Hash, epochs), make([]digest.Hash, epochs)
	var hashing sync.WaitGroup
	for first, workers := 0, runtime.GOMAXPROCS(0); first < workers; first++ {
		hashing.Go(func() {
			for i := uint64(first); i < epochs; i += uint64(workers) {
				next := p.committee(i + 1)
				p.body[i], p.next[i] = digest.Of(digest.BlockBody, &ledger.Body{Next: next}), next.Hash()
			}
		})
	}
	hashing.Wait()
	for i := range epochs {
		p.previous[i] = s.Tip.Hash()
		s.Tip = p.header(i)
	}
	*s.Committee = *p.committee(epochs)
	l.State, l.leaps = s, append(l.leaps, p)
	for id := range l.participants {
		l.renumber(id, epochs)
	}
}

// committee returns the one that sits after so many of the leap's blocks.
func (p *leap) committee(closed uint64) *committee.Committee {
	c := *p.from.Committee
	if closed > 0 {
		c.Epoch, c.First = c.Epoch+closed, p.from.Tip.Height+closed+1
	}
	return &c
}

func (p *leap) header(i uint64) ledger.Header {
	tip := &p.from.Tip
	return ledger.Header{
		Epoch: p.from.Committee.Epoch + i, Height: tip.Height + 1 + i, TimeMs: tip.TimeMs, Previous: p.previous[i], First: tip.End(),
		Body: p.body[i], Next: p.next[i], Registry: tip.Registry, Roster: tip.Roster,
	}
}

func (p *leap) block(i uint64) *ledger.Block {
	b := &ledger.Block{Header: p.header(i), Body: ledger.Body{Next: p.committee(i + 1)}}
	chain := ledger.SealChain(p.from.Ledger, p.committee(i))
	b.Seal = sealtest.Sign(chain, p.signers, b.Header.Height, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	return b
}

// Block returns the block at a height, or nil if there is none.
func (l *Ledger) Block(height uint64) *ledger.Block {
	for _, p := range l.leaps {
		if i := height - p.from.Tip.Height - 1; height > p.from.Tip.Height && i < uint64(len(p.next)) {
			return p.block(i)
		}
	}
	i := sort.Search(len(l.Blocks), func(i int) bool { return l.Blocks[i].Header.Height >= height })
	if i == len(l.Blocks) || l.Blocks[i].Header.Height != height {
		return nil
	}
	return l.Blocks[i]
}

// Closing returns the block that closed an epoch, or nil if none has.
func (l *Ledger) Closing(epoch uint64) *ledger.Block {
	for _, p := range l.leaps {
		if i := epoch - p.from.Committee.Epoch; epoch >= p.from.Committee.Epoch && i < uint64(len(p.next)) {
			return p.block(i)
		}
	}
	for _, b := range l.Blocks {
		if b.Header.Epoch == epoch && b.Header.Closes() {
			return b
		}
	}
	return nil
}

// files are what a participant last asked to have saved.
type files struct{ key, secrets []byte }

func (f *files) keep(out handover.Output) {
	if out.KeyFile != nil {
		f.key = out.KeyFile
	}
	if out.Save != nil {
		f.secrets = out.Save
	}
}

// renumber restarts a participant from its files, with its secrets moved so many epochs on.
func (l *Ledger) renumber(id sign.PublicKey, epochs uint64) {
	f, key := l.files[id], new(ratchet.File)
	l.check(wire.Unmarshal(f.key, key))
	if f.secrets != nil {
		var saved handover.Saved
		l.check(wire.Unmarshal(f.secrets, &saved))
		for _, k := range saved.Secrets {
			k.Epoch += epochs
		}
		f.secrets = saved.Marshal()
	}
	p, err := handover.NewParticipant(ledger.Rules(l.Genesis), key, f.secrets, rand.Reader)
	l.check(err)
	f.keep(p.Step(l.State.Handover, handover.Input{NowMs: l.nowMs}))
	l.participants[id] = p
}
