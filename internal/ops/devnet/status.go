package devnet

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Role is what a process does in the present round.
type Role string

const (
	Dealer  Role = "dealer"
	Standby Role = "standby"
	Gateway Role = "gateway"
	Office  Role = "office"
)

// Role returns what p does while this committee sits.
func (p Process) Role(sitting *committee.Committee) Role {
	switch {
	case p.IsOffice():
		return Office
	case p.IsGateway():
		return Gateway
	case sitting.Seats[p.Seat].Key == p.Key:
		return Dealer
	}
	return Standby
}

// Status is the state of a cluster, as seen on this machine.
type Status struct {
	Round     uint64          `json:"round"`
	Epoch     uint64          `json:"epoch"`
	Processes []ProcessStatus `json:"processes"`
}

// ProcessStatus is the state of one process.
type ProcessStatus struct {
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	Seat    int    `json:"seat"` // -1 for a gateway or the office
	PID     int    `json:"pid"`  // 0 when down
	Dir     string `json:"dir"`
	Address string `json:"address"`
	Up      bool   `json:"up"`
	Monitor string `json:"monitor"`
	Log     string `json:"log"`

	KeyFile   string `json:"key_file"`
	LockedOut bool   `json:"locked_out"` // the node is up, and says that its key is not the ledger's
}

// Status works with any number of processes down.
func (c *Cluster) Status(ctx context.Context) *Status {
	sitting := c.Committee(ctx)
	s := &Status{Round: sitting.Round, Epoch: sitting.Epoch}
	running := slices.DeleteFunc(c.Nodes(), func(p Process) bool { return !c.Running(p) })
	lockedOut := make(map[string]bool)
	for i, status := range c.Statuses(ctx, running) {
		lockedOut[running[i].Name] = status != nil && status.LockedOut
	}
	for _, p := range c.All() {
		pid := c.PID(p)
		s.Processes = append(s.Processes, ProcessStatus{
			Name: p.Name, Role: p.Role(sitting), Seat: p.Seat, PID: pid, Up: pid > 0,
			Dir: c.DataDir(p), Address: p.Address, Monitor: p.Monitor, Log: c.LogPath(p),
			KeyFile: c.KeyPath(p), LockedOut: lockedOut[p.Name],
		})
	}
	return s
}

const (
	witnesses  = 8 // nodes asked for the committee
	askTimeout = 2 * time.Second
)

// Committee returns the latest committee that a few of the nodes can prove, or
// that was seen before.
func (c *Cluster) Committee(ctx context.Context) *committee.Committee {
	nodes := slices.DeleteFunc(c.Nodes(), func(p Process) bool { return !c.Running(p) })
	if len(nodes) == 0 {
		nodes = c.Nodes() // they may be on other machines
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return c.committeeFrom(ctx, nodes[:min(witnesses, len(nodes))])
}

func (c *Cluster) committeeFrom(ctx context.Context, nodes []Process) *committee.Committee {
	v := ledger.NewVerifier(c.Genesis)
	if data, err := os.ReadFile(c.path("committee")); err == nil {
		_, _ = v.Resume(data) // only a cache
	}
	known := v.Latest()
	ask(ctx, nodes, func(ctx context.Context, p Process) error {
		_, err := follow.Latest(ctx, c.Remote(p), v)
		return err
	})
	latest := v.LatestProven()
	if latest.Committee != known {
		_ = plain.Replace(c.path("committee"), latest.Encode())
	}
	return latest.Committee
}

// Statuses returns each node's own account, or nil for one that gives none.
func (c *Cluster) Statuses(ctx context.Context, nodes []Process) []*remote.StatusReply {
	return ask(ctx, nodes, func(ctx context.Context, p Process) *remote.StatusReply {
		status, _ := c.Remote(p).Status(ctx, remote.StatusRequest{})
		return status
	})
}

// ask puts a question to all processes at once, and does not wait long.
func ask[T any](ctx context.Context, processes []Process, question func(context.Context, Process) T) []T {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make([]T, len(processes))
	var wg sync.WaitGroup
	for i, p := range processes {
		wg.Go(func() { answers[i] = question(ctx, p) })
	}
	wg.Wait()
	return answers
}
