package node

// Package permit decides what a node may do. This file finds out the facts for it, and tells the operator its reasons.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/permit"
)

// refusalsEvery is how often the log looks for refusals. One must last for two looks, since many pass in a moment.
const refusalsEvery = 10 * time.Second

// facts answers permit's questions about a node in one view. The fields are the facts that must be read together, or early.
type facts struct {
	bf *backfill
	v  *view

	caughtUp, behind, historyUnsure bool

	// Only judge sets these, for permit.BeStocked.
	holes *holes
	due   uint64 // the last block whose columns should have arrived
}

func (bf *backfill) facts(v *view) *facts {
	f := &facts{bf: bf, v: v, caughtUp: bf.caughtUp.Load()}
	f.behind, f.historyUnsure = bf.damaged(v)
	return f
}

func (f *facts) against(p permit.Permission) permit.Fact { return permit.Against(p, f.holds) }

// decide is against for a permission whose facts may wait for the disk. It keeps the reason for those who must not.
func (f *facts) decide(p permit.Permission) permit.Fact {
	reason := f.against(p)
	f.bf.reasons[p].Store(uint32(reason))
	return reason
}

func (f *facts) holds(fact permit.Fact) bool {
	bf, v := f.bf, f.v
	switch fact {
	case permit.ReadOnly:
		return bf.readOnly != nil
	case permit.DiskLow:
		return bf.room.shortfall() >= refusingBatches
	case permit.DiskFull:
		return bf.room.shortfall() >= notVoting
	case permit.DiskHung:
		return bf.writes.hung()

	case permit.CatchingUp:
		return !f.caughtUp
	case permit.CutOff:
		return bf.cutOff(v)
	case permit.Behind:
		return f.behind || bf.rolledBack(v)
	case permit.HistoryUnsure:
		return f.historyUnsure
	case permit.WatermarkUnsure:
		return bf.mark.Mark().Unsure
	case permit.Keyless:
		return bf.follower.keyless()
	case permit.TooOld:
		return v.tooOld()
	case permit.Skimming:
		return bf.skimming()

	case permit.Unlisted:
		return v.Handover.KeyEntry(bf.self) == nil
	case permit.Poolless:
		return v.seat < 0
	case permit.Joining:
		return v.Handover.Joining(bf.self)
	case permit.Winner:
		return slices.ContainsFunc(v.Handover.Incoming(), bf.is)
	case permit.NoSeatKeys:
		return bf.rotation.term(v.Committee.Epoch) == nil
	case permit.NoEngine:
		return bf.rotation.engine() == nil
	case permit.Abstaining:
		return !bf.rotation.voting()

	case permit.Damaged:
		return f.holes.damaged > 0
	case permit.Stuck:
		return f.holes.stuck.Count > 0
	case permit.Unproved:
		return !bf.proof.complete.Load()
	case permit.OwesSpares:
		return bf.mark.OwesSpares()
	case permit.OwesDeposit:
		return bf.owesDeposit(v)
	case permit.ArchiveUnproved:
		return !bf.provesVolumes()
	case permit.ArchiveUnfit:
		return bf.archiver.Load().Fit() != nil
	case permit.LacksVotedColumns:
		return bf.awaitsColumns(v)
	case permit.LacksSettledColumns:
		return !bf.holdsAllBut(v.WrittenOff, v.settledHeight())
	case permit.LacksRecentColumns:
		return !bf.holdsUpTo(f.due)
	}
	panic(fmt.Sprintf("the node cannot tell whether %v", fact))
}

// refusals says what the node does not do of its present work, and why. It waits for no disk.
func (bf *backfill) refusals() (sentences []string) {
	f := bf.facts(bf.now())
	kept := func(p permit.Permission) permit.Fact { return permit.Fact(bf.reasons[p].Load()) }
	add := func(p permit.Permission, reason permit.Fact) {
		if reason != permit.None {
			sentences = append(sentences, p.Refusal(reason))
		}
	}
	if f.v.dealer {
		reason := f.against(permit.Vote)
		if cause := kept(permit.RunEngine); reason == permit.NoEngine && cause != permit.None {
			reason = cause
		}
		add(permit.Vote, reason)
		add(permit.TakeBatches, f.against(permit.TakeBatches))
	}
	add(permit.TellHeight, f.against(permit.TellHeight))
	add(permit.OfferKeys, kept(permit.OfferKeys))
	if f.holds(permit.DiskHung) { // the last verdict may be of any age
		add(permit.BeStocked, permit.DiskHung)
	} else {
		add(permit.BeStocked, kept(permit.BeStocked))
	}
	return sentences
}

func (bf *backfill) serveRefusals(context.Context, peer.Caller, []byte) ([]byte, error) {
	return wire.Marshal(new(remote.Sentences(bf.refusals()))), nil
}

// logRefusals logs each refusal that lasts, once.
func (bf *backfill) logRefusals() {
	looks := make(map[string]int)
	for retry.Sleep(bf.ctx, refusalsEvery) {
		before := looks
		looks = make(map[string]int)
		for _, sentence := range bf.refusals() {
			looks[sentence] = before[sentence] + 1
			if looks[sentence] == 2 {
				bf.Log.Info("this node holds back", "why", sentence)
			}
		}
	}
}
