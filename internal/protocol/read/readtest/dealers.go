package readtest

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/read"
)

// Vouching returns the seats whose signed answers an honest gateway can use: liars
// give it none, and dealers that lack a block sign nothing.
func (w *World) Vouching() quorum.Seats {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.Size.All() &^ (w.faults.Down | w.faults.Liars | w.faults.Unaware | w.faults.Unsure)
}

// Tip has some seats of the committee that sat after a block claim that it is the
// last, whether or not that is so.
func (w *World) Tip(height uint64, seats quorum.Seats, challenge digest.Hash) *attest.TipProof {
	h := &w.Blocks()[height-1].Header
	if h.Closes() {
		return w.TipBy(h.Epoch+1, height, seats, challenge)
	}
	return w.TipBy(h.Epoch, height, seats, challenge)
}

// TipBy is Tip for whoever holds the voting keys of any epoch.
func (w *World) TipBy(epoch, height uint64, seats quorum.Seats, challenge digest.Hash) *attest.TipProof {
	w.mu.RLock()
	defer w.mu.RUnlock()
	alone := attest.Inclusion{Count: 1}
	p := &attest.TipProof{Tip: *w.blocks[height-1].Sealed(), Epoch: epoch, Inclusion: alone}
	asked := attest.Combine([]digest.Hash{challenge}).Root()
	signed := attest.TipDigest(w.chain.Ledger, p.Epoch, height, attest.Combine([]digest.Hash{asked}).Root())
	for seat := range seats.Each() {
		p.Claims = append(p.Claims, attest.TipClaim{Seat: seat, Height: height, Inclusion: alone, Signature: w.epochs[p.Epoch].signers[seat].Sign(signed)})
	}
	return p
}

// Deny has some sitting dealers deny a trade, whether or not it is saved.
func (w *World) Deny(id share.ID, seats quorum.Seats, challenge digest.Hash) *attest.AbsenceProof {
	return w.DenyBy(w.Verifier.Latest().Epoch, id, seats, challenge)
}

// DenyBy is Deny for whoever holds the voting keys of any epoch.
func (w *World) DenyBy(epoch uint64, id share.ID, seats quorum.Seats, challenge digest.Hash) *attest.AbsenceProof {
	w.mu.RLock()
	defer w.mu.RUnlock()
	p := &attest.AbsenceProof{Epoch: epoch}
	signed := attest.DenialDigest(w.chain.Ledger, p.Epoch, id, challenge)
	for seat := range seats.Each() {
		p.Denials = append(p.Denials, attest.Denial{Seat: seat, Signature: w.epochs[p.Epoch].signers[seat].Sign(signed)})
	}
	return p
}

// Break sets the faults.
func (w *World) Break(f Faults) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults = f
}

// Holding returns what a seat of an epoch's committee holds of a block.
func (w *World) Holding(b *Block, epoch uint64, seat int) *read.Holding {
	w.mu.RLock()
	defer w.mu.RUnlock()
	h, e := b.holdings[seat], w.epochs[epoch]
	h.Allotment = &b.Allotments()[0]
	h.Delivery, h.Vault = group.NewMultiplier(&e.delivery[seat]), &vault.Share{Seat: seat, Secret: e.shares[seat]}
	return &h
}

// Queries returns those asked since it was last called.
func (w *World) Queries() (queries []read.Query) {
	w.askMu.Lock()
	defer w.askMu.Unlock()
	queries, w.queries = w.queries, nil
	return queries
}

// Ask is an honest gateway's part in a read.
func (w *World) Ask(_ context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	w.askMu.Lock()
	w.queries = append(w.queries, *q)
	order := w.rand.Perm(int(w.Size))
	w.askMu.Unlock()
	w.mu.RLock()
	f, blocks, sitting := w.faults, w.blocks, w.chain.Committee.Epoch
	w.mu.RUnlock()
	if q.Epoch != sitting && q.Epoch+1 != sitting {
		return nil, code.StaleEpoch.Errorf("epoch %d does not sit", q.Epoch)
	}

	answers := make(map[int][]byte)
	for _, lying := range []bool{true, false} {
		for _, seat := range order {
			if len(answers) == want || f.Liars.Has(seat) != lying || (avoid | f.Down).Has(seat) || q.Epoch <= f.Erased {
				continue
			}
			if q.Secret == read.Confirmation {
				if answer := w.confirmation(q, seat, lying, f.Lie); answer != nil {
					answers[seat] = answer
				}
				continue
			}
			h := w.Holding(blocks[q.Height-1], q.Epoch, seat)
			h.Behind = q.Epoch != sitting || f.Unsure.Has(seat)
			if f.Unaware.Has(seat) {
				h.Granted = w.Genesis.Granted
			}
			d, err := read.Disclose(q, h)
			w.must(err)
			if lying {
				f.Lie(q, h, d)
			}
			a, err := d.Seal(q, h)
			w.must(err)
			answers[seat] = wire.Marshal(a)
		}
	}
	return answers, nil
}

// confirmation returns a seat's answer to a query for a confirmation, or nil. A liar confirms any header.
func (w *World) confirmation(q *read.Query, seat int, lying bool, lie Liar) []byte {
	w.mu.RLock()
	defer w.mu.RUnlock()
	h := &read.Holding{Ledger: w.chain.Ledger, Seat: seat, Delivery: group.NewMultiplier(&w.epochs[q.Epoch].delivery[seat])}
	d := &read.Disclosure{Parts: make([]read.Part, 1)} // for a Liar to work on
	if lying {
		lie(q, h, d)
	} else {
		if q.Height > uint64(len(w.blocks)) {
			return nil
		}
		var err error
		if d, err = read.ConfirmBlock(q, w.blocks[q.Height-1].Header.Hash()); err != nil {
			return nil
		}
	}
	a, err := d.Seal(q, h)
	w.must(err)
	return wire.Marshal(a)
}

// Manifest returns that of a block's one entry.
func (w *World) Manifest(_ context.Context, height uint64, _ int) (*batch.Manifest, error) {
	return w.Blocks()[height-1].Manifest, nil
}
