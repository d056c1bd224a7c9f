package audit_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/ops/audit"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func run(t *testing.T, l *ledgertest.Ledger) (audit.Tally, error) {
	scratch := t.TempDir()
	tally, err := audit.Run(t.Context(), remotetest.Serving(l), l.Genesis, follow.Tip{}, scratch, func(audit.Tally) {})
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("left %v", left)
	}
	return tally, err
}

func offers(o ...ledger.Offer) ledger.Proposal { return ledger.Proposal{Offers: o} }

// grow returns a ledger in round 2, and a trade of round 1.
func grow(t *testing.T) (*ledgertest.Ledger, *share.Draft) {
	l := ledgertest.New(t, 4)
	old := l.Draft()
	l.Add(offers(l.Offer(nil, old, l.Draft())))
	l.Handover()
	return l, old
}

func TestAnHonestLedgerPasses(t *testing.T) {
	l, old := grow(t)
	l.Add(offers(l.Offer(nil, old, l.Draft()), l.Offer(batch.Full(1), l.Draft())))
	tally, err := run(t, l)
	want := audit.Tally{Blocks: l.State.Tip.Height, Tip: l.State.Tip.Hash(), Trades: 3, Certificates: 3, Decrees: 1, Handovers: 2, Rounds: 2}
	if err != nil || tally != want {
		t.Errorf("got %+v, %v; want %+v", tally, err, want)
	}
}

// Each forgery is sealed by the whole committee, so following the seals accepts it.
func TestAQuorumsForgeriesAreCaught(t *testing.T) {
	type forgery func(l *ledgertest.Ledger, old *share.Draft) *ledger.Block
	compose := func(l *ledgertest.Ledger, p ledger.Proposal) *ledger.Block {
		b, _ := l.Compose(p, l.Signers())
		return b
	}
	counting := func(l *ledgertest.Ledger, o ledger.Offer, counted batch.Bitmap) *ledger.Block {
		b := compose(l, offers(o))
		b.Body.Entries[0].Counted = counted
		return b
	}
	noting := func(l *ledgertest.Ledger, n ledger.Note) *ledger.Block {
		b := compose(l, ledger.Proposal{})
		b.Body.Notes = []ledger.Note{n}
		return b
	}
	for _, c := range []struct {
		name, says string
		forge      forgery
	}{
		{"a trade of an earlier round again", "gives a position", func(l *ledgertest.Ledger, old *share.Draft) *ledger.Block {
			return counting(l, l.Offer(nil, old), batch.Full(1))
		}},
		{"a trade that no quorum holds", "gives a position", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			return counting(l, l.Offer(batch.Full(1), l.Draft()), batch.Full(1))
		}},
		{"a trade left out", "denies trade", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			return counting(l, l.Offer(nil, l.Draft(), l.Draft()), batch.Full(1))
		}},
		{"a forged ack", "certificate of entry 0", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			o := l.Offer(nil, l.Draft())
			o.Certificate.Acks[1].Signature[3] ^= 1
			return compose(l, offers(o))
		}},
		{"a decree with one signature", "signed by 1", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			n := l.Decree(ledger.Decree{Act: ledger.CallRound})
			n.Decree.Endorsements = n.Decree.Endorsements[:1]
			return noting(l, n)
		}},
		{"an anchor of another history", "not of this ledger's history", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			anchor := l.Anchor(2).Decree.Anchor
			anchor.Lineage[0]++
			return compose(l, ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.SetAnchor, Anchor: anchor})}})
		}},
		{"an old part of a draw", "note 0", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			called := slices.IndexFunc(l.Blocks, func(b *ledger.Block) bool { return len(b.Body.Notes) > 0 && b.Body.Notes[0].Decree != nil })
			return noting(l, l.Blocks[called+1].Body.Notes[0])
		}},
		{"a successor that was never drawn", "does not name the committee", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			b, next := compose(l, ledger.Proposal{}), *l.State.Committee
			next.Epoch, next.First = next.Epoch+1, b.Header.Height+1
			b.Body.Next, b.Header.Next = &next, next.Hash()
			return b
		}},
		{"time running backwards", "header does not follow", func(l *ledgertest.Ledger, _ *share.Draft) *ledger.Block {
			b := compose(l, ledger.Proposal{})
			b.Header.TimeMs = 1
			return b
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			l, old := grow(t)
			b := c.forge(l, old)
			b.Header.Body = digest.Of(digest.BlockBody, &b.Body)
			l.Seal(b, l.Signers())
			l.Blocks = append(l.Blocks, b)
			from := remotetest.Serving(l)
			if err := follow.OrderTo(t.Context(), from, l.Genesis, follow.Tip{}, func(uint64, share.ID) error { return nil }); err != nil {
				t.Fatalf("the forgery does not even pass for sealed: %v", err)
			}
			tally, err := run(t, l)
			if !errors.Is(err, code.BadBlock) || !strings.Contains(err.Error(), c.says) || tally.Blocks != b.Header.Height-1 {
				t.Errorf("after %d blocks: %v", tally.Blocks, err)
			}
		})
	}
}

func TestANodesForgeriesAreCaught(t *testing.T) {
	for name, forge := range map[string]func(*ledgertest.Ledger){
		"a block left out": func(l *ledgertest.Ledger) { l.Blocks = slices.Delete(l.Blocks, 2, 3) },
		"half a seal": func(l *ledgertest.Ledger) {
			b, _ := l.Compose(ledger.Proposal{}, append(l.Signers()[:2], make([]*sign.PrivateKey, 2)...))
			l.Blocks = append(l.Blocks, b)
		},
		"another batch's commitments": func(l *ledgertest.Ledger) {
			o := l.Offer(nil, l.Draft())
			l.Add(offers(o))
			l.Manifests[o.Certificate.Batch] = l.Offer(nil, l.Draft()).Manifest
		},
	} {
		l, _ := grow(t)
		forge(l)
		if _, err := run(t, l); !errors.Is(err, code.BadBlock) && !errors.Is(err, code.BadBatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANodeIsHeldToTheProvenTip(t *testing.T) {
	l := ledgertest.New(t, 4)
	propose := func() ledger.Proposal { return ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}} }
	rival, _ := l.Compose(propose(), l.Signers())
	last := l.Add(propose())
	hidden, _ := l.Compose(propose(), l.Signers())
	run := func(ctx context.Context, b *ledger.Block, recent bool) (audit.Tally, error) {
		return audit.Run(ctx, remotetest.Serving(l), l.Genesis, follow.Tip{Header: b.Header, Recent: recent}, t.TempDir(), func(audit.Tally) {})
	}
	for _, recent := range []bool{true, false} {
		if tally, err := run(t.Context(), last, recent); err != nil || tally.Whole != recent {
			t.Errorf("with recent = %v: %+v, %v", recent, tally, err)
		}
	}
	if _, err := run(t.Context(), rival, true); code.Of(err) != code.BadBlock {
		t.Errorf("a fork: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if tally, err := run(ctx, hidden, true); err == nil || tally.Whole {
		t.Errorf("a node that hides a block: %+v, %v", tally, err)
	}
}

// A liveNode serves the true blocks of a ledger that makes five a second.
type liveNode struct {
	peer.Network
	*ledgertest.Ledger
	lie func(*remote.BlocksReply)
}

func (n liveNode) Call(_ context.Context, _ peer.Addr, _ peer.Method, request []byte) ([]byte, error) {
	var r remote.BlocksRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	if len(n.Blocks) > 1000 {
		return nil, errors.New("the walk is still running after 1,000 blocks")
	}
	b := n.Add(ledger.Proposal{})
	time.Sleep(time.Until(time.UnixMilli(int64(b.Header.TimeMs))))
	reply := remote.BlocksReply{Tip: uint64(len(n.Blocks)), CaughtUp: true}
	for _, b := range n.Blocks[r.Height-1 : min(len(n.Blocks), int(r.Height)+100)] {
		reply.Blocks = append(reply.Blocks, *b)
	}
	n.lie(&reply)
	return wire.Marshal(&reply), nil
}

func TestALyingNodeCannotKeepAnAuditOrALogRunning(t *testing.T) {
	for name, lie := range map[string]func(*remote.BlocksReply){
		"is honest":              func(*remote.BlocksReply) {},
		"claims a far tip":       func(r *remote.BlocksReply) { r.Tip = 1 << 60 },
		"says it is catching up": func(r *remote.BlocksReply) { r.CaughtUp = false },
	} {
		for _, recent := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				l := ledgertest.New(t, 4)
				tip := follow.Tip{Header: l.Add(ledger.Proposal{}).Header, Recent: recent}
				time.Sleep(time.Until(time.UnixMilli(int64(tip.Header.TimeMs))))
				from := remote.Node{Network: liveNode{Ledger: l, lie: lie}}
				tally, err := audit.Run(t.Context(), from, l.Genesis, tip, t.TempDir(), func(audit.Tally) {})
				if err != nil || tally.Whole != recent || tally.Blocks < tip.Header.Height {
					t.Errorf("the audit of a node that %s, with recent = %v: %+v, %v", name, recent, tally, err)
				}
				if err := follow.OrderTo(t.Context(), from, l.Genesis, tip, func(uint64, share.ID) error { return nil }); err != nil {
					t.Errorf("the log of a node that %s, with recent = %v: %v", name, recent, err)
				}
			})
		}
	}
}
