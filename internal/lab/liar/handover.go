package liar

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// noteIn returns the handover's note in a message, or nil.
func noteIn(m peer.Method, data []byte) *handover.Note {
	var posted ledger.Note
	if n := new(handover.Note); m == remote.Post && wire.Unmarshal(data, &posted) == nil && wire.Unmarshal(posted.Handover, n) == nil {
		return n
	}
	return nil
}

func (i *insider) attemptOf(n *handover.Note) handover.Scope {
	return handover.Scope{Ledger: i.ledger, Epoch: n.Epoch, Attempt: n.Attempt}
}

// posted returns the message by which this node posts body, in the attempt of n. It signs
// a complaint as a winner, and all else as a sitting dealer.
func (i *insider) posted(n *handover.Note, body handover.Body) []byte {
	epoch := n.Epoch
	if _, complaint := body.(*handover.Complaint); complaint {
		epoch++
	}
	key := i.signer(epoch)
	if key == nil {
		key = sign.NewKey()
	}
	return wire.Marshal(&ledger.Note{Handover: i.attemptOf(n).Sign(i.seat, key, body)})
}

// A spoiler seals bad sub-shares to the f seats after its own, never complains of
// a fellow, and garbles the openings that would rescue a victim.
type spoiler struct{ honest }

func (s spoiler) send(to peer.Addr, m peer.Method, data []byte) {
	one := group.ScalarOf(1)
	var whispered remote.Whispered
	var opening handover.Opening
	if m == remote.Whisper && wire.Unmarshal(data, &whispered) == nil && wire.Unmarshal(whispered, &opening) == nil {
		for i := range opening.SubShares {
			opening.SubShares[i].Vault = one
			s.lied()
		}
		clear(opening.Release)
		whispered = wire.Marshal(&opening)
		data = wire.Marshal(&whispered)
	}
	if n := noteIn(m, data); n != nil {
		switch n.Body.(type) {
		case *handover.Complaint:
			s.lied()
			return
		case *handover.Partial:
			go s.follow() // so that its re-sharing is among the first
		case *handover.Resharing:
			s.follow()
			spoilt := s.redealer.Spoil(n, s.secrets(n.Epoch), func(pairs []handover.Pair) {
				for k := range s.size.Faulty() {
					sealed := &pairs[(s.seat+1+k)%int(s.size)]
					sealed.Vault.Add(&sealed.Vault, &one)
				}
			})
			if spoilt == nil {
				return
			}
			s.lied()
			data = s.posted(n, spoilt)
		}
	}
	s.links.Send(to, m, data)
}

// An accuser posts a wrong part of the draw and re-shares a secret that is not
// its own. It complains of every good re-sharing, with a true proof if it has won a seat.
type accuser struct{ honest }

func (a accuser) send(to peer.Addr, m peer.Method, data []byte) {
	if n := noteIn(m, data); n != nil {
		wrong := new(group.Point).BaseMul(new(group.ScalarOf(7))).Encode()
		switch body := n.Body.(type) {
		case *handover.Partial:
			body.Value = wrong
			a.lied()
			data = a.posted(n, body)
		case *handover.Resharing:
			body.Vault[0] = wrong
			a.lied()
			data = a.posted(n, body)
		}
	}
	a.links.Send(to, m, data)
}

func (a accuser) serve(_ context.Context, r request) ([]byte, error) {
	if n := noteIn(r.method, r.data); n != nil {
		if resharing, ok := n.Body.(*handover.Resharing); ok {
			a.accuse(n, resharing)
		}
	}
	return r.truth()
}

func (a accuser) accuse(n *handover.Note, resharing *handover.Resharing) {
	deal, err := a.attemptOf(n).Deal(n.Seat, resharing, a.size, a.status().Protocol)
	if err != nil {
		return
	}
	key := group.RandomScalar(rand.Reader)
	if k := a.secrets(n.Epoch + 1); k != nil {
		key = k.Resharing
	}
	a.lied()
	a.broadcast(remote.Post, a.posted(n, deal.Complain(a.seat, &key)))
}

// A deserter does nothing to hand over. If it wins a seat it posts keys and
// accepts, so as to be counted on, and is then silent in the new epoch.
type deserter struct {
	honest
	from atomic.Uint64 // the first epoch in which it is silent, or 0
}

func (d *deserter) gone(epoch uint64) bool {
	from := d.from.Load()
	return from != 0 && epoch >= from
}

func (d *deserter) send(to peer.Addr, m peer.Method, data []byte) {
	silent := m == remote.Whisper || m == remote.Vote && d.gone(ibft.EpochOf(data))
	if n := noteIn(m, data); n != nil {
		switch body := n.Body.(type) {
		case *handover.Rekey:
			if body.Offer() != nil {
				d.from.CompareAndSwap(0, d.status().Epoch+1)
			}
		case *handover.Accept:
			d.from.CompareAndSwap(0, n.Epoch+1)
		default:
			silent = true
		}
	}
	if silent {
		d.lied()
	} else {
		d.links.Send(to, m, data)
	}
}

func (d *deserter) serve(_ context.Context, r request) ([]byte, error) {
	if (r.method == remote.Deliver || r.method == remote.Store || r.method == remote.Read || r.method == remote.ReadPast || r.method == remote.ReadList || r.method == remote.Lookup || r.method == remote.Deny || r.method == remote.Tip) && d.gone(d.status().Epoch) {
		d.lied()
		return nil, code.Unavailable.Errorf("not now")
	}
	return r.truth()
}

// A parrot posts again the notes that it has heard, decrees too, for ever.
type parrot struct {
	honest
	mu    sync.Mutex
	heard [][]byte
}

const parrotMemory = 1024

func (p *parrot) serve(_ context.Context, r request) ([]byte, error) {
	if r.method == remote.Post {
		p.mu.Lock()
		if len(p.heard) < parrotMemory {
			p.heard = append(p.heard, r.data)
		} else {
			p.heard[mathrand.IntN(parrotMemory)] = r.data
		}
		p.mu.Unlock()
	}
	return r.truth()
}

func (p *parrot) plot(ctx context.Context) {
	for retry.Sleep(ctx, plotEvery) {
		p.mu.Lock()
		if len(p.heard) > 0 {
			p.lied()
			p.broadcast(remote.Post, p.heard[mathrand.IntN(len(p.heard))])
		}
		p.mu.Unlock()
	}
}
