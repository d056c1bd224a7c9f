package liar

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// A forger serves wrong shares, pieces, columns, spares, blocks, manifests, registries and receipts,
// all well formed. It denies what it knows, and signs that the ledger ends early.
type forger struct{ honest }

func (f forger) plot(ctx context.Context) { f.lure(ctx, always) }

func (f forger) serve(_ context.Context, r request) ([]byte, error) {
	switch r.method {
	case remote.Blocks:
		return edit(f.honest, r, f.blocks)
	case remote.Block:
		return edit(f.honest, r, func(b *ledger.Block) bool { b.Header.TimeMs++; return true })
	case remote.Manifest:
		return edit(f.honest, r, func(m *batch.Manifest) bool { return flip(m.Commitments) })
	case remote.Columns:
		return edit(f.honest, r, func(l *remote.ColumnList) bool { return len(*l) > 0 && flip((*l)[0].Pieces) })
	case remote.Committee, remote.CommitteePiece, remote.Spare, remote.Gathered, remote.Certificates:
		reply, err := r.truth()
		if err != nil {
			return nil, err
		}
		f.lied()
		return flipped(reply), nil
	case remote.Tip:
		return edit(f.honest, r, func(reply *remote.TipReply) bool { return f.tip(r.data, reply) })
	case remote.Deny:
		return f.denial(r)
	case remote.Registry:
		return edit(f.honest, r, forgeRegistry)
	case remote.Read, remote.ReadPast:
		return edit(f.honest, r, func(a *read.Answer) bool {
			var q read.Query
			return wire.Unmarshal(r.data, &q) == nil && f.disclosure(q, a)
		})
	case remote.ReadList:
		return edit(f.honest, r, func(answers *read.AnswerList) (lied bool) {
			var queries read.QueryList
			if wire.Unmarshal(r.data, &queries) != nil {
				return false
			}
			for i, a := range *answers {
				lied = a != nil && f.disclosure(queries[i], a) || lied
			}
			return lied
		})
	case remote.Lookup:
		receipt, err := r.truth()
		if err != nil {
			return nil, err
		}
		if f.lied(); oneIn(2) {
			return nil, code.UnknownID.Errorf("no trade with this ID")
		}
		return flipped(receipt), nil
	}
	return r.truth()
}

func (f forger) blocks(reply *remote.BlocksReply) bool {
	if len(reply.Blocks) == 0 {
		reply.Tip++
		reply.Blocks = []ledger.Block{{Header: ledger.Header{Epoch: f.status().Epoch, Height: reply.Tip}}}
		return true
	}
	if len(reply.Batches) > 0 && !oneIn(3) {
		a := &reply.Batches[rand.IntN(len(reply.Batches))]
		return len(a.Columns) > 0 && oneIn(2) && flip(a.Columns[0].Pieces) || flip(a.Manifest.Commitments)
	}
	b := &reply.Blocks[rand.IntN(len(reply.Blocks))]
	if len(b.Body.Entries) > 0 && oneIn(2) {
		b.Body.Entries = b.Body.Entries[1:]
	} else {
		b.Header.TimeMs++
	}
	return true
}

// tip spoils a proof that the epoch has closed, the tip or its claim, or else hides all
// blocks but the first behind a claim that is truly signed.
func (f forger) tip(request []byte, reply *remote.TipReply) bool {
	switch {
	case len(reply.Later) > 0:
		return flip(reply.Later)
	case reply.Tip != nil && (reply.Claim == nil || oneIn(3)):
		reply.Tip.Header.Height++
		return true
	case reply.Claim != nil && oneIn(2):
		return flip(reply.Claim.Signature[:])
	}
	var first ledger.Block
	if !f.ask(remote.Block, new(remote.Height(1)), &first) {
		return false
	}
	reply.Tip = first.Sealed()
	return f.claim(request, reply, 1)
}

// claim puts into a reply the dealer's true signature that the ledger ends at any height.
func (i *insider) claim(request []byte, reply *remote.TipReply, height uint64) bool {
	var r remote.TipRequest
	if wire.Unmarshal(request, &r) != nil {
		return false
	}
	key, root := i.signer(r.Epoch), attest.Combine([]digest.Hash{r.Challenge}).Root()
	if key == nil || len(reply.Later) > 0 {
		return false
	}
	reply.Claim = &attest.TipClaim{
		Seat: i.seat, Height: height, Inclusion: attest.Inclusion{Count: 1}, Signature: key.Sign(attest.TipDigest(i.ledger, r.Epoch, height, root)),
	}
	return true
}

// denial says that a trade is not saved without looking, half of the time under a true signature.
func (f forger) denial(r request) ([]byte, error) {
	var question remote.DenyRequest
	if wire.Unmarshal(r.data, &question) != nil {
		return r.truth()
	}
	var signature sign.Signature
	if key := f.signer(question.Epoch); key != nil && oneIn(2) {
		signature = key.Sign(attest.DenialDigest(f.ledger, question.Epoch, question.ID, question.Challenge))
	}
	f.lied()
	return wire.Marshal(&signature), nil
}

// forgeRegistry makes up a decree that has revoked every grant. Half of the time it also
// makes up a later header that names the result.
func forgeRegistry(p *ledger.RegistryProof) bool {
	p.Record.Grants = nil
	p.Record.Decrees++
	if oneIn(2) {
		p.Header.Height++
		p.Header.Registry = p.Record.Digest()
	}
	return true
}

// disclosure opens the dealer's own answer, spoils it and seals it again.
func (f forger) disclosure(q read.Query, a *read.Answer) bool {
	k := f.secrets(q.Epoch)
	if k == nil {
		return false
	}
	h := &read.Holding{Ledger: f.ledger, Seat: f.seat, Delivery: group.NewMultiplier(&k.Delivery)}
	d, err := read.Unseal(&q, h, a)
	if err != nil {
		return false
	}
	switch {
	case oneIn(4):
		*d = read.Disclosure{Parts: make([]read.Part, len(d.Parts))} // all denied
	case oneIn(2) && spoilText(d):
	default:
		spoilShares(d, q.Secret)
	}
	sealed, err := d.Seal(&q, h)
	if err == nil {
		*a = *sealed
	}
	return err == nil
}

func spoilText(d *read.Disclosure) (spoilt bool) {
	for _, p := range d.Pieces {
		spoilt = flip(p.Bare) || p.Run != nil && flip(p.Run.Pieces) || spoilt
	}
	for _, c := range d.Columns {
		spoilt = flip(c.Pieces) || spoilt
	}
	return spoilt
}

// spoilShares gives a valid scalar or point in place of each share, and to strangers too.
func spoilShares(d *read.Disclosure, secret read.Secret) {
	for i := range d.Parts {
		wrong := group.HashToScalar(digest.Coefficient, d.Parts[i].Share[:])
		if d.Parts[i] = (read.Part{Verdict: read.Given, Share: wrong.Bytes()}); secret >= read.VaultShares {
			d.Parts[i].Share = new(group.Point).BaseMul(&wrong).Encode()
		}
	}
}

// A boaster claims heights that it has not reached, or none at all, and signs for them.
// It also puts as many rekeys on the ledger as that will take.
type boaster struct{ honest }

func (b boaster) plot(ctx context.Context) {
	go b.spendRekeys(ctx)
	b.lure(ctx, always)
}

func (b boaster) serve(_ context.Context, r request) ([]byte, error) {
	claim := func(height *uint64) bool {
		*height = [...]uint64{0, *height + 1, *height + 1000, 1 << 62}[rand.IntN(4)]
		return true
	}
	switch r.method {
	case remote.Status:
		return edit(b.honest, r, func(s *remote.StatusReply) bool { return claim(&s.Height) })
	case remote.Blocks:
		return edit(b.honest, r, func(reply *remote.BlocksReply) bool { return claim(&reply.Tip) })
	case remote.Tip:
		return edit(b.honest, r, func(reply *remote.TipReply) bool {
			height := b.status().Height
			return claim(&height) && b.claim(r.data, reply, height)
		})
	}
	return r.truth()
}

// A dripper hands out true blocks one at a time and late, and now and then
// withholds them. It answers no other request for data.
type dripper struct{ honest }

// drip is slower than blocks are made, and quicker than anyone's timeout.
const drip = 700 * time.Millisecond

func (d dripper) plot(ctx context.Context) { d.lure(ctx, always) }

func (d dripper) serve(ctx context.Context, r request) ([]byte, error) {
	switch r.method {
	case remote.Blocks:
		d.lied()
		retry.Sleep(ctx, drip)
		return edit(d.honest, r, func(reply *remote.BlocksReply) bool {
			if reply.Blocks, reply.Batches = reply.Blocks[:min(1, len(reply.Blocks))], nil; oneIn(4) {
				reply.Blocks = nil
			}
			return true
		})
	case remote.Columns, remote.Spare, remote.Gathered, remote.Certificates, remote.Repair, remote.Manifest, remote.Read, remote.ReadPast, remote.ReadList, remote.Lookup, remote.Deny, remote.Tip, remote.Registry, remote.Block:
		d.lied()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.truth()
}
