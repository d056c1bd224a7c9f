package node

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func (sv *server) serveAnchor(_ context.Context, _ peer.Caller, after *remote.Epoch) ([]byte, error) {
	var reply remote.AnchorReply
	if newest := sv.now().Anchor; newest.AnchoredEpoch() > uint64(*after) {
		reply.Decree = newest
	}
	return wire.Marshal(&reply), nil
}

func (sv *server) serveSteps(ctx context.Context, from peer.Caller, epochs *ledger.Stretch) ([]byte, error) {
	steps, err := sv.readSteps(ctx, from, *epochs)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(&steps), nil
}

func (sv *server) serveLineage(ctx context.Context, from peer.Caller, epochs *ledger.Stretch) ([]byte, error) {
	steps, err := sv.readSteps(ctx, from, *epochs)
	if err != nil {
		return nil, err
	}
	lineage := make(ledger.Lineage, len(steps))
	for i := range steps {
		lineage[i] = steps[i].Header.Next
	}
	return wire.Marshal(&lineage), nil
}

// readSteps waits for its turn at the disk before each block, so that a long page holds up no other caller.
func (sv *server) readSteps(ctx context.Context, from peer.Caller, epochs ledger.Stretch) (ledger.Steps, error) {
	if epochs.To > sv.now().Committee.Epoch {
		return nil, code.Unavailable.Errorf("this node has not reached epoch %d", epochs.To)
	}
	return ledger.StepsOf(epochs, sv.Genesis.Founders(), func(epoch uint64) (*ledger.Block, error) {
		release, err := sv.lookBack(ctx, from)
		if err != nil {
			return nil, err
		}
		defer release()
		return sv.closingBlock(epoch)
	})
}

// anchorChecks holds the latest comparison of an anchor with the node's history.
type anchorChecks struct {
	mu     sync.Mutex
	latest *anchorCheck
}

type anchorCheck struct {
	anchor ledger.Anchor
	done   chan struct{}
	err    error // set before done is closed
}

// checkAnchor compares an anchor that s would take with the node's history. That reads every closing
// block since the last anchor, so it runs in the background, and once for all who ask.
func (dl *dealer) checkAnchor(s *ledger.State, a ledger.Anchor) *anchorCheck {
	dl.anchors.mu.Lock()
	defer dl.anchors.mu.Unlock()
	if c := dl.anchors.latest; c != nil && c.anchor == a {
		return c
	}
	c := &anchorCheck{anchor: a, done: make(chan struct{})}
	dl.anchors.latest = c
	dl.running.Go(func() {
		defer close(c.done)
		c.err = ledger.MatchAnchor(&a, s.Anchor, dl.closingHeader)
		if code.Of(c.err) == code.BadNote {
			dl.Log.Error("the authority has signed an anchor that is not of this ledger's history; tell its holders", "epoch", a.Committee.Epoch)
		} else if c.err != nil { // the history may be mended by the time that the decree comes again
			dl.anchors.mu.Lock()
			defer dl.anchors.mu.Unlock()
			dl.anchors.latest = nil
		}
	})
	return c
}

func (dl *dealer) closingHeader(epoch uint64) (*ledger.Header, error) {
	if dl.ctx.Err() != nil {
		return nil, errStopping
	}
	b, err := dl.closingBlock(epoch)
	if err != nil {
		return nil, err
	}
	return &b.Header, nil
}

// tryNote is State.Try, and also holds an anchor against the history. It refuses
// the anchor until that check has ended, since the sender of a decree repeats it.
func (dl *dealer) tryNote(s *ledger.State, note *ledger.Note) error {
	if err := s.Try(note, nowMs()); err != nil || note.Decree.AnchoredEpoch() == 0 {
		return err
	}
	c := dl.checkAnchor(s, note.Decree.Anchor)
	select {
	case <-c.done:
		return c.err
	default:
		return code.Unavailable.Errorf("the anchor is being checked")
	}
}

// awaitAnchors holds the anchors among the notes of a block that follows s against the history.
func (dl *dealer) awaitAnchors(ctx context.Context, s *ledger.State, notes []ledger.Note) error {
	for _, note := range notes {
		if note.Decree.AnchoredEpoch() == 0 {
			continue
		}
		c := dl.checkAnchor(s, note.Decree.Anchor)
		select {
		case <-c.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if c.err != nil {
			return c.err
		}
	}
	return nil
}
