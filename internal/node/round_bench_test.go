package node

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/agenda"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A roundRig is one dealer of 64 on a real disk, with no engine or network.
type roundRig struct {
	*term
	b      *testing.B
	ledger *ledgertest.Ledger
	sample *batch.Manifest
	trades int
}

func (r *roundRig) must(err error) {
	if err != nil {
		r.b.Helper()
		r.b.Fatal(err)
	}
}

func newRoundRig(b *testing.B) *roundRig {
	l := ledgertest.New(b, 64)
	r := &roundRig{b: b, ledger: l, sample: l.Offer(nil, l.Draft()).Manifest}
	c := l.State.Committee
	n := bare(l, c.Seats[0].Key)
	n.Log = slog.New(slog.DiscardHandler)
	var err error
	n.store, err = store.Open(disk.OS, b.TempDir())
	r.must(err)
	b.Cleanup(func() { n.store.Close() })
	for _, block := range l.Blocks {
		r.must(n.store.Append(block))
	}
	n.mark, err = watermark.Open(disk.OS, filepath.Join(b.TempDir(), "key"), l.Genesis.ID(), n.self, watermark.Mark{})
	r.must(err)
	b.Cleanup(func() { n.mark.Close() })
	n.metrics = newMetrics(n)
	r.term = &term{
		dealer: n.dealer, committee: c, scope: l.State.Scope(c.Epoch), dealers: remote.Dealers(nil, c), signers: c.SigningKeys(),
		agenda: agenda.New(c.Size()), verified: make(map[digest.Hash]bool), ctx: b.Context(),
	}
	n.rotation.terms.add(r.term)
	return r
}

// deliver stores a batch of new trades of 2 KB, and offers its certificate.
func (r *roundRig) deliver(count int) {
	const perBirth = 8 * 20_000
	m := &batch.Manifest{Header: r.sample.Header, Commitments: make([]byte, count*share.MaxCommitmentSize)}
	m.Count = count
	rand.Read(m.Nonce[:])
	rand.Read(m.Commitments)
	for c := range slices.Chunk(m.Commitments, share.MaxCommitmentSize) {
		r.trades++
		binary.BigEndian.PutUint32(c, uint32(r.trades/perBirth))
		c[share.ClassOffset] = byte(share.ClassOf(2048))
	}
	c := batch.Certificate{Epoch: m.Epoch, Batch: m.Header.ID(r.scope.Ledger), Count: count}
	for seat := range r.scope.Size.Quorum() {
		c.Acks = append(c.Acks, batch.Ack{Seat: seat})
	}
	r.verified[c.Digest()] = true
	r.must(r.dealer.follower.keepPending(c.Batch, m, []batch.Column{{Pieces: make([]byte, m.ColumnSize())}}))
	r.must(r.dealer.store.SyncBatch(c.Batch))
	_, err := r.dealer.certify(r.ctx, peer.Caller{Key: m.Gateway}, &batch.Offer{Certificate: c})
	r.must(err)
}

// BenchmarkRound gives the median time of each thing that the ledger does on a round's path. The signing record is left out.
// Give it a count, such as -benchtime 40x.
func BenchmarkRound(b *testing.B) {
	for _, trades := range []int{1000, 16_000, ledger.MaxListed} {
		b.Run(fmt.Sprint(trades), func(b *testing.B) {
			r, times := newRoundRig(b), make(map[string][]time.Duration)
			for b.Loop() {
				for left := trades; left > 0; left -= 512 {
					r.deliver(min(left, 512))
				}
				began := time.Now()
				last := began
				r.play(func(step string) {
					times[step], last = append(times[step], time.Since(last)), time.Now()
				})
				times["round"] = append(times["round"], time.Since(began))
				if got := r.dealer.now().Tip.Trades; got != trades {
					b.Fatalf("the block has %d trades", got)
				}
			}
			b.ReportMetric(0, "ns/op")
			for step, all := range times {
				slices.Sort(all)
				b.ReportMetric(float64(all[len(all)/2].Microseconds()), step+"-µs")
			}
		})
	}
}

// play has the dealer propose a block, and then treat it as another's.
func (r *roundRig) play(done func(step string)) {
	height := r.dealer.now().Tip.Height + 1
	header, body, err := r.Propose(r.ctx, height, turn.Turn{Number: height})
	r.must(err)
	done("propose")

	var got ibft.Message
	r.proposals.budgets[1] = nil
	sent := wire.Marshal(&ibft.Message{Epoch: r.scope.Epoch, Height: height, Payload: &ibft.Proposal{Block: ibft.NewBlock(header, body)}})
	r.restore(1, r.abridged(sent), func(_ int, whole []byte) { r.must(wire.Unmarshal(whole, &got)) })
	if !bytes.Equal(got.Payload.(*ibft.Proposal).Block.Body, body) {
		r.b.Fatal("the proposal changed on its way")
	}
	done("send")

	r.must(r.Check(r.ctx, height, 1, header, body))
	done("check")
	r.must(r.Locking(height, body))
	r.must(r.Commit(consensus.Decided{Height: height, Header: header, Body: body, Seal: r.ledger.Blocks[0].Seal}, 1))
	done("commit")
}
