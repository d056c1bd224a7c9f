package mob

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// trickle is TCP whose accepted connections send 9.5 MiB, and then a byte every 300 ms.
type trickle struct{ peer.TCP }

func (t trickle) Listen(address string) (net.Listener, error) {
	l, err := t.TCP.Listen(address)
	return trickleListener{l}, err
}

type trickleListener struct{ net.Listener }

func (l trickleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &trickleConn{Conn: conn, left: 19 << 19}, err
}

type trickleConn struct {
	net.Conn
	left int
}

func (c *trickleConn) Write(p []byte) (n int, err error) {
	c.left -= len(p)
	if c.left >= 0 {
		return c.Conn.Write(p)
	}
	for ; n < len(p) && err == nil; n++ {
		time.Sleep(300 * time.Millisecond)
		_, err = c.Conn.Write(p[n : n+1])
	}
	return n, err
}

// tricklers returns links for each standby, which listen at its address.
func (s *scene) tricklers() (liars []*peer.Links) {
	for _, key := range s.keys {
		standby, _, _ := s.Genesis.Node(key.id)
		links, err := peer.New(key.secret, peer.Options{Listen: standby.Address, Sockets: trickle{}})
		must(s.t, err)
		links.Show(key.id, key.secret)
		links.Admit(func(peer.Party) peer.Standing { return peer.Insider })
		liars = append(liars, links)
	}
	s.t.Cleanup(func() {
		var closing sync.WaitGroup
		for _, links := range liars {
			closing.Go(func() { links.Close() })
		}
		closing.Wait()
	})
	return liars
}

// Each standby gets a dealer to ask it for something, by an accusation and by a claim of a later
// epoch, and then never finishes its reply. The threat model bounds what all standbys together
// can make a node hold at about 1.2 GiB. This calls the attack off at twice that.
func TestUnfinishedRepliesDoNotAddUp(t *testing.T) {
	const limit = 2400 // MiB
	s := newScene(t)
	liars, junk := s.tricklers(), make([]byte, remote.Blocks.MaxReply)
	gateway, victim := s.Where(devnet.Process.IsGateway)[0], s.Remote(s.victim).Addr
	accusation := wire.Marshal(&remote.Accusation{Gateway: gateway.Key, Batch: s.first.Body.Entries[0].Certificate.Batch})
	var asked atomic.Int32
	for _, liar := range liars {
		for _, m := range []peer.Method{remote.Columns, remote.Blocks} {
			liar.Handle(m, func(context.Context, peer.Caller, []byte) ([]byte, error) {
				asked.Add(1)
				return junk[:m.MaxReply], nil
			})
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	began, before, laterEpoch := time.Now(), s.peak(), binary.BigEndian.AppendUint64([]byte{1}, 1<<40)
	for i := 0; retry.Sleep(ctx, 125*time.Millisecond) && s.peak() < limit; i++ {
		liars[i%len(liars)].Send(victim, remote.Accuse, accusation)
		liars[i%len(liars)].Send(victim, remote.Vote, laterEpoch)
	}
	t.Logf("the dealer asked for %d replies, and went from %d to %d MiB in %v", asked.Load(), before, s.peak(), time.Since(began).Round(time.Second))
	if s.peak() >= limit {
		t.Error("the attack was called off")
	}
}

// A gateway that finds too few dealers turns to the standbys, which never finish their replies.
func TestUnfinishedRepliesDoNotAddUpAtAGateway(t *testing.T) {
	const limit = 600 // MiB
	s := newScene(t)
	liars, junk := s.tricklers(), make([]byte, remote.Blocks.MaxReply)
	var asked atomic.Int32
	for _, liar := range liars {
		for _, m := range []peer.Method{remote.Status, remote.Tip, remote.Blocks, remote.Block, remote.Registry, remote.Manifest, remote.Committee} {
			liar.Handle(m, func(context.Context, peer.Caller, []byte) ([]byte, error) {
				asked.Add(1)
				return junk[:m.MaxReply], nil
			})
		}
	}
	must(t, s.Kill(s.victim))
	s.victim = s.Where(devnet.Process.IsGateway)[0]
	must(t, s.Kill(s.victim))
	must(t, s.Start(s.victim))
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	for retry.Sleep(ctx, 125*time.Millisecond) && s.peak() < limit {
	}
	t.Logf("the gateway asked for %d replies, and had at most %d MiB", asked.Load(), s.peak())
	if s.peak() >= limit || asked.Load() < standbys {
		t.Error("the attack was called off, or never began")
	}
}
