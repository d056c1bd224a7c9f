package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// A Node is a node as others see it. Calls last as long as their context.
type Node struct {
	Network peer.Network
	Name    string
	Addr    peer.Addr
}

// At returns the way to whoever listens at the address of n. That is enough for all that
// proves itself, and works for a caller that is too far behind to know the keys of n.
func At(network peer.Network, n committee.Node) Node {
	return Node{Network: network, Name: n.Name, Addr: peer.Addr{Key: n.Key, Address: n.Address}}
}

// Itself returns the way to n, but to no other node at its address.
func (n Node) Itself() Node {
	n.Addr.Exact = true
	return n
}

// Seeds returns the way to whoever listens at each address.
func Seeds(network peer.Network, addresses []string) (nodes []Node) {
	for _, address := range addresses {
		nodes = append(nodes, Node{Network: network, Name: address, Addr: peer.Addr{Address: address}})
	}
	return nodes
}

// Dealer returns the way to whoever holds the voting key of a seat. The public methods
// still go to anyone at its address, because their answers prove themselves or are only hints.
func Dealer(network peer.Network, seat committee.Seat) Node {
	n := At(network, seat.Node)
	n.Addr.Holds = seat.Signing
	return n
}

// Dealers returns the way to each [Dealer], by seat.
func Dealers(network peer.Network, c *committee.Committee) []Node {
	dealers := make([]Node, len(c.Seats))
	for seat := range c.Seats {
		dealers[seat] = Dealer(network, c.Seats[seat])
	}
	return dealers
}

// Up reports whether the node is in touch, and dials it if not.
func (n Node) Up() bool { return n.Network.Up(n.Addr) }

// Deliver hands a dealer its part of a batch, and returns its unchecked ack.
// Delivering again is safe. The errors to expect are StaleEpoch; Overloaded and
// Unavailable, after which to try again; and Replayed, if the whole batch is
// ordered already, in which case the dealer keeps its column but signs nothing.
func (n Node) Deliver(ctx context.Context, delivery []byte) (*batch.Ack, error) {
	return call[batch.Ack](ctx, n, Deliver, delivery)
}

// Store hands a dealer an encoded batch.PublicPart to keep, and returns its unchecked signature
// for its column. It is safe to repeat.
func (n Node) Store(ctx context.Context, part []byte) (*batch.Stored, error) {
	return call[batch.Stored](ctx, n, Store, part)
}

// Certify hands a dealer an encoded batch.Offer. It may be lost.
func (n Node) Certify(offer []byte) { n.Network.Send(n.Addr, Certify, offer) }

// Post offers a dealer an encoded ledger.Note to order. It may be lost.
func (n Node) Post(note []byte) { n.Network.Send(n.Addr, Post, note) }

// Decree offers a dealer an encoded ledger.Decree to order, as a stranger may. It may be lost.
func (n Node) Decree(decree []byte) { n.Network.Send(n.Addr, Decree, decree) }

// Position returns the dealer's word for a trade's position, or 0 if it knows none. That takes no archive.
func (n Node) Position(ctx context.Context, id share.ID) (position uint64, _ error) {
	reply, err := n.Network.Call(ctx, n.Addr, Position, id[:])
	if err == nil {
		err = wire.Unmarshal(reply, wire.Func(func(c *wire.Codec) { c.U64(&position) }))
	}
	return position, err
}

// Lookup returns a trade's unchecked receipt. Only a dealer that votes says
// UnknownID; another node says Unavailable.
func (n Node) Lookup(ctx context.Context, id share.ID) ([]byte, error) {
	return n.Network.Call(ctx, n.Addr, Lookup, id[:])
}

// Deny returns a dealer's unchecked signature that a trade is not saved. The error
// is Replayed if the dealer says that it is.
func (n Node) Deny(ctx context.Context, r DenyRequest) (*sign.Signature, error) {
	return call[sign.Signature](ctx, n, Deny, wire.Marshal(&r))
}

// Tip returns the node's unchecked answer to a challenge.
func (n Node) Tip(ctx context.Context, r TipRequest) (*TipReply, error) {
	return call[TipReply](ctx, n, Tip, wire.Marshal(&r))
}

// Read relays an encoded read.Query and returns the encoded answer.
func (n Node) Read(ctx context.Context, query []byte) ([]byte, error) {
	return n.Network.Call(ctx, n.Addr, Read, query)
}

// ReadPast is Read by a gateway that has seen the query's epoch close, as the dealer may not have.
func (n Node) ReadPast(ctx context.Context, query []byte) ([]byte, error) {
	return n.Network.Call(ctx, n.Addr, ReadPast, query)
}

// ReadList relays queries that are [read.Query.Listable], and returns an entry for each.
func (n Node) ReadList(ctx context.Context, queries read.QueryList) (read.AnswerList, error) {
	answers, err := call[read.AnswerList](ctx, n, ReadList, wire.Marshal(&queries))
	if err != nil {
		return nil, err
	}
	if len(*answers) != len(queries) {
		return nil, code.Malformed.Errorf("%d answers to %d queries", len(*answers), len(queries))
	}
	return *answers, nil
}

// Status asks the node how it is. Anyone at its address may answer.
func (n Node) Status(ctx context.Context, r StatusRequest) (*StatusReply, error) {
	n.Addr.Holds = sign.PublicKey{}
	return n.VotersStatus(ctx, r)
}

// VotersStatus is Status for a claim that is to count towards a quorum. It fails with
// code.Unauthenticated unless a [Dealer] holds its seat's voting key.
func (n Node) VotersStatus(ctx context.Context, r StatusRequest) (*StatusReply, error) {
	reply, err := callAt[StatusReply](ctx, n.Network, n.Addr, Status, wire.Marshal(&r))
	if err != nil {
		return nil, err
	}
	reply.Handover = code.Sanitize(reply.Handover)
	if p := reply.Progress; p != nil {
		p.Lapse = code.Sanitize(p.Lapse)
		for i, name := range p.Winners {
			p.Winners[i] = code.Sanitize(name)
		}
	}
	return reply, nil
}

// Registry returns the node's unchecked registry. follow.Registry checks it.
func (n Node) Registry(ctx context.Context, r RegistryRequest) (*ledger.RegistryProof, error) {
	return call[ledger.RegistryProof](ctx, n, Registry, wire.Marshal(&r))
}

// Blocks returns unchecked blocks.
func (n Node) Blocks(ctx context.Context, r BlocksRequest) (*BlocksReply, error) {
	r.Version = committee.Version
	return call[BlocksReply](ctx, n, Blocks, wire.Marshal(&r))
}

// Dial brings up the link of a lane, by a small question whose answer is of no interest.
func (n Node) Dial(ctx context.Context, lane peer.Lane) {
	method := Status
	method.Lane, n.Addr.Holds = lane, sign.PublicKey{}
	_, _ = n.Network.Call(ctx, n.Addr, method, wire.Marshal(&StatusRequest{Brief: true}))
}

// OldBlocks is Blocks in the lane for repairs, where a large reply does not hold up new blocks.
func (n Node) OldBlocks(ctx context.Context, r BlocksRequest) (*BlocksReply, error) {
	method := Blocks
	method.Lane, r.Version = peer.Repair, committee.Version
	return call[BlocksReply](ctx, n, method, wire.Marshal(&r))
}

// Block returns one unchecked block. Unlike Blocks, it gets a block that the node
// holds beyond a hole in its history.
func (n Node) Block(ctx context.Context, height uint64) (*ledger.Block, error) {
	return call[ledger.Block](ctx, n, Block, wire.Marshal((*Height)(&height)))
}

// Coming returns the unchecked hint of the next committee, or nothing if no notice runs. The node waits a little for the block at a height.
func (n Node) Coming(ctx context.Context, height uint64) ([]byte, error) {
	return n.Network.Call(ctx, n.Addr, Coming, wire.Marshal((*Height)(&height)))
}

// Committee returns the unchecked ledger.ProvenCommittee of an epoch, or of LatestEpoch.
func (n Node) Committee(ctx context.Context, epoch uint64) ([]byte, error) {
	n.Addr.Holds = sign.PublicKey{} // the answer proves itself
	return n.Network.Call(ctx, n.Addr, Committee, wire.Marshal((*Epoch)(&epoch)))
}

// Manifest returns the manifest of a batch, checked against its ID.
func (n Node) Manifest(ctx context.Context, scope share.Scope, id batch.ID) (*batch.Manifest, error) {
	m, err := n.UncheckedManifest(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := CheckManifest(scope, id, m); err != nil {
		return nil, err
	}
	return m, nil
}

// UncheckedManifest is Manifest for a caller that calls CheckManifest itself.
func (n Node) UncheckedManifest(ctx context.Context, id batch.ID) (*batch.Manifest, error) {
	return call[batch.Manifest](ctx, n, Manifest, id[:])
}

// CheckManifest reports whether m is the manifest of the batch with this ID.
func CheckManifest(scope share.Scope, id batch.ID, m *batch.Manifest) error {
	if m.Header.ID(scope.Ledger) != id {
		return code.BadBatch.Errorf("the manifest is of another batch")
	}
	return m.Check(scope)
}

// Columns returns the unchecked columns that the node holds of a batch.
func (n Node) Columns(ctx context.Context, id batch.ID) ([]batch.Column, error) {
	list, err := call[ColumnList](ctx, n, Columns, id[:])
	if err != nil {
		return nil, err
	}
	return *list, nil
}

// ColumnsOf is Columns for a caller that has the manifest. It makes no more room than an honest
// reply needs: one column, or the threshold of them that proves a forgery.
func (n Node) ColumnsOf(ctx context.Context, id batch.ID, m *batch.Manifest) ([]batch.Column, error) {
	return n.Columns(peer.WithMaxReply(ctx, small+m.Size().Threshold()*(m.ColumnSize()+small)), id)
}

// Repair returns once a pool mate holds its column of a batch, which it may have to rebuild first.
func (n Node) Repair(ctx context.Context, id batch.ID) error {
	_, err := n.Network.Call(ctx, n.Addr, Repair, id[:])
	return err
}

func call[T any, P wire.Pointer[T]](ctx context.Context, n Node, m peer.Method, request []byte) (*T, error) {
	if m.Public {
		n.Addr.Holds = sign.PublicKey{}
	}
	return callAt[T, P](ctx, n.Network, n.Addr, m, request)
}

func callAt[T any, P wire.Pointer[T]](ctx context.Context, network peer.Network, to peer.Addr, m peer.Method, request []byte) (*T, error) {
	data, err := network.Call(ctx, to, m, request)
	if err != nil {
		return nil, err
	}
	reply := new(T)
	if err := wire.Unmarshal(data, P(reply)); err != nil {
		return nil, err
	}
	return reply, nil
}
