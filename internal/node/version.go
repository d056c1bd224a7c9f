package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
)

// askSuccessorsEvery is how often a node that is too old asks whether it is still needed.
const askSuccessorsEvery = time.Second

// tooOld reports whether the node's own blocks end in one that brings in a version of the
// protocol which this build lacks. Such a node fetches, signs and answers nothing more.
func (v *view) tooOld() bool { return v.Committee.Supported() != nil }

// stopIfTooOld ends the node with code.TooOld, but only after two things have happened.
//
// The last epoch's secrets must be erased, since the node may stay down for weeks. And the new
// committee must have sealed a block: until then the outgoing dealers, who may all be too
// old, can be the only ones to hold the closing block and the last columns.
func (fo *follower) stopIfTooOld() {
	sitting := fo.now().Committee
	tooOld := sitting.Supported()
	if tooOld == nil {
		return
	}
	fo.caughtUp.Store(false)
	fo.answering.Store(false)
	fo.Log.Error("this node only serves its history, and exits once the new committee has sealed a block", "error", tooOld)
	for fo.rotation.attended.Load() <= sitting.Epoch || !fo.hasSealed(sitting) {
		if !retry.Sleep(fo.ctx, askSuccessorsEvery) {
			return
		}
	}
	fo.fail(tooOld)
}

// hasSealed reports whether a threshold of a committee's dealers, and so an honest one, say that
// it has sealed a block. Their word must do, because this build may be unable to read the block.
func (fo *follower) hasSealed(c *committee.Committee) bool {
	ctx, cancel := context.WithTimeout(fo.ctx, callTimeout)
	defer cancel()
	dealers, agreed := remote.Dealers(fo.Network, c), 0
	err := follow.Ask(ctx, follow.Search{Sources: dealers, Width: len(dealers), Hedge: callTimeout},
		func(ctx context.Context, from remote.Node) (*remote.StatusReply, error) {
			return from.Status(ctx, remote.StatusRequest{})
		}, func(_ remote.Node, s *remote.StatusReply, err error) (useful, enough bool) {
			useful = err == nil && s.TipEpoch >= c.Epoch
			if useful {
				agreed++
			}
			return useful, agreed >= c.Size().Threshold()
		})
	return err == nil
}
