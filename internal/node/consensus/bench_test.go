package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// BenchmarkCommittee runs 64 engines in one process, with real signatures, files and links. An op is a block of 20 KB:
//
//	go test ./internal/node/consensus -run '^$' -bench Committee -benchtime 64x
func BenchmarkCommittee(b *testing.B) {
	for _, variant := range []struct {
		dead  int
		toAll bool
	}{{0, false}, {0, true}, {21, false}, {21, true}} {
		b.Run(fmt.Sprint(variant.dead, "_dead_to_all_", variant.toAll), func(b *testing.B) {
			c := newCluster(b, 64)
			c.votesToAll = variant.toAll
			sent := c.startOverTLS(c.dealers[variant.dead:])
			c.reach(8, time.Minute)
			sent.Store(0)
			cpu := cpuTime(b)
			c.want(1 << 30)
			for next := 9; b.Loop(); next++ {
				for len(c.made()) < next {
					time.Sleep(time.Millisecond)
				}
			}
			b.ReportMetric((cpuTime(b)-cpu).Seconds()/float64(b.N), "cpu-s/block")
			b.ReportMetric(float64(sent.Load())/float64(b.N), "msgs/block")
		})
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A mesh is a dealer on a node's real links, on loopback.
type mesh struct {
	*dealer
	links *peer.Links
	addrs []peer.Addr
	sent  *atomic.Int64
}

var voteMethod = peer.Method{ID: 1, Name: "vote", Lane: peer.Prompt, MaxRequest: ibft.MaxMessage}

func (m mesh) Up(seat int) bool { return m.addrs[seat].Address != "" && m.links.Up(m.addrs[seat]) }

func (m mesh) Send(seat int, message []byte) {
	if m.addrs[seat].Address != "" {
		m.sent.Add(1)
		m.links.Send(m.addrs[seat], voteMethod, message)
	}
}

// Commit leaves out the check of the seal, which a node does not repeat either.
func (m mesh) Commit(b Decided, _ int) error { return m.keep(b) }

// startOverTLS returns the count of the messages that the dealers send.
func (c *cluster) startOverTLS(dealers []*dealer) *atomic.Int64 {
	addrs, sent := make([]peer.Addr, len(c.dealers)), new(atomic.Int64)
	var meshes []mesh
	for _, d := range dealers {
		links, err := peer.New(d.key, peer.Options{Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
		must(c.t, err)
		c.t.Cleanup(func() { links.Close() })
		links.Admit(func(peer.Party) peer.Standing { return peer.Insider })
		links.Handle(voteMethod, func(_ context.Context, from peer.Caller, message []byte) ([]byte, error) {
			if e := d.running(); e != nil {
				e.Receive(slices.Index(c.chain.Keys, from.Key), message)
			}
			return nil, nil
		})
		addrs[d.seat] = peer.Addr{Key: d.key.Public(), Address: links.Address()}
		meshes = append(meshes, mesh{d, links, addrs, sent})
	}
	for _, m := range meshes {
		dir := c.t.TempDir()
		mark, err := watermark.Open(disk.OS, dir+keyFile, c.chain.Ledger, m.key.Public(), watermark.Mark{})
		must(c.t, err)
		must(c.t, errors.Join(mark.Begin(c.chain.Epoch), signing.Create(disk.OS, dir, c.chain.Epoch, m.key.Public())))
		m.startWith(func(cfg *Config) {
			cfg.FS, cfg.Dir, cfg.Mirror, cfg.Interval = disk.OS, dir, mark, 200*time.Millisecond
			cfg.App, cfg.Network = sizedApp{m, 20 << 10}, m
		})
		c.t.Cleanup(m.losePower)
	}
	return sent
}
