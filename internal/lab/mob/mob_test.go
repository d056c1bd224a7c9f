// Package mob measures what 536 standbys together can make one dealer hold. The
// dealer is a real process, and the standbys are sockets with their keys.
//
//	go test ./internal/lab/mob -v -sealed $PWD/bin/sealed
package mob

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

var (
	// -sealed turns on the attacks on real processes, of which one took a dealer to 2,407 MiB before its fix. It
	// is off because they take minutes and gigabytes. Set it after changing links or their limits, as `make
	// test-mob` does. See journal/standbys.md and journal/bugs/24-unfinished-replies.md.
	program = flag.String("sealed", "", "the program to measure, which takes minutes and gigabytes")
	ceiling = flag.Int("ceiling", 10<<10, "the dealer's memory in MiB at which an attack is called off")
)

const (
	standbys = 536
	duration = 30 * time.Second
	spread   = 5 * time.Second // over which links are dialled, or their handshakes would evict each other
)

func TestMemory(t *testing.T) {
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			s := newScene(t)
			s.measure(func(ctx context.Context, key credential) { a.mount(ctx, key, s.victim) })
		})
	}
}

// Each honest standby waits for every block, and fetches a column four times a second.
func TestHonestStandbys(t *testing.T) {
	s := newScene(t)
	var polls, columns timings
	s.measure(func(ctx context.Context, key credential) {
		victim := s.reach(key)
		newest, err := victim.Blocks(ctx, remote.BlocksRequest{})
		if err != nil {
			polls.add(ctx, time.Now(), err)
			return
		}
		var fetching sync.WaitGroup
		defer fetching.Wait()
		fetching.Go(func() {
			for retry.Sleep(ctx, time.Second) {
				for range 4 {
					fetching.Go(func() {
						began := time.Now()
						_, err := victim.Columns(ctx, s.first.Body.Entries[0].Certificate.Batch)
						columns.add(ctx, began, err)
					})
				}
			}
		})
		for next := newest.Tip + 1; ctx.Err() == nil; {
			reply, err := victim.Blocks(ctx, remote.BlocksRequest{Height: next, WaitMs: 1000, Manifests: true})
			if err != nil {
				polls.add(ctx, time.Now(), err)
				continue
			}
			for i := range reply.Blocks {
				polls.add(ctx, time.UnixMilli(int64(reply.Blocks[i].Header.TimeMs)), nil)
				next++
			}
		}
	})
	t.Logf("blocks, from their proposal: %v", &polls)
	t.Logf("columns: %v", &columns)
}

// The standbys of one pool use up all that standbys share, at every other node. One
// honest standby has lost its disk, and the committee changes twice.
func TestHandover(t *testing.T) {
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			c := newCluster(t, 16)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			var attacking sync.WaitGroup
			defer attacking.Wait()
			defer cancel()
			must(t, c.Up(ctx))
			s := &scene{Cluster: c, t: t}
			s.fill()
			idle := c.Where(func(p devnet.Process) bool { return p.Role(c.Genesis.Founders()) == devnet.Standby })
			liars := slices.DeleteFunc(slices.Clone(idle), func(p devnet.Process) bool { return p.Seat != 0 })
			late := idle[len(idle)-1]
			must(t, errors.Join(c.Kill(liars...), c.Kill(late), os.RemoveAll(c.DataDir(late))))
			c.Processes = c.Where(func(p devnet.Process) bool { return !slices.Contains(liars, p) })
			for _, liar := range liars {
				key := s.key(liar)
				for _, victim := range c.Nodes() {
					attacking.Go(func() { a.mount(ctx, key, victim) })
				}
			}
			trading, stop := context.WithCancel(ctx)
			defer stop()
			trades := make(chan *timings, 1)
			go func() { trades <- s.trade(trading) }()
			retry.Sleep(ctx, spread)
			must(t, c.Start(late))
			began := time.Now()
			must(t, errors.Join(c.Handover(ctx), c.Handover(ctx)))
			t.Logf("two handovers took %v", time.Since(began).Round(time.Second))
			stop()
			t.Logf("trades: %v", <-trades)
			for slices.ContainsFunc(c.Statuses(ctx, c.Nodes()), func(s *remote.StatusReply) bool { return s == nil || s.Round < 3 || s.Missing > 0 }) {
				if !retry.Sleep(ctx, 100*time.Millisecond) {
					t.Fatal("a node never had every block and column")
				}
			}
			t.Logf("every node was whole after %v", time.Since(began).Round(time.Second))
		})
	}
}

// A scene is three of four dealers, so that no trade is saved without the victim.
type scene struct {
	*devnet.Cluster
	t      *testing.T
	victim devnet.Process
	keys   []credential // of the standbys, none of which runs
	member *client.Member
	first  *ledger.Block // with trades
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T, nodes int) *devnet.Cluster {
	if *program == "" {
		t.Skip("needs -sealed")
	}
	c, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: nodes, Gateways: 1})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Down(), c.Close())) })
	c.Command = []string{*program}
	return c
}

func newScene(t *testing.T) *scene {
	c := newCluster(t, 4+standbys+1)
	s := &scene{Cluster: c, t: t}
	var dealers []devnet.Process
	for _, p := range c.Nodes() {
		if p.Role(c.Genesis.Founders()) == devnet.Dealer {
			dealers = append(dealers, p)
		} else {
			s.keys = append(s.keys, s.key(p))
		}
	}
	s.victim, c.Processes = dealers[0], append(dealers, c.Where(devnet.Process.IsGateway)...)
	must(t, c.Up(t.Context()))
	s.fill()
	must(t, c.Kill(dealers[3]))
	reply, err := c.Remote(s.victim).Blocks(t.Context(), remote.BlocksRequest{Position: 1})
	must(t, err)
	s.first = &reply.Blocks[0]
	return s
}

// fill gives the ledger some history.
func (s *scene) fill() {
	var err error
	s.member, err = client.Open(s.ProfileDir(devnet.MemberName(0)))
	must(s.t, err)
	s.t.Cleanup(s.member.Close)
	ctx, cancel := context.WithTimeout(s.t.Context(), 8*time.Second)
	defer cancel()
	s.trade(ctx)
}

// A credential is a node's ID and its node key.
type credential struct {
	id     sign.PublicKey
	secret *sign.PrivateKey
}

// key is for a node that is not running, and has no rekey on its way.
func (s *scene) key(p devnet.Process) credential {
	keys, err := s.CopyKeys(p)
	must(s.t, err)
	if len(keys) != 1 {
		s.t.Fatalf("%s stopped in the middle of a rekey", p.Name)
	}
	return credential{p.Key, keys[0]}
}

func (s *scene) reach(key credential) remote.Node {
	links, _ := peer.New(key.secret, peer.Options{}) // it fails only to listen
	links.Show(key.id, key.secret)
	s.t.Cleanup(func() { links.Close() })
	return remote.Node{Network: links, Addr: peer.Addr{Key: s.victim.Key, Address: s.victim.Address}}
}

// trade saves 200 trades of 2 KB a second.
func (s *scene) trade(ctx context.Context) *timings {
	var took timings
	var saving sync.WaitGroup
	for tick := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-tick {
		for range 10 {
			saving.Go(func() {
				began := time.Now()
				_, err := s.member.Submit(ctx, s.member.Address(), make([]byte, 2000))
				took.add(ctx, began, err)
			})
		}
	}
	saving.Wait()
	return &took
}

// measure has all standbys but one act. That one asks for old blocks, as if to catch up.
func (s *scene) measure(act func(context.Context, credential)) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	began, before := time.Now(), s.peak()
	var all sync.WaitGroup
	for _, key := range s.keys[1:] {
		all.Go(func() { act(ctx, key) })
	}
	var trades *timings
	var pulls timings
	all.Go(func() { trades = s.trade(ctx) })
	all.Go(func() {
		for victim := s.reach(s.keys[0]); retry.Sleep(ctx, 100*time.Millisecond); {
			began := time.Now()
			_, err := victim.Blocks(ctx, remote.BlocksRequest{Position: 1, Manifests: true})
			pulls.add(ctx, began, err)
		}
	})
	for retry.Sleep(ctx, 20*time.Millisecond) && s.peak() < *ceiling {
	}
	peak, lasted := s.peak(), time.Since(began)
	cancel()
	all.Wait()
	s.t.Logf("peak memory: %d MiB before, %d MiB within %v", before, peak, lasted.Round(time.Second))
	s.t.Logf("trades: %v", trades)
	s.t.Logf("an honest standby's pulls: %v", &pulls)
	if peak >= *ceiling {
		s.t.Error("the attack was called off")
	}
}

// peak returns the most that the victim has had resident, in MiB.
func (s *scene) peak() int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.PID(s.victim)))
	must(s.t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kiB int
	_, err = fmt.Sscan(rest, &kiB)
	must(s.t, err)
	return kiB >> 10
}

type timings struct {
	mu          sync.Mutex
	took        []time.Duration
	failed, cut int
}

func (t *timings) add(ctx context.Context, began time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		t.took = append(t.took, time.Since(began).Round(time.Millisecond))
	case ctx.Err() == nil:
		t.failed++
	default:
		t.cut++
	}
}

func (t *timings) String() string {
	s := fmt.Sprintf("%d done, %d failed, %d open at the end", len(t.took), t.failed, t.cut)
	if slices.Sort(t.took); len(t.took) > 0 {
		s += fmt.Sprintf("; median %v, 99%% within %v", t.took[len(t.took)/2], t.took[len(t.took)*99/100])
	}
	return s
}
