package liar

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/disk"
)

// A Name is a kind of liar. The empty one is no liar.
type Name string

// A Need is what a liar must have for its own kind of lie.
type Need int

const (
	Nothing  Need = iota // any node can tell it
	Seat                 // a dealer's
	Handover             // a dealer's, in a handover
	Gateway              // a gateway's
	Gang                 // a dealer's that works only if all liars tell it, and so is never dealt out
)

var kinds = []struct {
	name Name
	need Need
	make func(honest) liar
}{
	{"twins", Seat, func(h honest) liar { return &twins{honest: h} }},
	{"spoiler", Handover, func(h honest) liar { return spoiler{h} }},
	{"forger", Nothing, func(h honest) liar { return forger{h} }},
	{"hollow", Seat, func(h honest) liar { return hollow{h} }},
	{"deserter", Handover, func(h honest) liar { return &deserter{honest: h} }},
	{"refuser", Seat, func(h honest) liar { return refuser{h} }},
	{"dripper", Nothing, func(h honest) liar { return dripper{h} }},
	{"accuser", Handover, func(h honest) liar { return accuser{h} }},
	{"censor", Seat, func(h honest) liar { return censor{h} }},
	{"boaster", Nothing, func(h honest) liar { return boaster{h} }},
	{"parrot", Handover, func(h honest) liar { return &parrot{honest: h} }},
	{"locker", Gang, func(h honest) liar { return &locker{honest: h} }},

	{"junk_roots", Gateway, func(h honest) liar { return newJunkRoots(h) }},
	{"selective", Gateway, func(h honest) liar { return selective{h} }},
	{"counterfeiter", Gateway, func(h honest) liar { return &counterfeiter{honest: h} }},
	{"tamperer", Gateway, func(h honest) liar { return tamperer{h} }},
}

// Names lists the liars that have one of these needs.
func Names(needs ...Need) (names []Name) {
	for _, k := range kinds {
		if slices.Contains(needs, k.need) {
			names = append(names, k.name)
		}
	}
	return names
}

// NeedsLuck reports whether a liar can come through a whole run with no occasion to
// lie. Twins must keep up with the voting, and a spoiler must deal before enough
// others have. On a crowded machine they may not.
func (n Name) NeedsLuck() bool { return n == "twins" || n == "spoiler" }

// A liar sees all that its process says and hears.
type liar interface {
	// serve answers a peer's request.
	serve(ctx context.Context, r request) ([]byte, error)
	// call and send carry the process's own.
	call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error)
	send(to peer.Addr, m peer.Method, data []byte)
	// answer serves a member of a gateway. The messages are those of package api.
	answer(ctx context.Context, question any, truth func() (any, error)) (any, error)
	// plot does whatever needs no prompting, until ctx ends.
	plot(ctx context.Context)
}

// A request came from a peer. Truth has the honest code handle it.
type request struct {
	method peer.Method
	from   peer.Caller
	data   []byte
	truth  func() ([]byte, error)
}

// Self is the process that wears a mask.
type Self struct {
	Genesis *genesis.Genesis
	ID      sign.PublicKey
	Dir     string  // a node's data; empty for a gateway
	KeyFile string  // likewise
	FS      disk.FS // of those two; nil for the real one

	Archive archiver.Options // without it no twin starts once the node has dropped a volume
}

// A Mask lets a process change liars as it runs. With none on, it costs an atomic
// load for each message.
type Mask struct {
	Lies            atomic.Uint64 // told so far
	DoubleProposals atomic.Uint64 // those of them that were two blocks for one round

	self     Self
	links    peer.Network
	gateway  api.GatewayServiceHandler
	handlers [256]atomic.Pointer[peer.Handler] // the honest ones, by method
	serving  chan struct{}                     // closed once the honest code runs

	worn    atomic.Pointer[liar]
	takeOff context.CancelFunc
}

// NewMask returns a mask with no liar on.
func NewMask(self Self) *Mask {
	self.FS = cmp.Or(self.FS, disk.OS)
	return &Mask{self: self, serving: make(chan struct{}), takeOff: func() {}}
}

// Wear replaces the liar, until ctx ends. It is for one goroutine to call.
func (m *Mask) Wear(ctx context.Context, name Name) {
	m.takeOff()
	m.worn.Store(nil)
	for _, k := range kinds {
		if k.name != name {
			continue
		}
		h := honest{newInsider(m)}
		l := k.make(h)
		if k.need == Seat || k.need == Handover || k.need == Gang {
			l = benched{l, forger{h}}
		}
		m.worn.Store(&l)
		ctx, m.takeOff = context.WithCancel(ctx)
		go func() {
			select {
			case <-m.serving:
				l.plot(ctx)
			case <-ctx.Done():
			}
		}()
	}
}

// Network puts the mask between the process and its links.
func (m *Mask) Network(links peer.Network) peer.Network {
	m.links = links
	return masked{links, m}
}

type masked struct {
	peer.Network
	mask *Mask
}

func (n masked) Handle(m peer.Method, h peer.Handler) {
	n.mask.handlers[m.ID].Store(&h)
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		l := n.mask.worn.Load()
		// Strangers get the truth, so that the lab's own questions count for no lie.
		if l == nil || m.Public && from.Standing == peer.Stranger {
			return h(ctx, from, data)
		}
		return (*l).serve(ctx, request{m, from, data, func() ([]byte, error) { return h(ctx, from, data) }})
	})
}

// Admit is the last step of a node's start.
func (n masked) Admit(admit func(peer.Party) peer.Standing) {
	n.Network.Admit(admit)
	if n.mask.self.Dir != "" {
		select {
		case <-n.mask.serving: // a node whose disk has room again starts anew on the same links
		default:
			close(n.mask.serving)
		}
	}
}

func (n masked) Call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	if l := n.mask.worn.Load(); l != nil {
		return (*l).call(ctx, to, m, data)
	}
	return n.Network.Call(ctx, to, m, data)
}

func (n masked) Send(to peer.Addr, m peer.Method, data []byte) {
	if l := n.mask.worn.Load(); l != nil {
		(*l).send(to, m, data)
	} else {
		n.Network.Send(to, m, data)
	}
}

// Service puts the mask between a gateway and its members.
func (m *Mask) Service(gateway api.GatewayServiceHandler) api.GatewayServiceHandler {
	m.gateway = gateway
	close(m.serving)
	return service{gateway, m}
}

type service struct {
	api.GatewayServiceHandler
	mask *Mask
}

func (s service) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Submit)
}

func (s service) Lookup(ctx context.Context, r *api.LookupRequest) (*api.LookupResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Lookup)
}

func (s service) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Read)
}

func (s service) Blocks(ctx context.Context, r *api.BlocksRequest) (*api.BlocksResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Blocks)
}

func (s service) Committee(ctx context.Context, r *api.CommitteeRequest) (*api.CommitteeResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Committee)
}

func (s service) Tip(ctx context.Context, r *api.TipRequest) (*api.TipResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Tip)
}

func (s service) Registry(ctx context.Context, r *api.RegistryRequest) (*api.RegistryResponse, error) {
	return ask(ctx, s.mask, r, s.GatewayServiceHandler.Registry)
}

func ask[Q, A any](ctx context.Context, m *Mask, question *Q, truth func(context.Context, *Q) (*A, error)) (*A, error) {
	l := m.worn.Load()
	if l == nil {
		return truth(ctx, question)
	}
	answer, err := (*l).answer(ctx, question, func() (any, error) { return truth(ctx, question) })
	if err != nil {
		return nil, err
	}
	return answer.(*A), nil
}

// honest is the liar that never lies.
type honest struct{ *insider }

func (honest) serve(_ context.Context, r request) ([]byte, error) { return r.truth() }
func (honest) plot(context.Context)                               {}
func (h honest) send(to peer.Addr, m peer.Method, data []byte)    { h.links.Send(to, m, data) }

func (h honest) call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	return h.links.Call(ctx, to, m, data)
}

func (honest) answer(_ context.Context, _ any, truth func() (any, error)) (any, error) {
	return truth()
}

// edit returns the true reply to r after change, which reports whether it lied.
func edit[T any, P wire.Pointer[T]](h honest, r request, change func(P) bool) ([]byte, error) {
	data, err := r.truth()
	reply := P(new(T))
	if err != nil || wire.Unmarshal(data, reply) != nil || !change(reply) {
		return data, err
	}
	h.lied()
	return wire.Marshal(reply), nil
}

// flipped returns a copy of data with one bit wrong.
func flipped(data []byte) []byte {
	data = slices.Clone(data)
	flip(data)
	return data
}

// flip reports whether data had a bit to spoil.
func flip(data []byte) bool {
	if len(data) > 0 {
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	}
	return len(data) > 0
}

func oneIn(n int) bool { return rand.IntN(n) == 0 }
