package thief

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// postTimeout bounds the wait for one dealer, and is the time between repeats.
const postTimeout = time.Second

// An impostor speaks for a node from another machine. It offers keys of its own when the node
// wins a seat, and accepts the re-sharings. It never votes, and takes no trades.
type impostor struct {
	devnet.Process
	thief  *thief
	source history.Source
	links  *peer.Links

	inControl atomic.Bool // the ledger has taken its first rekey
	beaten    atomic.Bool // or has taken one of the true node's instead
	evicted   atomic.Bool // the operator has reset the node since
}

// use signs a rekey with each key of a copy, at the count that the ledger now expects, and
// reports whether one is valid. If so, an impostor takes the node over. An invalid one is
// posted all the same, and the check of the ledger shows whether any was ordered.
func (t *thief) use(ctx context.Context, c *copied, old bool) bool {
	for _, key := range c.keys {
		s := t.State()
		entry := s.Handover.KeyEntry(c.Key)
		file := &ratchet.File{ID: c.Key, Position: entry.Position, Note: entry.Note, Key: key}
		file.Rekey(s.Ledger, entry.Draws, nil, rand.Reader)
		rekey := (&handover.Rekey{Note: file.Pending.Note}).Encode()

		links, err := peer.New(key, peer.Options{})
		if err != nil {
			panic(err) // only listening can fail
		}
		links.Show(c.Key, key)
		i := &impostor{Process: c.Process, thief: t, source: history.Dealt, links: links}
		if old {
			i.source = history.DealtByOldCopy
			t.record.OldRekeys = append(t.record.OldRekeys, history.Rekey{Node: c.Name, Note: file.Pending.Note.Hash(s.Ledger)})
		}
		// A lying proposer could put the note in a block, and this is how the voters would judge it.
		if s.Try(&ledger.Note{Handover: rekey}, nowMs()) != nil {
			i.post(ctx, rekey)
			links.Close()
			continue
		}
		t.impostors = append(t.impostors, i)
		t.running.Go(func() {
			defer links.Close()
			if i.takeOver(ctx, &file.Pending.Note, rekey) {
				i.serve(ctx, file, c.saved)
			} else {
				i.beaten.Store(true)
			}
		})
		return true
	}
	return false
}

func nowMs() uint64 { return uint64(time.Now().UnixMilli()) }

// takeOver repeats the first rekey until the ledger has one at its count, and reports whether
// that is the thief's. It may be the true node's offer, if a handover has opened meanwhile.
func (i *impostor) takeOver(ctx context.Context, note *ratchet.Note, rekey []byte) bool {
	for sent := (time.Time{}); retry.Sleep(ctx, pollEvery); {
		s := i.thief.State()
		if entry := s.Handover.KeyEntry(i.Key); entry.Position.Compare(note.Position) >= 0 {
			return entry.Note == note.Hash(s.Ledger)
		}
		if time.Since(sent) >= postTimeout {
			sent = time.Now()
			i.post(ctx, rekey)
		}
	}
	return false
}

// serve runs a node's own state machine on the copied files, until the node is reset.
func (i *impostor) serve(ctx context.Context, file *ratchet.File, saved []byte) {
	t := i.thief
	participant, err := handover.NewParticipant(ledger.Rules(t.Cluster.Genesis), file, saved, rand.Reader)
	if err != nil {
		t.Log.Error("the thief cannot use its copy", "node", i.Name, "error", err)
		return
	}
	for !participant.LockedOut() && retry.Sleep(ctx, pollEvery) {
		s := t.State()
		out := participant.Step(s.Handover, handover.Input{NowMs: nowMs(), CaughtUp: true, Ready: true})
		t.keep(i.Process, i.source, secretsIn(out.Save))
		if out.Save != nil || out.KeyFile != nil {
			i.links.Show(i.Key, participant.Shown()...)
		}
		i.inControl.Store(true)
		if out.Rekey != nil {
			out.Notes = append(out.Notes, out.Rekey)
		}
		for _, note := range out.Notes {
			for _, dealer := range remote.Dealers(i.links, s.Committee) {
				dealer.Post(wire.Marshal(&ledger.Note{Handover: note}))
			}
		}
	}
	i.evicted.Store(true)
}

// post returns once every dealer has had a note, or has had its time.
func (i *impostor) post(ctx context.Context, note []byte) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, dealer := range remote.Dealers(i.links, i.thief.State().Committee) {
		calls.Go(func() { _, _ = i.links.Call(ctx, dealer.Addr, remote.Post, wire.Marshal(&ledger.Note{Handover: note})) })
	}
	calls.Wait()
}
