package client_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/apitest"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/member"
)

// patience is that of every test's Ledger.
const patience = 100 * time.Millisecond

// overHTTP says whether the fakes offer only Connect. The tests run once with frames and once without.
var overHTTP bool

func TestMain(m *testing.M) { apitest.BothWays(m, &overHTTP) }

// A fake is a gateway to a World, behind the real server.
type fake struct {
	api.UnimplementedGatewayServiceHandler
	client.Gateway
	world *readtest.World
	stop  func() error

	fullPages bool // it fills a page up to the request's limit, as a real gateway does

	mu    sync.Mutex
	calls map[string]int
	vice  vice

	roster atomic.Pointer[client.Roster] // that it serves, if any
	anchor atomic.Pointer[ledger.Decree] // likewise

	crossed atomic.Uint64 // the epochs whose seals its pages have held
}

// A vice is how a fake misbehaves. Each field may be nil.
type vice struct {
	carried func(committee []byte) []byte // if set, a refusal carries the committee, as this returns it

	gate      func(ctx context.Context, procedure string) error // runs before the call
	receipt   func(honest []byte) ([]byte, error)               // runs once the trade is saved
	submit    func() *api.SubmitResponse                        // answers in place of the ledger
	blocks    func(*api.BlocksResponse)
	part      func(*api.ManifestPartResponse)
	answers   func(*api.ReadResponse)
	read      func(*read.Query) *api.ReadResponse // answers in place of the dealers, unless it returns nil
	committee func(*api.CommitteeResponse)
	page      func(*api.CommitteeRequest) []byte                            // answers in place of the world, unless it returns nil
	tip       func(challenge digest.Hash) (*attest.TipProof, error)         // answers in place of the dealers
	absence   func(id share.ID, challenge digest.Hash) *attest.AbsenceProof // likewise, saved or not
	relays    func(*read.Query) quorum.Seats                                // the only dealers that it asks
	dealers   read.Source                                                   // answers queries in place of the world
	shown     func(sealed []byte) error                                     // sees what each look-up and read carries, and may fail it
	claimed   func(grantClaim []byte)                                       // sees what each call for blocks carries
	readClaim func(grantClaim []byte)                                       // and each read
	registry  uint64                                                        // the height that it passes off as the last
	record    func(*ledger.RegistryRecord)
	notice    *notice
}

func newFake(t testing.TB, w *readtest.World, name string) *fake {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return newFakeOn(t, w, name, listener)
}

func newFakeOn(t testing.TB, w *readtest.World, name string, listener net.Listener) *fake {
	key := sign.NewKey()
	f := &fake{Gateway: client.Gateway{Name: name, Address: listener.Addr().String(), Key: key.Public()}, world: w, calls: map[string]int{}}
	server := api.NewServer(key, f, f.gate, slog.New(slog.DiscardHandler))
	if overHTTP {
		server.WithoutFrames()
	}
	f.stop = server.Close
	go api.Serve(server, listener)
	t.Cleanup(func() { server.Close() })
	return f
}

// A site is a World with two gateways, "bad" and "good", and a Ledger on them.
type site struct {
	*readtest.World
	bad, good *fake
	ledger    *client.Ledger
}

func newSite(t testing.TB, n quorum.Size) *site { return siteOn(t, readtest.New(t, n)) }

func siteOn(t testing.TB, w *readtest.World) *site {
	s := &site{World: w, bad: newFake(t, w, "bad"), good: newFake(t, w, "good")}
	s.ledger = s.connect(t, client.Options{})
	return s
}

func (s *site) connect(t testing.TB, o client.Options) *client.Ledger {
	o.Gateways, o.Patience = []client.Gateway{s.bad.Gateway, s.good.Gateway}, cmp.Or(o.Patience, patience)
	l, err := client.Connect(s.Genesis, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

// as returns a member that tries the bad gateway first.
func (s *site) as(keys *client.Keys) *client.Member { return s.ledger.Member(keys).Via("bad") }

// within bounds a test's calls. Only a test that expects to fail passes a short time.
func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func (f *fake) set(v vice) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.vice = v
}

func (f *fake) get() vice {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.vice
}

func (f *fake) count(procedure string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.calls[procedure]
}

func refusing(err error) vice {
	return vice{gate: func(context.Context, string) error { return err }}
}

// refusingOnly refuses the first calls of one procedure.
func refusingOnly(procedure string, times int32, err error) vice {
	var refused atomic.Int32
	return vice{gate: func(_ context.Context, called string) error {
		if called == procedure && refused.Add(1) <= times {
			return err
		}
		return nil
	}}
}

var hung = vice{gate: func(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}}

func (f *fake) gate(ctx context.Context, call api.Call, serve func(context.Context) error) error {
	if call.Token == "" { // a gateway would count the call among those of strangers
		return code.Unauthenticated.Errorf("the SDK sent no token with %s", call.Procedure)
	}
	f.mu.Lock()
	f.calls[call.Procedure]++
	f.mu.Unlock()
	if gate := f.get().gate; gate != nil {
		if err := call.ReadBody(); err != nil { // since the vice may wait
			return err
		}
		if err := gate(ctx, call.Procedure); err != nil {
			return err
		}
	}
	return serve(ctx)
}

func (f *fake) receipt(id share.ID) ([]byte, error) {
	receipt, err := f.world.Receipt(id)
	if spoil := f.get().receipt; spoil != nil && err == nil {
		return spoil(receipt)
	}
	return receipt, err
}

func (f *fake) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	s := new(share.Split)
	if err := wire.Unmarshal(r.Split, s); err != nil {
		return nil, err
	}
	n := f.get().notice
	if n != nil && r.HintedEpoch > s.Epoch {
		n.claimed.Store(true)
		return &api.SubmitResponse{Completion: n.coming.Load().Completion()}, nil
	}
	if carry := f.get().carried; carry != nil && r.WantsCommittee && s.Epoch+1 == f.world.Epoch() {
		next, err := f.world.Committee(f.world.Epoch())
		return &api.SubmitResponse{Committee: carry(next)}, err
	}
	if forge := f.get().submit; forge != nil {
		return forge(), nil
	}
	blocks := f.world.Blocks()
	tip := blocks[len(blocks)-1]
	_, unsaved := f.world.Receipt(s.Commitment.ID())
	if unsaved != nil && s.Epoch == f.world.Epoch() && s.Commitment.Roster < tip.Header.Roster.Number {
		return &api.SubmitResponse{StaleRoster: wire.Marshal(tip.Sealed())}, nil
	}
	if _, err := f.world.Save(0, s); err != nil {
		return nil, err
	}
	receipt, err := f.receipt(s.Commitment.ID())
	if err == nil && unsaved != nil && r.ShortReceipt && f.get().receipt == nil {
		receipt, err = shortened(receipt)
	}
	response := &api.SubmitResponse{Receipt: receipt}
	return response, cmp.Or(err, n.give(f.world, response))
}

func (f *fake) show(sealed []byte) error {
	if see := f.get().shown; see != nil {
		return see(sealed)
	}
	return nil
}

func (f *fake) Lookup(_ context.Context, r *api.LookupRequest) (*api.LookupResponse, error) {
	if err := f.show(r.Sealed); err != nil {
		return nil, err
	}
	id, challenge := share.ID(r.Id), digest.Hash(r.Challenge)
	if forge := f.get().absence; forge != nil {
		return &api.LookupResponse{Absence: wire.Marshal(forge(id, challenge))}, nil
	}
	if _, err := f.world.Receipt(id); errors.Is(err, code.UnknownID) {
		seats := f.world.Vouching()
		if seats.Len() < f.world.Size.Quorum() {
			return nil, code.Unavailable.Errorf("no quorum")
		}
		return &api.LookupResponse{Absence: wire.Marshal(f.world.Deny(id, seats, challenge))}, nil
	}
	receipt, err := f.receipt(id)
	return &api.LookupResponse{Receipt: receipt}, err
}

func (f *fake) Tip(_ context.Context, r *api.TipRequest) (*api.TipResponse, error) {
	prove := f.get().tip
	if prove == nil {
		prove = f.honestTip
	}
	proof, err := prove(digest.Hash(r.Challenge))
	if err != nil {
		return nil, err
	}
	response := &api.TipResponse{Proof: wire.Marshal(proof)}
	if n := f.get().notice; n != nil && r.HintedEpoch > 0 {
		n.claimed.Store(true)
		response.Completion = n.coming.Load().Completion()
	}
	return response, nil
}

func (f *fake) honestTip(challenge digest.Hash) (*attest.TipProof, error) {
	seats := f.world.Vouching()
	if seats.Len() < f.world.Size.Quorum() {
		return nil, code.Unconfirmed.Errorf("no quorum")
	}
	return f.world.Tip(uint64(len(f.world.Blocks())), seats, challenge), nil
}

func (f *fake) Registry(context.Context, *api.RegistryRequest) (*api.RegistryResponse, error) {
	height := cmp.Or(f.get().registry, uint64(len(f.world.Blocks())))
	proof := *f.world.Registry(height)
	if spoil := f.get().record; spoil != nil {
		spoil(&proof.Record)
	}
	return &api.RegistryResponse{Proof: wire.Marshal(&proof)}, nil
}

func (f *fake) Roster(ctx context.Context, r *api.RosterRequest) (*api.RosterResponse, error) {
	roster := f.roster.Load()
	if roster == nil {
		return nil, code.Unavailable.Errorf("no roster")
	}
	if r.Size > 0 && roster.Number < r.AtLeast { // the head is served regardless, as by a liar
		return nil, code.Unavailable.Errorf("only roster %d", roster.Number)
	}
	return rosterGateway{served: member.Serve(roster)}.Roster(ctx, r)
}

func (f *fake) Committee(_ context.Context, r *api.CommitteeRequest) (_ *api.CommitteeResponse, err error) {
	response := new(api.CommitteeResponse)
	if r.Hint {
		return &api.CommitteeResponse{Committee: f.get().notice.hint()}, nil
	}
	if r.GoalEpoch > 0 {
		return f.page(r)
	}
	if latest := f.world.Epoch(); r.Epoch > 0 || latest > r.KnownEpoch {
		response.Committee, err = f.world.Committee(cmp.Or(r.Epoch, latest))
	}
	if spoil := f.get().committee; spoil != nil {
		spoil(response)
	}
	return response, err
}

// page ends no later than the sitting committee, so that a thief can lead a member as far as the truth goes.
func (f *fake) page(r *api.CommitteeRequest) (*api.CommitteeResponse, error) {
	v := f.get()
	if v.page != nil {
		if forged := v.page(r); forged != nil {
			return &api.CommitteeResponse{Page: forged}, nil
		}
	}
	data, err := f.world.Page(f.anchor.Load(), r.KnownEpoch, min(r.Epoch, f.world.Epoch()), r.GoalEpoch)
	var page ledger.Page
	if wire.Unmarshal(data, &page) != nil {
		return new(api.CommitteeResponse), err
	}
	f.crossed.Add(uint64(len(page.Steps)) + 1)
	if v.committee != nil {
		spoiled := &api.CommitteeResponse{Committee: page.Committee}
		v.committee(spoiled)
		page.Committee = spoiled.Committee
		data = wire.Marshal(&page)
	}
	return &api.CommitteeResponse{Page: data}, err
}

// forgesCommittees spoils every committee that it sends.
var forgesCommittees = vice{committee: func(r *api.CommitteeResponse) {
	if len(r.Committee) > 0 {
		r.Committee[len(r.Committee)-40] ^= 1
	}
}}

// Blocks gives three at a time unless it has fullPages, and never waits.
func (f *fake) Blocks(_ context.Context, r *api.BlocksRequest) (*api.BlocksResponse, error) {
	if see := f.get().claimed; see != nil {
		see(r.GrantClaim)
	}
	response, limit := new(api.BlocksResponse), 3
	if f.fullPages {
		limit = int(cmp.Or(r.Limit, 256))
	}
	size := 0
	for _, b := range f.world.Blocks() {
		if b.Header.Height >= r.GetHeight() && b.Header.End() > r.GetPosition() && len(response.Blocks) < limit {
			sent := &api.Block{Block: wire.Marshal(b.Block)}
			fits := r.MaxBytes == 0 || size+b.CommitmentBytes() <= int(r.MaxBytes)
			if b.Manifest != nil && fits {
				sent.Manifests = [][]byte{wire.Marshal(b.Manifest)}
			}
			if fits || size == 0 {
				response.Blocks = append(response.Blocks, sent)
			}
			if !fits {
				break
			}
			size += proto.Size(sent)
		}
	}
	if spoil := f.get().blocks; spoil != nil && len(response.Blocks) > 0 {
		spoil(response)
	}
	return response, nil
}

func (f *fake) ManifestPart(_ context.Context, r *api.ManifestPartRequest) (*api.ManifestPartResponse, error) {
	manifest := f.world.Blocks()[r.Height-1].Manifest
	scope := share.Scope{Ledger: f.world.Genesis.ID(), Epoch: manifest.Epoch, Size: manifest.Size()}
	response := &api.ManifestPartResponse{Part: manifest.Part(scope, int(r.Index))}
	if spoil := f.get().part; spoil != nil {
		spoil(response)
	}
	return response, nil
}

func (f *fake) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	if see := f.get().readClaim; see != nil {
		see(r.GrantClaim)
	}
	if err := f.show(r.Sealed); err != nil {
		return nil, err
	}
	q := new(read.Query)
	if err := wire.Unmarshal(r.Query, q); err != nil {
		return nil, err
	}
	if forge := f.get().read; forge != nil {
		if response := forge(q); response != nil {
			return response, nil
		}
	}
	if relays := f.get().relays; relays != nil {
		r.Avoid |= ^uint64(relays(q))
	}
	var dealers read.Source = f.world
	if other := f.get().dealers; other != nil {
		dealers = other
	}
	answers, err := dealers.Ask(ctx, q, int(r.Want), quorum.Seats(r.Avoid))
	response := new(api.ReadResponse)
	for seat, answer := range answers {
		response.Answers = append(response.Answers, &api.Answer{Seat: uint32(seat), Answer: answer})
	}
	if spoil := f.get().answers; spoil != nil {
		spoil(response)
	}
	return response, err
}

func (f *fake) Post(context.Context, *api.PostRequest) (*api.PostResponse, error) {
	return nil, code.Unavailable.Errorf("the SDK never posts")
}

func (f *fake) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return nil, code.Unavailable.Errorf("the SDK trusts no status")
}
