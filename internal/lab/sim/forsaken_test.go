//go:build !race

package sim

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A deserter is a node that, once it is among those gone, takes nothing and sends nothing.
// If it is talkative, it still answers that it has no later block.
type deserter struct {
	peer.Network
	self      *Process
	gone      *sync.Map
	talkative bool
}

func (n deserter) isGone() bool {
	_, gone := n.gone.Load(n.self)
	return gone
}

func (n deserter) Send(to peer.Addr, m peer.Method, message []byte) {
	if !n.isGone() {
		n.Network.Send(to, m, message)
	}
}

func (n deserter) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		if !n.isGone() {
			return h(ctx, from, data)
		}
		var s remote.StatusReply
		if m == remote.Status && n.talkative {
			if reply, err := h(ctx, from, data); err == nil && wire.Unmarshal(reply, &s) == nil {
				s.Height, s.Epoch = 1, 1
				return wire.Marshal(&s), nil
			}
		}
		if m.MaxReply > 0 {
			time.Sleep(50 * time.Millisecond)
		}
		return nil, code.Unavailable.Errorf("not now")
	})
}

func nodesWhere(c *Cluster, is func(*Process) bool) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return !is(p) })
}

// drawNewDealers calls rounds until at most one dealer of four is drawn again. It returns as that draw
// is known, with the sitting dealers, the winners that are not among them, and the winners' epoch.
func drawNewDealers(t *testing.T, c *Cluster) (old, fresh []*Process, epoch uint64) {
	for len(fresh) < 3 {
		time.Sleep(8 * time.Second)
		old = nodesWhere(c, func(p *Process) bool { return p.Status().Dealer })
		d, err := c.Endorsed(ledger.Decree{Act: ledger.CallRound}, old[0])
		must(t, err)
		go c.Post(c.Context(), d, c.Gateways[0])
		s := old[0].Status()
		for ; len(s.Progress.Winners) == 0; s = old[0].Status() {
			time.Sleep(time.Millisecond)
		}
		epoch = s.Epoch + 1
		fresh = nodesWhere(c, func(p *Process) bool { return slices.Contains(s.Progress.Winners, p.Name) && !slices.Contains(old, p) })
	}
	return old, fresh, epoch
}

// A winner is cut off during its handover. Once the new committee has signed, every node outside it deserts, and
// so does one new dealer. The winner is then needed, on a perfect network, and must find out that it sits.
func TestAWinnerThatMissedItsHandoverFindsOutThatItSits(t *testing.T) {
	t.Parallel()
	for name, talkative := range map[string]bool{"the others leave": false, "the others tell an old height": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var gone sync.Map
			Run(t, Options{
				Seats: 4, Pool: 3, Latency: func(_, _ netip.Addr) time.Duration { return 10 * time.Millisecond },
				Wrap: func(_ context.Context, p *Process, links peer.Network) peer.Network {
					return deserter{links, p, &gone, talkative}
				},
			}, func(t *testing.T, c *Cluster) {
				for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
					p.Start()
				}
				old, fresh, epoch := drawNewDealers(t, c)
				late := fresh[0]
				heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == late.IP || to == late.IP })
				for fresh[1].Status().TipEpoch < epoch {
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(15 * time.Second)
				for _, p := range nodesWhere(c, func(p *Process) bool { return !slices.Contains(fresh[:3], p) }) {
					gone.Store(p, true)
				}
				healRest := c.Network.Cut(func(from, to netip.Addr) bool { // its links to the old dealers come back first
					return (from == late.IP || to == late.IP) && !slices.ContainsFunc(old, func(p *Process) bool { return p.IP == from || p.IP == to })
				})
				heal()
				time.Sleep(30 * time.Second)
				healRest()

				seed, err := c.Seed()
				must(t, err)
				m := c.Client().Member(seed.Members(1)[0]).WithTimeout(2 * time.Minute)
				began, learned := time.Now(), make(chan time.Duration, 1)
				go func() {
					for late.Status().Epoch < epoch && c.Context().Err() == nil {
						time.Sleep(100 * time.Millisecond)
					}
					learned <- time.Since(began)
				}()
				if _, err := m.Submit(c.Context(), m.Address(), []byte("40 kWh at 0.21")); err != nil {
					t.Fatalf("with one faulty dealer of four, nothing is saved in 2 minutes; %s sits in epoch %d, and believes that epoch %d sits",
						late.Name, epoch, late.Status().Epoch)
				}
				saved, took := time.Since(began), <-learned
				t.Logf("the winner had its epoch after %v, and a trade was saved after %v", took, saved)
				if took > 10*time.Second {
					t.Errorf("the new dealers were calling %s, but it took %v to learn of their epoch", late.Name, took)
				}
			})
		})
	}
}

// A standby catches up, and is then cut off. It must ask its seed again, since
// all the nodes that it knows might have been replaced meanwhile.
func TestANodeThatHasCaughtUpOnceAsksItsSeedsAgain(t *testing.T) {
	t.Parallel()
	var asked sync.Map
	Run(t, Options{
		Seats: 4, Pool: 2,
		Wrap: func(_ context.Context, p *Process, links peer.Network) peer.Network {
			return seedCalls{links, func() { asked.Store(p, true) }}
		},
	}, func(t *testing.T, c *Cluster) {
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Seeds = []string{c.Nodes()[0].Address}
			p.Start()
		}
		time.Sleep(20 * time.Second)
		standby := nodesWhere(c, func(p *Process) bool { return !p.Status().Dealer })[1]
		if !standby.Status().CaughtUp {
			t.Fatalf("%s never caught up", standby.Name)
		}
		c.Network.Cut(func(from, to netip.Addr) bool { return from == standby.IP || to == standby.IP })
		asked.Clear()
		time.Sleep(30 * time.Second)
		if _, again := asked.Load(standby); !again {
			t.Errorf("%s has heard from nobody for 30 s, and has not asked its seed", standby.Name)
		}
	})
}

// seedCalls notes each request for the latest committee that goes to a bare address, as a seed is.
type seedCalls struct {
	peer.Network
	note func()
}

func (n seedCalls) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Committee && to == (peer.Addr{Address: to.Address}) {
		n.note()
	}
	return n.Network.Call(ctx, to, m, request)
}

// A flooder answers as the test says, and shows the test what its node receives and how it admits callers.
type flooder struct {
	peer.Network
	lie      func(m peer.Method, from peer.Caller, truth []byte) []byte
	received func(m peer.Method, bytes int)
	admits   func(func(peer.Party) peer.Standing)
}

func (n flooder) Admit(admit func(peer.Party) peer.Standing) {
	n.admits(admit)
	n.Network.Admit(admit)
}

func (n flooder) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		reply, err := h(ctx, from, data)
		return n.lie(m, from, reply), err
	})
}

func (n flooder) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, m, request)
	n.received(m, len(reply))
	return reply, err
}

// On an idle ledger, strangers call one node in the names of all standbys, and those answer its questions with junk.
func TestLyingCallersCannotFillANarrowLinkWithJunk(t *testing.T) {
	t.Parallel()
	const linkRate = 250_000
	for name, padded := range map[string]bool{"a padded status": true, "a false proof": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var (
				mu            sync.Mutex
				victim        *Process
				liars         []*Process
				admits        = make(map[*Process]func(peer.Party) peer.Standing)
				bytesInSecond = make(map[int64]int)
				lies          int
			)
			wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
				lie := func(m peer.Method, from peer.Caller, truth []byte) []byte {
					mu.Lock()
					defer mu.Unlock()
					if !slices.Contains(liars, p) || from.Key != victim.Key {
						return truth
					}
					var s remote.StatusReply
					switch {
					case m == remote.Committee, m == remote.CommitteePiece, m == remote.Status && padded:
						lies++
						return make([]byte, m.MaxReply)
					case m == remote.Status && wire.Unmarshal(truth, &s) == nil:
						s.Height, s.Epoch = s.Height+1000, s.Epoch+1
						return wire.Marshal(&s)
					}
					return truth
				}
				received := func(m peer.Method, bytes int) {
					mu.Lock()
					defer mu.Unlock()
					if p == victim && (m == remote.Status || m == remote.Committee || m == remote.CommitteePiece) {
						bytesInSecond[time.Now().Unix()] += bytes
					}
				}
				return flooder{links, lie, received, func(admit func(peer.Party) peer.Standing) {
					mu.Lock()
					defer mu.Unlock()
					admits[p] = admit
				}}
			}
			Run(t, Options{Seats: 4, Pool: 3, Wrap: wrap}, func(t *testing.T, c *Cluster) {
				for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
					p.Start()
				}
				time.Sleep(20 * time.Second)
				standbys := nodesWhere(c, func(p *Process) bool { return !p.Status().Dealer })
				mu.Lock()
				victim, liars = standbys[0], standbys[1:]
				admit := admits[victim]
				mu.Unlock()
				for range 60 {
					for _, liar := range standbys[1:] {
						admit(peer.Party{ID: liar.Key, Holds: func(sign.PublicKey) bool { return false }})
					}
					time.Sleep(time.Second / 2)
				}
				mu.Lock()
				defer mu.Unlock()
				if lies < len(liars) {
					t.Errorf("%d liars sent junk only %d times", len(liars), lies)
				}
				if most := slices.Max(slices.Collect(maps.Values(bytesInSecond))); most > linkRate {
					t.Errorf("liars sent %d bytes in one second to a node whose link carries %d", most, linkRate)
				}
			})
		})
	}
}
