package node_test

// What the operator's and the authority's tools make of nodes that are not well.

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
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
		if !follow.Sleep(c.ctx, 50*time.Millisecond) {
			c.t.Fatalf("no tip was confirmed: %v", err)
		}
	}
}

// retirement returns the signed decree that retires a node after a survey.
func (c *cluster) retirement(s *status.Survey, p devnet.Process) *ledger.Decree {
	listed, seat, _ := c.Genesis.Node(p.Key)
	d := &ledger.Decree{
		Number: s.Registry.Decrees + 1, Follows: s.Registry.Link, ExpiresMs: uint64(time.Now().Add(time.Hour).UnixMilli()),
		Act: ledger.RetireNodes, Nodes: []ledger.SeatedNode{{Seat: seat, Node: listed}},
	}
	var err error
	d.Endorsements, err = c.Endorse(d.Digest(c.Genesis.ID()))
	ok(c.t, err)
	return d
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
