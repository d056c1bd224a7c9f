package gateway

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/apitest"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// A rig is fake dealers, their members, and a real gateway in between.
type rig struct {
	*fakeDealers
	t        *testing.T
	ctx      context.Context
	roster   string
	members  []*share.Keys
	verifier *ledger.Verifier
	client   *api.Client
	address  string                  // of the last gateway started
	gateway  atomic.Pointer[gateway] // likewise
	// simulated says that the rig runs in simulated time, and so uses no sockets.
	simulated bool
	sockets   peer.Sockets // by which the next gateway reaches others
}

// noOtherGateways dials nothing. The tests' rosters have made-up addresses, and a look-up
// of a name from simulated time can crash the process, since all tests share one resolver.
type noOtherGateways struct{ peer.TCP }

func (noOtherGateways) Dial(_ context.Context, address string) (net.Conn, error) {
	return nil, fmt.Errorf("no gateway is at %s", address)
}

const rigMembers = 40

// overHTTP says which way in the members take. The tests run once for each.
var overHTTP bool

func TestMain(m *testing.M) { apitest.BothWays(m, &overHTTP) }

// connect returns a client that takes the way in which is being tested.
func connect(a api.Audience, address string) *api.Client { return connectOver(nil, a, address) }

func connectOver(dial pin.Dialer, a api.Audience, address string) *api.Client {
	c := api.NewClientOver(dial, a, address)
	if overHTTP {
		c.WithoutFrames()
	}
	return c
}

func newRig(t *testing.T, n quorum.Size) *rig {
	r := newIdleRig(t, n)
	r.writeRoster(1, r.members[:rigMembers], r.authority)
	r.client = r.startGateway()
	return r
}

// simulate runs a test in simulated time, where no timeout passes because the machine is slow.
func simulate(t *testing.T, n quorum.Size, test func(*testing.T, *rig)) {
	simulateFrom(t, n, genesis.Version, test)
}

// simulateFrom is simulate on a ledger whose genesis has a version.
func simulateFrom(t *testing.T, n quorum.Size, version int, test func(*testing.T, *rig)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		r := buildRig(t, foundFakeDealers(t, n, version))
		r.simulated = true
		r.writeRoster(1, r.members[:rigMembers], r.authority)
		r.client = r.startGateway()
		test(t, r)
	})
}

// newIdleRig returns a rig that has no roster and no gateway yet.
func newIdleRig(t *testing.T, n quorum.Size) *rig {
	t.Parallel()
	return buildRig(t, newFakeDealers(t, n))
}

func buildRig(t *testing.T, dealers *fakeDealers) *rig {
	r := &rig{fakeDealers: dealers, t: t, roster: filepath.Join(t.TempDir(), "roster.json"), sockets: noOtherGateways{}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	r.ctx, r.verifier = ctx, ledger.NewVerifier(r.genesis)
	for i := range rigMembers + 1 { // the last is not on the roster
		r.members = append(r.members, share.NewKeys([32]byte{'m', byte(i)}))
	}
	return r
}

func (r *rig) writeRoster(number uint64, members []*share.Keys, signer *sign.PrivateKey) {
	roster := &member.Roster{Ledger: r.genesis.ID(), Number: number}
	for i, keys := range members {
		roster.Cards = append(roster.Cards, member.Card{Name: fmt.Sprint("member-", i), Address: keys.Address()})
	}
	roster.Endorsements = []genesis.Endorsement{genesis.Endorse(signer, roster.Digest())}
	r.must(roster.Save(r.roster))
}

func (r *rig) startGateway() *api.Client { return r.startGatewayOn(r.fakeDealers) }

// listen returns a listener for a gateway, and how to reach it. A nil dialer uses sockets.
func (r *rig) listen() (net.Listener, pin.Dialer) {
	if r.simulated {
		p := &pipes{accepted: make(chan net.Conn)}
		p.open, p.close = context.WithCancel(context.Background())
		return p, p.dial
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	return listener, nil
}

// pipes is a listener whose connections are in memory.
type pipes struct {
	accepted chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

func (p *pipes) Close() error {
	p.close()
	return nil
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

// startGatewayOn returns once a new gateway has caught up with the ledger, and so can tell who is a member.
func (r *rig) startGatewayOn(network peer.Network) *api.Client {
	c := r.launchGatewayOn(network)
	r.until(c, "the gateway has caught up", func(*api.StatusResponse) bool { return r.gateway.Load().caughtUp.Load() })
	return c
}

// launchGatewayOn returns as soon as a new gateway shows a block, which it may not yet know to be recent.
func (r *rig) launchGatewayOn(network peer.Network) *api.Client {
	listener, dial := r.listen()
	r.address = listener.Addr().String()
	key := sign.NewKey()
	var running sync.WaitGroup
	note := func(service api.GatewayServiceHandler) api.GatewayServiceHandler {
		r.gateway.Store(service.(*gateway))
		return service
	}
	running.Go(func() {
		if err := serve(r.ctx, Config{Genesis: r.genesis, Key: key, Roster: r.roster, Network: network, Sockets: r.sockets, Service: note}, listener); err != nil {
			r.t.Error(err)
		}
	})
	c := connectOver(dial, api.Audience{Ledger: r.genesis.ID(), Gateway: key.Public()}, listener.Addr().String())
	r.t.Cleanup(func() { running.Wait(); c.Close() })
	r.until(c, "the gateway follows the order", func(s *api.StatusResponse) bool { return s.Height > 0 })
	return c
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) want(c code.Code, err error) {
	r.t.Helper()
	if code.Of(err) != c {
		r.t.Fatalf("got %v, want %s", err, c)
	}
}

func (r *rig) until(c *api.Client, what string, holds func(*api.StatusResponse) bool) {
	r.t.Helper()
	for {
		status, err := c.Status(r.ctx)
		if err != nil {
			r.t.Fatalf("waiting until %s: %v", what, err)
		} else if holds(status) {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (r *rig) as(member int) *api.Credential { return api.NewCredential(r.members[member].Signer()) }

func (r *rig) draft(member int) *share.Draft {
	d, err := share.NewDraft(r.members[member], r.genesis.ID(), r.Counterparty.Address(), r.Bytes(200), r.Now, r.Rand)
	r.must(err)
	return d
}

// splitter returns one for the sitting committee and the last block's roster.
func (r *rig) splitter() *share.Splitter {
	var chain ledger.Chain
	r.with(func() { chain = r.chain })
	splitter, err := share.NewSplitter(chain.Scope(chain.Committee.Epoch), r.Vault, chain.Committee.AuditKey(), r.Delivery)
	r.must(err)
	return splitter.Under(chain.Tip.Roster.Number)
}

// split splits a draft, and spoils the shares of the victims.
func (r *rig) split(d *share.Draft, victims ...int) *share.Split {
	s := r.splitter().Split(d)
	for _, seat := range victims {
		s.Sealed[seat][0]++
	}
	return s
}

// An outcome waits for a verified position, or an error.
type outcome func() (uint64, error)

// submit starts a submission through a gateway.
func (r *rig) submit(c *api.Client, member int, s *share.Split) outcome {
	var position uint64
	var failure error
	done := make(chan struct{})
	go func() {
		defer close(done)
		response, err := c.SubmitRequest(r.ctx, r.as(member), &api.SubmitRequest{Split: wire.Marshal(s)})
		if proof := response.GetStaleRoster(); proof != nil {
			err = r.staleness(s, proof)
		}
		position, failure = r.position(s.Commitment.ID(), response.GetReceipt(), err)
	}()
	return func() (uint64, error) {
		<-done
		return position, failure
	}
}

func (r *rig) lookup(c *api.Client, id share.ID) (uint64, error) {
	challenge := attest.NewChallenge()
	found, err := c.Lookup(r.ctx, r.as(0), &api.LookupRequest{Id: id[:], Challenge: challenge[:]})
	if err != nil || found.Absence == nil {
		return r.position(id, found.GetReceipt(), err)
	}
	var absence attest.AbsenceProof
	r.must(wire.Unmarshal(found.Absence, &absence))
	r.learnCommittees()
	r.must(absence.Verify(r.verifier, id, challenge))
	return 0, code.UnknownID
}

func (r *rig) learnCommittees() {
	r.with(func() {
		for epoch := r.chain.Committee.Epoch; epoch > 0; epoch-- {
			if _, err := r.verifier.Committee(epoch); err != nil {
				proven, _ := r.dealer(0).Committee(wire.Marshal((*remote.Epoch)(&epoch)))
				r.verifier.Resume(proven)
			}
		}
	})
}

func (r *rig) position(id share.ID, encoded []byte, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	r.learnCommittees()
	receipt, err := r.verifier.Receipt(encoded)
	if err != nil {
		return 0, err
	} else if receipt.ID() != id {
		return 0, code.BadReceipt
	}
	return receipt.Position(), nil
}

func (r *rig) saved(o outcome) uint64 {
	r.t.Helper()
	position, err := o()
	r.must(err)
	return position
}

func (r *rig) fails(c code.Code, o outcome) {
	r.t.Helper()
	_, err := o()
	r.want(c, err)
}

// trade saves one fresh trade.
func (r *rig) trade(member int) (share.ID, uint64) {
	r.t.Helper()
	d := r.draft(member)
	return d.ID(), r.saved(r.submit(r.client, member, r.split(d)))
}

// delivery waits until a seat has been delivered so many batches.
func (r *rig) delivery(seat, batches int) {
	r.t.Helper()
	if !r.await(r.ctx, func() bool { return len(r.delivered[seat]) >= batches }) {
		r.t.Fatalf("seat %d never got %d batches", seat, batches)
	}
}

func seats(from, to int) (list []int) {
	for seat := from; seat < to; seat++ {
		list = append(list, seat)
	}
	return list
}
