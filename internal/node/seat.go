package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

const (
	stepEvery = 250 * time.Millisecond
	// A winner is ready if it lacks no column but of the last few blocks, which
	// it can fetch in the time that the handover takes.
	readyLag = 64
)

// whispersPerSeat leaves room for a peer's plea and its answer, and a repeat of each.
const whispersPerSeat = 4

type whisper struct {
	seat    int
	from    sign.PublicKey
	message []byte
}

// whisper queues a sitting dealer's late opening. Each seat has room of its own,
// and what does not fit will be sent again.
func (n *node) whisper(_ context.Context, from peer.Caller, w *remote.Whispered) ([]byte, error) {
	seat, seated := n.now().Committee.SeatOf(from.Key)
	if !seated || from.Standing != peer.Insider {
		return nil, nil
	}
	if n.whispering[seat].Add(1) > whispersPerSeat {
		n.whispering[seat].Add(-1)
		return nil, nil
	}
	n.whispers <- whisper{seat, from.Key, *w}
	return nil, nil
}

// attend drives the node's part in handovers, and begins and ends its terms to
// match. It alone touches the participant.
func (n *node) attend(p *handover.Participant) {
	tick := time.NewTicker(stepEvery)
	defer tick.Stop()
	var told string
	for first := true; ; first = false {
		changed := n.changed.next()
		signed := n.signed.Load() // before the view, which then has the close of every earlier epoch
		v := n.now()
		in := handover.Input{NowMs: nowMs(), CaughtUp: n.caughtUp.Load(), Tip: max(signed, v.Tip.Epoch)}
		in.Ready = in.CaughtUp && n.stocked(v)
		out := p.Step(v.Handover, in)
		out.KeysChanged = out.KeysChanged || first
		if n.must(n.act(p, v, out), "handing over") != nil {
			return
		}
		if status := v.Handover.Status(); status.Phase.String()+status.Lapse != told && in.CaughtUp {
			told = status.Phase.String() + status.Lapse
			n.Log.Info("handover", "round", status.Round, "state", describe(status))
		}
		select {
		case <-n.ctx.Done():
			return
		case <-changed:
		case <-tick.C:
		case w := <-n.whispers:
			n.whispering[w.seat].Add(-1)
			out, err := p.Receive(v.Handover, w.from, w.message)
			if err != nil && !errors.Is(err, code.Replayed) && !errors.Is(err, code.Unavailable) {
				n.blame(w.from, "opening", err)
			}
			if n.must(n.act(p, v, out), "handing over") != nil {
				return
			}
		}
	}
}

// act carries out a participant's output. Secrets reach the disk before anything
// that depends on them leaves, and nothing that is to be destroyed waits for that.
func (n *node) act(p *handover.Participant, v *view, out handover.Output) error {
	defer clear(out.Save)
	if out.KeysChanged {
		if err := n.endTerms(p, v); err != nil {
			return err
		}
	}
	if out.NewlySeated {
		if err := n.createSigningRecord(v); err != nil {
			return err
		}
	}
	if out.Save != nil {
		if err := n.keyring.Save(out.Save); err != nil {
			return err
		}
	}
	if out.KeysChanged || out.Save != nil {
		shown := p.Shown()
		n.Network.Show(n.self, shown...)
		for _, key := range shown {
			clear(key[:])
		}
	}
	if out.KeysChanged {
		if err := n.beginTerms(p, v); err != nil {
			return err
		}
	}
	if err := n.matchVoting(v); err != nil {
		return err
	}
	for _, message := range out.Notes {
		note := &ledger.Note{Handover: message}
		encoded := wire.Marshal(note)
		for _, dealer := range remote.Dealers(n.Network, v.Committee) {
			if dealer.Addr.Key == n.self {
				n.post(n.ctx, peer.Caller{Key: n.self, Standing: peer.Insider}, note)
			} else {
				dealer.Post(encoded)
			}
		}
	}
	for _, m := range out.Direct {
		n.Network.Send(remote.Dealer(n.Network, m.To).Addr, remote.Whisper, wire.Marshal((*remote.Whispered)(&m.Body)))
	}
	// Winners dial each other ahead of time, so that their first block is prompt.
	if incoming := v.Handover.Incoming(); slices.ContainsFunc(incoming, n.is) {
		for _, winner := range incoming {
			if !n.is(winner) {
				remote.At(n.Network, winner).Up()
			}
		}
	}
	return nil
}

func (n *node) is(other committee.Node) bool { return other.Key == n.self }

// beginTerms opens a term for each epoch that the node has keys for.
func (n *node) beginTerms(p *handover.Participant, v *view) error {
	for _, epoch := range p.Epochs() {
		if epoch > v.Committee.Epoch || epoch < n.signed.Load() {
			continue // the history is behind the secrets, or has just passed them
		}
		keys, t := p.Keys(epoch), n.term(epoch)
		if t != nil {
			t.running.Do(func() {
				if t.vault.CompareAndSwap(nil, keys.Vault) {
					keys.Vault = nil
				}
			})
			keys.Erase()
			continue
		}
		c, err := v.Committee, error(nil)
		if epoch < c.Epoch {
			if c, err = n.committeeOf(epoch); err != nil {
				continue // the new committee serves those reads as well
			}
		}
		t, err = n.openTerm(c, keys)
		switch retired := epoch < n.signed.Load(); { // on a slow disk, it may be by now
		case err == nil:
			if n.terms.add(t); retired {
				t.endAfter(0)
			}
		case retired && errors.Is(err, fs.ErrNotExist):
			keys.Erase()
		default:
			return err
		}
	}
	n.attended.Store(v.Committee.Epoch + 1)
	n.changed.raise()
	return nil
}

// matchVoting has the dealer vote in the sitting epoch alone, and only once it
// has caught up and durably holds the columns that it must wait for.
func (n *node) matchVoting(v *view) (err error) {
	t := n.term(v.Committee.Epoch)
	if t != nil && t.engine.Load() == nil && n.caughtUp.Load() && !n.awaitsColumns(v) {
		// A gap closes when its column is written, which is before it is durable.
		if err := n.store.Sync(); err != nil {
			return err
		}
		t.running.Do(func() { err = t.startVoting() })
		if err != nil {
			return err
		}
	}
	for _, other := range n.terms.all() {
		if other != t {
			other.running.Do(other.stopVoting)
		} else if e := t.engine.Load(); e != nil && t.HasWork() {
			e.Wake() // a deadline may have passed
		}
	}
	return nil
}
