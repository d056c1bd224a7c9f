package node_test

// What the operator's and the authority's tools make of nodes that are not well.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// observe returns an observer, and a survey of its that a quorum has confirmed.
func (c *cluster) observe() (*status.Observer, *status.Survey) {
	o, err := status.Observe(c.GenesisPath())
	ok(c.t, err)
	c.t.Cleanup(func() { o.Close() })
	for {
		s, err := o.Survey(c.ctx)
		if err == nil && s.Recent {
			return o, s
		}
		if !retry.Sleep(c.ctx, 50*time.Millisecond) {
			c.t.Fatalf("no tip was confirmed: %v", err)
		}
	}
}

// retirement returns the signed decree that retires a node after a survey.
func (c *cluster) retirement(s *status.Survey, p devnet.Process) *ledger.Decree {
	listed, seat, _ := c.Genesis.Node(p.Key)
	return c.endorsed(s, ledger.Decree{Act: ledger.RetireNodes, Nodes: []ledger.SeatedNode{{Seat: seat, Node: listed}}})
}

// endorsed returns a decree, signed as the next after a survey.
func (c *cluster) endorsed(s *status.Survey, d ledger.Decree) *ledger.Decree {
	d.Number, d.Follows, d.ExpiresMs = s.Registry.Decrees+1, s.Registry.Link, uint64(time.Now().Add(time.Hour).UnixMilli())
	var err error
	d.Endorsements, err = c.Endorse(d.Digest(c.Genesis.ID()))
	ok(c.t, err)
	return &d
}

// The retirement passes its check when it is proposed. The pool's other node then stops, and a third takes its address.
func TestNoNodeAnswersForTheOneWhoseAddressItHas(t *testing.T) {
	c := newCluster(t, 4, 6).up().quiet()
	standbys := c.with(devnet.Standby, c.Committee(c.ctx))
	stopped, mover := standbys[0], standbys[1]
	o, s := c.observe()
	retirement := c.retirement(s, c.dealerOf(stopped.Seat))
	c.until(stopped, "passed the check", func(*remote.StatusReply) bool { return authority.CheckStocked(c.ctx, o, s, retirement) == nil })

	c.stop(stopped, mover)
	mover.Address = stopped.Address
	c.start(mover)
	c.until(mover, "was stocked", (*remote.StatusReply).Stocked)

	listed, _, _ := c.Genesis.Node(stopped.Key)
	o, _ = c.observe()
	if reply := o.Ask(c.ctx, listed, remote.StatusRequest{}); reply != nil {
		t.Errorf("a stopped node says %+v", reply)
	}
	way, err := o.Reach(c.ctx, stopped.Name)
	ok(t, err)
	if _, err := way.Blocks(c.ctx, remote.BlocksRequest{Height: 1}); err == nil {
		t.Error("a stopped node serves blocks to an audit")
	}
	if _, err := authority.Post(c.ctx, o, retirement); !errors.Is(err, code.Unavailable) {
		t.Errorf("retiring its pool's only running node: %v", err)
	}
}

func TestANodeThatWasReplacedIsNoNewcomer(t *testing.T) {
	c := newCluster(t, 4, 5).up()
	old := c.with(devnet.Standby, c.Committee(c.ctx))[0]
	c.replace(old, 1)
	o, s := c.observe()
	replaced, _, _ := c.Genesis.Node(old.Key)
	fresh := committee.Node{Name: "fresh"}
	if got, err := authority.Newcomers(c.ctx, o, s, []committee.Node{replaced, fresh}); !slices.Equal(got, []committee.Node{fresh}) {
		t.Errorf("the newcomers are %v (%v)", got, err)
	}
}

func TestStatusCountsOutDealersWhoseDisksHang(t *testing.T) {
	c := newCluster(t, 4, 4)
	victims := c.Nodes()[:2]
	var frozen sync.RWMutex
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, _ string, do func() error) error {
			if op == "sync" && slices.Contains(victims, p) {
				frozen.RLock()
				defer frozen.RUnlock()
			}
			return do()
		})
	}
	c.up().quiet()
	o, _ := c.observe()
	saved := make(chan error, 1)
	func() {
		frozen.Lock()
		defer frozen.Unlock()
		go func() {
			_, err := c.author.WithTimeout(time.Minute).Submit(c.ctx, c.recipient.Address(), []byte("40 kWh"))
			saved <- err
		}()
		for _, p := range victims {
			c.until(p, "counted itself out", func(s *remote.StatusReply) bool { return !s.Voting && !s.Dealing && !s.Stocked() })
		}
		report, err := o.Ledger(c.ctx)
		if ok(t, err); report.Err() == nil || strings.Contains(report.Processes[0].State, "ready") {
			t.Errorf("the report is %+v", report)
		}
	}()
	ok(t, <-saved)
	for _, p := range victims {
		c.until(p, "was ready again", func(s *remote.StatusReply) bool { return s.Voting && s.Dealing && s.Stocked() })
	}
}

// A restated network changes the status that its node gives.
type restated struct {
	peer.Network
	change func(*remote.StatusReply)
}

func (n restated) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		var s remote.StatusReply
		if m != remote.Status || wire.Unmarshal(reply, &s) != nil {
			return reply, err
		}
		n.change(&s)
		return wire.Marshal(&s), nil
	})
}

// An unlinked network has no link to one node.
type unlinked struct {
	peer.Network
	from devnet.Process
	cut  *atomic.Bool
}

func (n unlinked) Up(to peer.Addr) bool {
	return !(n.cut.Load() && to.Key == n.from.Key) && n.Network.Up(to)
}

func TestStatusNeedsAGatewayThatReachesAQuorumWithRoom(t *testing.T) {
	c := newCluster(t, 4, 4)
	full, far, cut := c.Nodes()[0], c.Nodes()[1], new(atomic.Bool)
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		if p.IsGateway() {
			return unlinked{n, far, cut}
		}
		return restated{n, func(s *remote.StatusReply) { s.Full = p == full }}
	}
	o, _ := c.up().quiet().observe()
	report, err := o.Ledger(c.ctx)
	ok(t, err)
	ok(t, report.Err())
	cut.Store(true)
	for reached := true; reached; {
		retry.Sleep(c.ctx, 20*time.Millisecond)
		gateway, err := o.AskGateway(c.ctx, c.Genesis.Gateways[0])
		ok(t, err)
		reached = gateway.Seats[far.Seat].Up
	}
	report, err = o.Ledger(c.ctx)
	ok(t, err)
	if report.Err() == nil {
		t.Error("trades are said to be saved, though the gateway reaches two dealers that take them")
	}
}
