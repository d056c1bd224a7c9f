package node

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// ballot hands a message to its epoch's engine.
func (dl *dealer) ballot(_ context.Context, from peer.Caller, message []byte) ([]byte, error) {
	v, epoch := dl.now(), ibft.EpochOf(message)
	if epoch < v.Committee.Epoch {
		return nil, nil
	}
	if epoch > v.Committee.Epoch {
		if sender, _, ok := v.Registry.Node(from.Key); ok {
			dl.sources.hint(sender)
		}
	}
	if from.Standing != peer.Insider {
		return nil, nil
	}
	started := func() bool { t := dl.rotation.term(epoch); return t != nil && t.engine.Load() != nil }
	if !started() && v.dealsOrWon(dl.self) && v.dealsOrWon(from.Key) && dl.early.hold(earlyBallot{from.Key, message}, started) {
		return nil, nil
	}
	if t := dl.rotation.term(epoch); t != nil {
		t.receive(from.Key, message)
	}
	return nil, nil
}

func (t *term) receive(from sign.PublicKey, message []byte) {
	if seat, ok := t.committee.SeatOf(from); ok {
		if e := t.engine.Load(); e != nil {
			t.restore(seat, message, e.Receive)
		}
	}
}

// passOnClosing sends the other dealers the seal of a fetched block, if it closes an epoch in which this node votes. The engine
// does that only for a seal that it gets itself. A liar could otherwise have one dealer leave, while the rest wait for its vote.
func (ro *rotation) passOnClosing(b *ledger.Block) {
	t := ro.term(b.Header.Epoch)
	if t == nil || !b.Header.Closes() {
		return
	}
	if e := t.engine.Load(); e != nil {
		e.ShowSeal(consensus.Decided{Height: b.Header.Height, Header: wire.Marshal(&b.Header), Seal: b.Seal})
	}
}

// earlyBallots keeps the latest few messages of each sender for an engine that
// has yet to start. The new dealers do not all see an epoch begin at once, and
// its first votes should not have to be asked for again.
type earlyBallots struct {
	mu   sync.Mutex
	held map[sign.PublicKey][]earlyBallot
}

type earlyBallot struct {
	from    sign.PublicKey
	message []byte
}

const (
	earlyPerSender = 8
	maxEarlyBytes  = 80 << 10
)

// hold reports whether b was dealt with, which it is not if its engine has started.
func (e *earlyBallots) hold(b earlyBallot, started func() bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if started() {
		return false
	}
	if e.held == nil {
		e.held = make(map[sign.PublicKey][]earlyBallot)
	}
	if len(b.message) <= maxEarlyBytes {
		held := append(e.held[b.from], b)
		e.held[b.from] = held[max(0, len(held)-earlyPerSender):]
	}
	return true
}

// release marks an engine as started and returns all that was held.
func (e *earlyBallots) release(start func()) (ballots []earlyBallot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	start()
	for _, held := range e.held {
		ballots = append(ballots, held...)
	}
	e.held = nil
	return ballots
}
