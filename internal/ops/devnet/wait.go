package devnet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	pollInterval = 200 * time.Millisecond
	// stragglerGrace is how long to wait for everyone, once enough are there.
	stragglerGrace = 20 * time.Second
)

// Up starts the whole cluster on this machine, and returns once trades can be
// saved. If that fails it leaves nothing running.
func (c *Cluster) Up(ctx context.Context) error {
	err := c.Start(c.Processes...)
	if err == nil {
		err = c.WaitReady(ctx, c.Processes...)
	}
	if err == nil {
		err = c.OpenOffice(ctx)
	}
	if err != nil {
		return errors.Join(err, c.Down())
	}
	return nil
}

// WaitReady returns once trades can be saved through every gateway, and fails
// early if one of the watched processes is down. On a new ledger it first has
// the authority put the first roster in force.
func (c *Cluster) WaitReady(ctx context.Context, watched ...Process) error {
	n, gateways := c.Genesis.Size(), c.Where(Process.IsGateway)
	var enough time.Time
	return c.poll(ctx, watched, func() error {
		enrolled := c.enrolled.Load()
		dealing, following, phase := 0, 0, "no node answers"
		for _, s := range c.Statuses(ctx, c.Nodes()) {
			if s == nil {
				continue
			}
			phase = s.Handover
			if s.Epoch > 0 && s.TipEpoch == s.Epoch && s.CaughtUp {
				if enrolled != nil && s.Decrees >= enrolled.Record.Decrees {
					following++
				}
				if s.Dealing && s.Vault {
					dealing++
				}
			}
		}
		if dealing < n.Quorum() {
			return fmt.Errorf("%d of %d dealers take trades (%s)", dealing, n, phase)
		}
		if i := slices.Index(ask(ctx, gateways, ready), false); i >= 0 {
			return fmt.Errorf("gateway %s is not ready", gateways[i].Name)
		}
		if enrolled == nil {
			proof, err := c.enactFirstRoster(ctx)
			if err != nil {
				return err
			}
			c.enrolled.Store(proof)
		}
		if enough.IsZero() {
			enough = time.Now()
		}
		if (dealing < int(n) || following < len(c.Nodes())) && time.Since(enough) < stragglerGrace {
			return fmt.Errorf("%d dealers take trades, and %d nodes follow", dealing, following)
		}
		c.Committee(ctx)
		return nil
	})
}

// Revive starts those of the processes that are down, and waits as WaitStarted does.
// One that was killed a moment ago may still seem to run, and is started once it has gone.
func (c *Cluster) Revive(ctx context.Context, processes ...Process) error {
	seemedUp := slices.DeleteFunc(slices.Clone(processes), func(p Process) bool { return !c.Running(p) })
	for {
		if err := c.Start(processes...); err != nil {
			return err
		}
		err, before := c.WaitStarted(ctx, processes...), len(seemedUp)
		seemedUp = slices.DeleteFunc(seemedUp, func(p Process) bool { return !c.Running(p) })
		if err == nil || len(seemedUp) == before {
			return err
		}
	}
}

// WaitStarted returns once the processes are ready, or have stayed alive for a
// while: they may have to wait for others that are down.
func (c *Cluster) WaitStarted(ctx context.Context, processes ...Process) error {
	began := time.Now()
	return c.poll(ctx, processes, func() error {
		if i := slices.Index(ask(ctx, processes, ready), false); i >= 0 && time.Since(began) < stragglerGrace/2 {
			return fmt.Errorf("%s is not ready", processes[i].Name)
		}
		return nil
	})
}

// WaitListening returns once each process answers at its address under its own key,
// or has stayed alive for a while. It fails if one has exited. Unlike WaitStarted,
// it does not wait for the rest of the cluster, which may be started later.
func (c *Cluster) WaitListening(ctx context.Context, processes ...Process) error {
	began, silent := time.Now(), slices.Clone(processes)
	return c.poll(ctx, processes, func() error {
		var still []Process
		for i, heard := range ask(ctx, silent, c.listening) {
			if !heard {
				still = append(still, silent[i])
			}
		}
		silent = still
		if len(silent) > 0 && time.Since(began) < stragglerGrace {
			return fmt.Errorf("%s does not answer", silent[0].Name)
		}
		return nil
	})
}

// listening reports whether p itself answers, which it does only once it has all its ports.
func (c *Cluster) listening(ctx context.Context, p Process) bool {
	if p.IsNode() {
		_, err := c.Remote(p).Status(ctx, remote.StatusRequest{})
		return err == nil
	}
	conn, err := pin.Dial(ctx, p.Address, pin.Client(func(key sign.PublicKey) bool { return key == p.Key }))
	if err != nil {
		return false
	}
	conn.Close()
	return true
}

func ready(ctx context.Context, p Process) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Monitor+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := new(http.Transport).RoundTrip(request) // never through a proxy
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Handover has the authority call the next round, and returns once the new
// committee has signed a block.
func (c *Cluster) Handover(ctx context.Context) error {
	var before *remote.StatusReply
	if err := c.poll(ctx, nil, func() error {
		if _, before = c.furthest(ctx); before == nil {
			return errors.New("no node answers")
		}
		return nil
	}); err != nil {
		return err
	}
	return c.poll(ctx, nil, func() error {
		node, s := c.furthest(ctx)
		switch {
		case s == nil:
			return errors.New("no node answers")
		case s.Decrees <= before.Decrees:
			if err := c.CallRound(ctx, before.Decrees+1); err != nil {
				return err
			}
			return errors.New("the authority's call is not on the ledger")
		case s.Round <= before.Round || s.TipEpoch < s.Epoch:
			return fmt.Errorf("round %d has not handed over (%s)", before.Round, s.Handover)
		}
		c.committeeFrom(ctx, []Process{node})
		return nil
	})
}

// CallRound offers the dealers the authority's call for the next round, once, as
// the decree with this number.
func (c *Cluster) CallRound(ctx context.Context, number uint64) error {
	return c.Decree(ctx, ledger.Decree{Number: number, Act: ledger.CallRound})
}

// Decree has the authority endorse a decree, and offers it to the dealers once.
// The caller numbers it, so that a repeat cannot be ordered as a second decree.
func (c *Cluster) Decree(ctx context.Context, decree ledger.Decree) (err error) {
	proof, err := c.registryAfter(ctx, decree.Number-1)
	if err != nil || proof.Record.Decrees >= decree.Number {
		return err
	}
	decree.Follows = proof.Record.Link
	// Repeats within the hour are the same note, and take no more room on an agenda.
	decree.ExpiresMs = uint64(time.Now().Truncate(time.Hour).Add(2 * time.Hour).UnixMilli())
	decree.Succession = proof.Record.Succession
	holders, err := c.holdersOf(decree.Succession.Authority(c.Genesis.Authority))
	if err != nil {
		return err
	}
	if err := c.AddBoxes(&decree, &proof.Record.Registry); err != nil {
		return err
	}
	decree.Endorsements = endorse(holders, decree.Digest(c.Genesis.ID()))
	if !c.post(ctx, &ledger.Note{Decree: &decree}) {
		return errors.New("no gateway takes the authority's decree")
	}
	return nil
}

// registryAfter returns a proven registry that has had at least so many decrees.
func (c *Cluster) registryAfter(ctx context.Context, decrees uint64) (found *ledger.RegistryProof, err error) {
	var sources []remote.Node
	for _, p := range c.Nodes() {
		sources = append(sources, c.Remote(p))
	}
	v := ledger.NewVerifier(c.Genesis)
	err = follow.Ask(ctx, follow.Search{Sources: follow.Shuffled(sources), Width: 2, Hedge: pollInterval / 4},
		func(ctx context.Context, from remote.Node) (*ledger.RegistryProof, error) {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second) // callers poll, and a paused node must not hold them
			defer cancel()
			return follow.Registry(ctx, from, v, new(ledger.Header), remote.RegistryRequest{Pools: true})
		},
		func(_ remote.Node, proof *ledger.RegistryProof, err error) (useful, enough bool) {
			if err != nil || proof.Record.Decrees < decrees {
				return false, false
			}
			found = proof
			return true, true
		})
	if err != nil {
		return nil, fmt.Errorf("no node proves that the ledger has %d decrees: %w", decrees, err)
	}
	return found, nil
}

// post offers a note through every gateway, and reports whether any took it.
func (c *Cluster) post(ctx context.Context, note *ledger.Note) bool {
	return slices.Contains(ask(ctx, c.Where(Process.IsGateway), func(ctx context.Context, p Process) bool {
		gateway := api.NewClient(api.Audience{Ledger: c.Genesis.ID(), Gateway: p.Key}, p.Address)
		defer gateway.Close()
		return gateway.Post(ctx, wire.Marshal(note)) == nil
	}), true)
}

// furthest returns the node that claims the most blocks, and its account.
func (c *Cluster) furthest(ctx context.Context) (node Process, status *remote.StatusReply) {
	nodes := c.Nodes()
	for i, s := range c.Statuses(ctx, nodes) {
		if s != nil && (status == nil || s.Height > status.Height) {
			node, status = nodes[i], s
		}
	}
	return node, status
}

// poll calls pending until it has nothing left to wait for.
func (c *Cluster) poll(ctx context.Context, watched []Process, pending func() error) error {
	var waitingFor error
	for {
		if err := c.Exited(watched...); err != nil {
			return err
		}
		err := pending()
		if err == nil || errors.Is(err, code.BadConfig) { // waiting mends no file
			return err
		}
		if ctx.Err() == nil || waitingFor == nil { // an answer cut short says nothing
			waitingFor = err
		}
		select {
		case <-ctx.Done():
			return code.Unavailable.Errorf("gave up waiting: %v; the logs are in %s", waitingFor, c.path("processes"))
		case <-time.After(pollInterval):
		}
	}
}
