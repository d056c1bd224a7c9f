package theft

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// keepDoing repeats an act, with a pause, until the test ends.
func (c *cluster) keepDoing(pause time.Duration, act func(context.Context)) {
	var doing sync.WaitGroup
	doing.Go(func() {
		for retry.Sleep(c.t.Context(), pause) {
			act(c.t.Context())
		}
	})
	c.t.Cleanup(doing.Wait)
}

// linksAs returns links that state an ID and prove some keys.
func (c *cluster) linksAs(id sign.PublicKey, keys ...*sign.PrivateKey) *peer.Links {
	links, err := peer.New(sign.NewKey(), peer.Options{})
	c.must(err)
	c.t.Cleanup(func() { links.Close() })
	links.Show(id, keys...)
	return links
}

// keepRekeying has a thief post, to every node and ahead of time, more rekeys than the ledger takes in a round.
func (c *cluster) keepRekeying(loot *ratchet.File) {
	keys, notes := []*sign.PrivateKey{loot.Key}, [][]byte{}
	for i := range uint64(peer.MaxShown - 1) {
		note := ratchet.Note{Node: loot.ID, Position: ratchet.Position{Generation: loot.Generation, Count: loot.Count + 1 + i}}
		keys = append(keys, sign.NewKey())
		note.Sign(c.Genesis.ID(), keys[i], keys[i+1])
		notes = append(notes, wire.Marshal(noteOf(note)))
	}
	links := c.linksAs(loot.ID, keys...)
	c.keepDoing(20*time.Millisecond, func(context.Context) {
		for _, p := range c.Nodes() {
			for _, note := range notes {
				links.Send(c.Remote(p).Addr, remote.Post, note)
			}
		}
	})
}

// dial opens a link to a node under an ID and a key. It is closed when ctx ends.
func dial(ctx context.Context, at devnet.Process, id sign.PublicKey, key *sign.PrivateKey) (*tls.Conn, error) {
	dialer := tls.Dialer{Config: pin.Client(func(sign.PublicKey) bool { return true })}
	dialer.Config.NextProtos = []string{"sealed/1"}
	conn, err := dialer.DialContext(ctx, "tcp", at.Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn.(*tls.Conn), peer.Introduce(conn.(*tls.Conn), id, key)
}

// squat keeps a link open to a node, and dials again when it is evicted. It counts the evictions.
func (c *cluster) squat(at devnet.Process, id sign.PublicKey, key *sign.PrivateKey, pause time.Duration, evictions *atomic.Int32) {
	c.keepDoing(pause, func(ctx context.Context) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if conn, err := dial(ctx, at, id, key); err == nil {
			_, _ = io.Copy(io.Discard, conn)
			evictions.Add(1)
		}
	})
}

// flood starts attackers, and waits until they have evicted so many of each other's links.
// Before that each node has a link to each dealer under its present key, and must keep it.
func (c *cluster) flood(enough int, attack func(evictions *atomic.Int32)) {
	c.t.Helper()
	var evictions, displaced atomic.Int32
	var holding sync.WaitGroup
	c.t.Cleanup(holding.Wait)
	for _, p := range c.Nodes() {
		for _, dealer := range c.dealers() {
			conn, err := dial(c.t.Context(), dealer, p.Key, c.keyFile(p).Key)
			c.must(err)
			c.must(peer.Ping(conn))
			holding.Go(func() {
				_, _ = io.Copy(io.Discard, conn)
				displaced.Add(1)
			})
		}
	}
	attack(&evictions)
	c.eventually(func() error {
		if evictions.Load() < int32(enough) {
			return errors.New("the flood has not filled the room for strangers")
		}
		return nil
	})
	if displaced.Load() > 0 {
		c.t.Fatalf("the flood displaced %d links that have standing", displaced.Load())
	}
}

// The thief has every node key and every voting key that any node has retired, and keeps
// dialling every node with each.
func TestRetiredKeysFloodLinksToNoEffect(t *testing.T) {
	t.Parallel()
	s := newSite(t, seats+2)
	retired := make(map[*sign.PrivateKey]sign.PublicKey)
	copyKeys := func() {
		for _, p := range s.Nodes() {
			retired[s.keyFile(p).Key] = p.Key
			if k := secretsIn(s.Keyring(s.diskOf(p), p), s.state.Committee.Epoch); k != nil {
				retired[sign.KeyFromSeed(k.Signing)] = p.Key
			}
		}
	}
	copyKeys()
	s.up().save()
	copyKeys()
	s.round()

	laterEpoch := binary.BigEndian.AppendUint64([]byte{1}, 1<<40)
	s.flood(len(retired), func(evictions *atomic.Int32) {
		for key, id := range retired {
			links := s.linksAs(id, key)
			for _, p := range s.Nodes() {
				_, err := links.Call(t.Context(), s.Remote(p).Addr, remote.Repair, nil)
				if !errors.Is(err, code.Unauthenticated) {
					t.Fatalf("a retired key has standing at %s: %v", p.Name, err)
				}
				s.squat(p, id, key, time.Second, evictions)
				s.squat(p, id, key, time.Second, evictions)
			}
			s.keepDoing(100*time.Millisecond, func(context.Context) {
				for _, p := range s.Nodes() {
					links.Send(s.Remote(p).Addr, remote.Vote, laterEpoch)
				}
			})
		}
	})

	s.save()
	newcomer := s.except(s.dealers()...)[0]
	s.stop(newcomer)
	s.replaceData(newcomer, disktest.NewMem())
	s.start(newcomer)
	s.round()
	s.save()
	s.readAll()
	s.neverAlarmed(s.Nodes()...)
}

// A dealer keeps 32 links of strangers, so a note that came on such a link could be kept
// out. A rekey comes under the present key, and a reset through a gateway.
func TestHundredsOfStrangersKeepOutNoRekeyOrReset(t *testing.T) {
	t.Parallel()
	s := newSite(t, seats+1).up()
	victim := s.except(s.dealers()...)[0]
	s.flood(150, func(evictions *atomic.Int32) {
		for i := range 300 {
			key := sign.NewKey()
			s.squat(s.dealers()[i%seats], key.Public(), key, time.Second, evictions)
		}
	})
	s.stop(victim)
	s.must(s.diskOf(victim).Remove(s.KeyPath(victim)))
	s.start(victim)
	s.until("raised the alarm", isLockedOut, victim)
	s.reset(victim)
	s.settle(s.Nodes()...)
	s.round()
}

// A gate decides what a node answers.
type gate struct {
	peer.Network
	answer func(m peer.Method, from peer.Caller, honestly func() ([]byte, error)) ([]byte, error)
}

func (n gate) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		return n.answer(m, from, func() ([]byte, error) { return h(ctx, from, request) })
	})
}

// This is the worst that a flood can do: no stranger gets an answer from anyone. A node that
// has lost its key is a stranger, so its reset must not wait for it to catch up.
func TestAResetGetsInThoughNoStrangerIsAnswered(t *testing.T) {
	t.Parallel()
	s := newSite(t, seats+1)
	var flooded atomic.Bool
	s.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return gate{n, func(_ peer.Method, from peer.Caller, honestly func() ([]byte, error)) ([]byte, error) {
			if flooded.Load() && from.Standing == peer.Stranger {
				return nil, code.Unavailable
			}
			return honestly()
		}}
	}
	s.up()
	victim := s.except(s.dealers()...)[0]
	s.stop(victim)
	s.must(s.diskOf(victim).Remove(s.KeyPath(victim)))
	flooded.Store(true)
	s.start(victim)
	s.reset(victim)
	s.eventually(func() error {
		_, err := s.diskOf(victim).Stat(s.KeyPath(victim))
		if err == nil && s.keyFile(victim).Key == nil {
			return errors.New("the ledger has not taken the reset")
		}
		return err
	})
	flooded.Store(false)
	s.settle(s.Nodes()...)
}

// Of the three dealers that hold a batch, one lies, and one is locked out by a thief of its
// operator's key and so does not count. Once that one has erased its voting key it has no key
// that anybody knows, and the next committee cannot vote without its column.
func TestALockedOutExDealerStillServesItsColumns(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4*seats)
	var delaying atomic.Bool
	var liar, deaf atomic.Pointer[devnet.Process]
	s.network = func(p devnet.Process, n peer.Network) peer.Network {
		is := func(role *atomic.Pointer[devnet.Process]) bool { return role.Load() != nil && *role.Load() == p }
		return gate{n, func(m peer.Method, _ peer.Caller, honestly func() ([]byte, error)) ([]byte, error) {
			if m == remote.Deliver && is(&deaf) {
				return nil, code.Unavailable
			}
			reply, err := honestly()
			if err != nil || !delaying.Load() && !is(&liar) {
				return reply, err
			}
			return withoutColumns(m, reply)
		}}
	}
	s.up()
	victim, _ := s.beforeADraw(changesHands)
	others := slices.DeleteFunc(s.dealers(), func(p devnet.Process) bool { return p == victim })
	liar.Store(&others[0])
	deaf.Store(&others[1])
	delaying.Store(true)
	s.save()

	operator, err := config.LoadKey(s.OperatorFolder(victim).KeyPath())
	s.must(err)
	reset := ratchet.Reset(s.Genesis.ID(), victim.Key, 1, math.MaxUint64, operator, rand.Reader).Pending.Note
	s.must(s.post(reset))
	// Nobody promises that a note which is sent once arrives, so the thief repeats it, as a node would.
	repeated := time.Now()
	s.until("raised the alarm", func(r *remote.StatusReply) bool {
		if !isLockedOut(r) && time.Since(repeated) > 2*time.Second {
			repeated, _ = time.Now(), s.post(reset)
		}
		return isLockedOut(r)
	}, victim)
	epoch := s.state.Committee.Epoch
	s.call(s.Nodes()...)
	s.until("seen the epoch close", func(r *remote.StatusReply) bool { return r.Epoch > epoch }, s.Nodes()...)
	s.stop(victim) // so that no link remembers its keys
	s.start(victim)
	deaf.Store(nil)
	delaying.Store(false)
	s.reach("gone on", func() bool { return s.state.Tip.Epoch > epoch }, s.Nodes()...)
	s.readAll()
}

func withoutColumns(m peer.Method, reply []byte) ([]byte, error) {
	switch m {
	case remote.Columns, remote.Repair:
		return nil, code.Unavailable
	case remote.Blocks:
		var blocks remote.BlocksReply
		err := wire.Unmarshal(reply, &blocks)
		for i := range blocks.Batches {
			blocks.Batches[i].Columns = nil
		}
		return wire.Marshal(&blocks), err
	}
	return reply, nil
}
