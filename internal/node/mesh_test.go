//go:build !race

package node_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A mesh runs real nodes on real files in simulated time, over a network in memory that loses
// nothing. Each pool has one node, so a seat keeps its dealer. The test plays the gateway.
//
// The race detector crashes on a mesh, because Go's runtime gives it one context for all the timers
// of simulated time, which several threads then use at once. `make test-go` runs these tests without it.
type mesh struct {
	*devnet.Cluster
	t       *testing.T
	ctx     context.Context
	ends    map[sign.PublicKey]*meshEnd
	gateway *meshEnd
}

const meshDelay = time.Millisecond // each way

func inMesh(t *testing.T, size quorum.Size, test func(*mesh)) {
	t.Parallel()
	layout, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: int(size), Nodes: int(size), Gateways: 1})
	ok(t, err)
	ok(t, layout.Close())
	// CometBFT listens for a signal, and a process's first such call must be outside simulated time.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	synctest.Test(t, func(t *testing.T) {
		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // for timers that outlive their nodes
		defer running.Wait()
		defer cancel()
		w := &mesh{Cluster: layout, t: t, ctx: ctx, ends: make(map[sign.PublicKey]*meshEnd)}
		for _, p := range w.Processes {
			w.ends[p.Key] = &meshEnd{mesh: w, id: p.Key, handlers: make(map[uint8]peer.Handler), queues: make(map[sign.PublicKey]chan func())}
		}
		w.gateway = w.ends[w.Where(devnet.Process.IsGateway)[0].Key]
		for _, p := range w.Nodes() {
			running.Go(func() {
				err := node.Run(ctx, node.Config{
					Genesis: w.Genesis, ID: p.Key, Dir: w.DataDir(p), FS: disk.OS,
					KeyFile: w.KeyPath(p), FoundingKey: w.FoundingKeyPath(p), KeyFS: disk.OS,
					Network: w.ends[p.Key], Log: slog.New(slog.DiscardHandler),
				})
				if err != nil {
					t.Errorf("%s: %v", p.Name, err)
				}
			})
		}
		w.await(0, "the founding", func(s *remote.StatusReply) bool { return s.TipEpoch == 1 })
		time.Sleep(3 * time.Second) // the rekeys that follow the founding are ordered meanwhile
		test(w)
	})
}

// A meshEnd is one process's peer.Network. Nobody in a mesh is an impostor, so every
// process is taken to hold the keys that are asked of it.
type meshEnd struct {
	mesh     *mesh
	id       sign.PublicKey
	abstains atomic.Bool                         // it sends no proposal and no vote
	barred   atomic.Bool                         // its requests for columns fail at once
	lastTerm atomic.Pointer[committee.Committee] // if set, it abstains in every later committee

	mu       sync.Mutex
	stalls   []peer.Method // it never answers these, unless the gateway asks
	handlers map[uint8]peer.Handler
	standing func(peer.Party) peer.Standing
	queues   map[sign.PublicKey]chan func()
}

func (e *meshEnd) Show(sign.PublicKey, ...*sign.PrivateKey) {}
func (e *meshEnd) Up(peer.Addr) bool                        { return true }

func (e *meshEnd) Handle(m peer.Method, h peer.Handler) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[m.ID] = h
}

func (e *meshEnd) Admit(standing func(peer.Party) peer.Standing) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.standing = standing
}

func (e *meshEnd) stall(methods ...peer.Method) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stalls = methods
}

func (e *meshEnd) serve(ctx context.Context, from *meshEnd, m peer.Method, request []byte) ([]byte, error) {
	e.mu.Lock()
	handler, standing, stalled := e.handlers[m.ID], e.standing, slices.Contains(e.stalls, m)
	e.mu.Unlock()
	if handler == nil || standing == nil {
		return nil, code.Unavailable
	}
	if stalled && from != e.mesh.gateway {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	party := peer.Party{ID: from.id, Holds: func(sign.PublicKey) bool { return true }}
	return handler(ctx, peer.Caller{Key: from.id, Standing: standing(party)}, slices.Clone(request))
}

func (e *meshEnd) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if !follow.Sleep(ctx, 2*meshDelay) {
		return nil, ctx.Err()
	}
	if m == remote.Columns && e.barred.Load() {
		return nil, code.Unavailable
	}
	reply, err := e.mesh.ends[to.Key].serve(ctx, e, m, request)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return slices.Clone(reply), err
}

func (e *meshEnd) Send(to peer.Addr, m peer.Method, message []byte) {
	if m == remote.Vote && !e.votesWith(to.Holds) {
		return
	}
	due := time.Now().Add(meshDelay)
	arrive := func() {
		if follow.Sleep(e.mesh.ctx, time.Until(due)) {
			e.mesh.ends[to.Key].serve(e.mesh.ctx, e, m, message)
		}
	}
	select {
	case e.queue(to.Key) <- arrive:
	default:
	}
}

func (e *meshEnd) votesWith(votingKey sign.PublicKey) bool {
	last := e.lastTerm.Load()
	return !e.abstains.Load() && (last == nil || slices.Contains(last.SigningKeys(), votingKey))
}

// queue returns the channel that keeps the messages to one peer in order.
func (e *meshEnd) queue(to sign.PublicKey) chan<- func() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.queues[to] == nil {
		queue := make(chan func(), 256)
		e.queues[to] = queue
		go func() {
			for {
				select {
				case arrive := <-queue:
					arrive()
				case <-e.mesh.ctx.Done():
					return
				}
			}
		}()
	}
	return e.queues[to]
}

func (w *mesh) end(seat int) *meshEnd { return w.ends[w.Genesis.Pools[seat][0].Key] }
func (w *mesh) at(seat int) remote.Node {
	return remote.At(w.gateway, w.Genesis.Pools[seat][0])
}

func (w *mesh) status(seat int) *remote.StatusReply {
	s, err := w.at(seat).Status(w.ctx, remote.StatusRequest{})
	if err != nil {
		return new(remote.StatusReply)
	}
	return s
}

// await returns how much simulated time passed until a seat's status passed a test.
func (w *mesh) await(seat int, what string, test func(*remote.StatusReply) bool) time.Duration {
	w.t.Helper()
	began := time.Now()
	for !test(w.status(seat)) {
		if time.Since(began) > time.Minute {
			w.t.Fatalf("%s did not come in a minute: %+v", what, w.status(seat))
		}
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(began)
}

func (w *mesh) awaitTrades(seat int, what string, trades uint64) time.Duration {
	w.t.Helper()
	return w.await(seat, what, func(s *remote.StatusReply) bool { return s.Trades >= trades })
}

func (w *mesh) verifier() *ledger.Verifier {
	v := ledger.NewVerifier(w.Genesis)
	ok(w.t, follow.Learn(w.ctx, w.at(0), v, w.status(0).Epoch))
	return v
}

// certificate delivers a sound batch of one trade to some seats, and certifies it with the acks of signers.
func (w *mesh) certificate(sitting *committee.Committee, to, signers quorum.Seats) []byte {
	scope := share.Scope{Ledger: w.Genesis.ID(), Epoch: sitting.Epoch, Size: sitting.Size()}
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.DeliveryKeys())
	ok(w.t, err)
	author := share.NewKeys([32]byte{1})
	draft, err := share.NewDraft(author, scope.Ledger, author.Address(), []byte("40 kWh at 0.21"), time.Now(), rand.Reader)
	ok(w.t, err)
	trade, err := batch.Prepare(scope, splitter.Split(draft))
	ok(w.t, err)
	b, _ := batch.Build(scope, w.gateway.id, []*batch.Prepared{trade})

	c := &batch.Certificate{Epoch: scope.Epoch, Batch: b.ID, Count: b.Manifest.Count}
	for seat := range to.Each() {
		ack, err := w.at(seat).Deliver(w.ctx, b.Delivery(seat))
		ok(w.t, err)
		if signers.Has(seat) {
			c.Acks = append(c.Acks, *ack)
		}
	}
	return wire.Marshal(c)
}

func (w *mesh) certify(to quorum.Seats, certificate []byte) {
	for seat := range to.Each() {
		w.at(seat).Certify(certificate)
	}
}
