//go:build !race

package node_test

import (
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
)

// A mesh is a cluster in simulated time whose gateway is played by the test. Each pool has one
// node, so a seat keeps its dealer. `make test-go` runs these tests without the race detector.
type mesh struct {
	*sim.Cluster
	t       *testing.T
	ctx     context.Context
	ends    map[sign.PublicKey]*meshEnd
	gateway *meshEnd
}

func inMesh(t *testing.T, size quorum.Size, test func(*mesh)) {
	inMeshWith(t, sim.Options{Seats: int(size)}, test)
}

func inMeshWith(t *testing.T, options sim.Options, test func(*mesh)) {
	t.Parallel()
	w := &mesh{ends: make(map[sign.PublicKey]*meshEnd)}
	options.Wrap = func(_ context.Context, p *sim.Process, links peer.Network) peer.Network {
		w.ends[p.Key].Network = links
		return w.ends[p.Key]
	}
	sim.Run(t, options, func(t *testing.T, c *sim.Cluster) {
		w.Cluster, w.t, w.ctx = c, t, c.Context()
		defer w.play(c.Gateways[0])()
		for _, p := range c.Nodes() {
			w.ends[p.Key] = &meshEnd{mesh: w, id: p.Key}
		}
		for _, p := range c.Nodes() {
			p.Start()
		}
		w.await(0, "the founding", func(s *remote.StatusReply) bool { return s.TipEpoch == 1 })
		time.Sleep(3 * time.Second) // the rekeys that follow the founding are ordered meanwhile
		test(w)
	})
}

// play makes a gateway the one that the test plays, and returns what closes its links.
func (w *mesh) play(gateway *sim.Process) (done func()) {
	key, err := config.LoadKey(w.KeyPath(gateway.Process))
	ok(w.t, err)
	links, err := peer.New(key, peer.Options{Sockets: w.Network.Sockets(gateway.IP)})
	ok(w.t, err)
	w.gateway = &meshEnd{Network: links, mesh: w, id: key.Public()}
	return func() { links.Close() }
}

// A meshEnd stands between one process and its links.
type meshEnd struct {
	peer.Network
	mesh     *mesh
	id       sign.PublicKey
	abstains atomic.Bool                         // it sends no proposal and no vote
	barred   atomic.Bool                         // its requests for columns fail at once
	refuses  atomic.Bool                         // it refuses every request for columns
	lastTerm atomic.Pointer[committee.Committee] // if set, it abstains in every later committee
	stalls   atomic.Pointer[[]peer.Method]       // it never answers these, unless the gateway asks

	sparesAsked atomic.Int64
}

func (e *meshEnd) stall(methods ...peer.Method) { e.stalls.Store(&methods) }

func (e *meshEnd) Handle(m peer.Method, h peer.Handler) {
	e.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		if stalls := e.stalls.Load(); stalls != nil && slices.Contains(*stalls, m) && from.Key != e.mesh.gateway.id {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if (m == remote.Columns || m == remote.Spare) && e.refuses.Load() {
			return nil, code.Unavailable
		}
		return h(ctx, from, request)
	})
}

func (e *meshEnd) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Spare {
		e.sparesAsked.Add(1)
	}
	if m == remote.Columns && e.barred.Load() {
		time.Sleep(2 * time.Millisecond) // a round trip
		return nil, code.Unavailable
	}
	return e.Network.Call(ctx, to, m, request)
}

func (e *meshEnd) Send(to peer.Addr, m peer.Method, message []byte) {
	if m != remote.Vote || e.votesWith(to.Holds) {
		e.Network.Send(to, m, message)
	}
}

func (e *meshEnd) votesWith(votingKey sign.PublicKey) bool {
	last := e.lastTerm.Load()
	return !e.abstains.Load() && (last == nil || slices.Contains(last.SigningKeys(), votingKey))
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
	_, err := follow.Latest(w.ctx, w.at(0), v)
	ok(w.t, err)
	return v
}

// certificate delivers a sound batch of one trade to some seats, and certifies it with the acks of signers.
func (w *mesh) certificate(sitting *committee.Committee, to, signers quorum.Seats) []byte {
	scope := share.Scope{Ledger: w.Genesis.ID(), Epoch: sitting.Epoch, Size: sitting.Size()}
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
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
	return wire.Marshal(&batch.Offer{Certificate: *c})
}

func (w *mesh) certify(to quorum.Seats, certificate []byte) {
	for seat := range to.Each() {
		w.at(seat).Certify(certificate)
	}
}
