package node

// Large proposals travel without their acks. This file drives package abridge for a term.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/abridge"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// offerWait is how long a dealer waits for a gateway's offer that has reached the proposer first.
	offerWait = 10 * time.Millisecond
	// namedPerSecond bounds the bytes of acks that one seat can have this dealer copy just by naming them.
	// It is a full block for each time that an honest proposer can propose, or repeat itself, in a second.
	namedPerSecond = 8 * ledger.MaxEntryBytes
	// certificatesTimeout frees a seat's one call. The round's own wait decides when its proposer has been too slow.
	certificatesTimeout = time.Minute
)

// proposals is a term's work on abridged proposals.
type proposals struct {
	certificates abridge.Cache
	offered      wake.Signal
	asking       [quorum.MaxSeats]atomic.Bool

	mu             sync.Mutex
	whole, shorter []byte // the last large message, which the engine sends to one seat after another
	budgets        [quorum.MaxSeats]*rate.Limiter
}

// noteOffer keeps a gateway's certificate, unchecked, since a proposal may name it before the check is done.
func (p *proposals) noteOffer(gateway sign.PublicKey, c *batch.Certificate) {
	p.certificates.Add(gateway, c)
	p.offered.Raise()
}

func (p *proposals) allow(seat, bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.budgets[seat] == nil {
		p.budgets[seat] = rate.NewLimiter(namedPerSecond, namedPerSecond)
	}
	return bytes <= ledger.MaxEntryBytes && p.budgets[seat].AllowN(time.Now(), bytes)
}

// abridged returns a message of the engine as it is to be sent.
func (t *term) abridged(message []byte) []byte {
	if len(message) < abridge.LeastBytes {
		return message
	}
	p := &t.proposals
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.whole == nil || &p.whole[0] != &message[0] {
		p.whole, p.shorter = message, p.certificates.Abridge(t.dealer.self, message)
	}
	return p.shorter
}

// restore hands a seat's message to receive once it is whole, and does not wait for that. It may drop
// an abridged proposal, as a link may, and the engine then asks for it again.
func (t *term) restore(seat int, message []byte, receive func(seat int, message []byte)) {
	p, a := &t.proposals, abridge.Parse(message)
	if a == nil {
		receive(seat, message)
		return
	}
	filled := func() bool { return len(a.Fill(&p.certificates)) == 0 }
	finish := func() {
		if p.allow(seat, a.AckBytes()) {
			receive(seat, a.Whole())
		}
	}
	if filled() {
		finish()
		return
	}
	alreadyAsking := p.asking[seat].Swap(true)
	if alreadyAsking {
		return
	}
	t.running.Go(func() {
		defer p.asking[seat].Store(false)
		if await(t.ctx, &p.offered, offerWait, filled) || t.askProposer(seat, a) {
			finish()
		}
	})
}

// askProposer reports whether a proposal got all its certificates, from its proposer or meanwhile from gateways.
func (t *term) askProposer(seat int, a *abridge.Abridged) bool {
	p := &t.proposals
	var call sync.WaitGroup
	defer call.Wait()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var fetched abridge.Cache
	missing := a.Fill(&p.certificates)
	call.Go(func() {
		defer cancel()
		list, _ := t.dealers[seat].Certificates(ctx, missing) // after a failure they are still missing
		for i := range list {
			fetched.Add(t.dealers[seat].Addr.Key, &list[i])
		}
	})
	await(ctx, &p.offered, certificatesTimeout, func() bool { return len(a.Fill(&p.certificates)) == 0 })
	return len(a.Fill(&fetched)) == 0
}

// serveCertificates gives another dealer the certificates that this one's proposal named.
func (dl *dealer) serveCertificates(_ context.Context, from peer.Caller, digests *remote.DigestList) ([]byte, error) {
	v := dl.now()
	seat, sits := v.seatOf(from)
	t := dl.rotation.term(v.Committee.Epoch)
	if !sits || t == nil {
		return nil, code.Unavailable.Errorf("only sitting dealers give each other certificates")
	}
	list, size := make(remote.CertificateList, 0, len(*digests)), 0
	for _, d := range *digests {
		c, held := t.proposals.certificates.Get(d)
		if !held {
			return nil, errNotHeld
		}
		list, size = append(list, c), size+c.AckBytes()
	}
	if !t.proposals.allow(seat, size) {
		return nil, code.Overloaded.After(time.Second, "this seat has named too many certificates")
	}
	return wire.Marshal(&list), nil
}
