// Package readtest is a whole ledger in memory, made of the real splits, batches,
// blocks and answers, whose dealers a test can stop or turn into liars.
package readtest

import (
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/committee/committeetest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

// The members of every World. Genesis grants Settlement everything, and Regulator
// positions 3 to 5.
var (
	Author       = share.NewKeys([32]byte{1})
	Counterparty = share.NewKeys([32]byte{2})
	Settlement   = share.NewKeys([32]byte{3})
	Regulator    = share.NewKeys([32]byte{4})
	Stranger     = share.NewKeys([32]byte{5})
)

// Authority is the one authority key of every World.
var Authority = sign.KeyFromSeed([32]byte{6})

// A World is a ledger that has reached epoch 1. Its methods are safe for
// concurrent use, and it is a read.Source.
type World struct {
	Protocol   uint32             // the version of the committees that Handover makes, if it is to rise
	Succession genesis.Succession // whose mandate those committees hold

	// AuditKeys has the secrets with which decrees fill their boxes. A World of the keyed form is founded with one.
	AuditKeys []*share.AuditSecret

	Genesis  *genesis.Genesis
	Verifier *ledger.Verifier
	Size     quorum.Size

	t      testing.TB
	mu     sync.RWMutex
	vault  group.Scalar
	epochs []*epoch
	chain  ledger.Chain
	blocks []*Block
	saved  map[share.ID]place
	faults Faults
	age    time.Duration // how far back the next block is dated

	record  atomic.Pointer[ledger.RegistryRecord] // after the last block
	records []*ledger.RegistryRecord              // after each

	askMu   sync.Mutex
	rand    *rand.Rand
	queries []read.Query
}

// Faults says which dealers misbehave. Liars are the first to answer.
type Faults struct {
	Down   quorum.Seats
	Liars  quorum.Seats
	Lie    Liar
	Erased uint64 // the keys of epochs up to this one are destroyed

	Unaware quorum.Seats // are honest, but lack the block of the last Grant
	Unsure  quorum.Seats // know that they may lack a block
}

type epoch struct {
	signers  []*sign.PrivateKey
	delivery []group.Scalar
	shares   []group.Scalar
	splitter *share.Splitter
}

// A Block has one entry, unless it closes an epoch or issues a grant.
type Block struct {
	*ledger.Block
	Manifest *batch.Manifest
	holdings []read.Holding // by seat
}

type place struct {
	block *Block
	index int
}

// New returns a World with n seats.
func New(t testing.TB, n quorum.Size) *World { return found(t, n, genesis.Version) }

// AtSecondVersion is New for a ledger that is founded at version 2 of the protocol, whose
// trades have the first form. It rises at the first Handover after Protocol is set.
func AtSecondVersion(t testing.TB, n quorum.Size) *World { return found(t, n, 4) }

// NewIn returns a World whose trades have a form.
func NewIn(t testing.TB, n quorum.Size, form share.Form) *World {
	if form == share.FirstForm {
		return AtSecondVersion(t, n)
	}
	return New(t, n)
}

func found(t testing.TB, n quorum.Size, format int) *World {
	g := &genesis.Genesis{Version: format, Name: "test", RoundSeconds: 900}
	g.Authority = genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{Authority.Public()}}
	_, settlement := Settlement.GrantKey()
	_, regulator := Regulator.GrantKey()
	g.Grants = []genesis.Grant{{Key: settlement, From: 1}, {Key: regulator, From: 3, To: 5}}
	founders := new(epoch)
	for seat := range int(n) {
		key, name := sign.NewKey(), fmt.Sprint("n", seat)
		founders.signers = append(founders.signers, sign.NewKey())
		g.FoundingKeys = append(g.FoundingKeys, []sign.PublicKey{founders.signers[seat].Public()})
		g.Pools = append(g.Pools, []committee.Node{{Name: name, Operator: name, Address: name + ":1", Key: key.Public(), OperatorKey: key.Public()}})
	}
	var auditKeys []*share.AuditSecret
	if format == genesis.Version {
		auditKeys = append(auditKeys, share.NewAuditSecret())
		g.SetAuditKey(auditKeys[0])
	}
	g.DrawAlone("test")
	w := &World{
		AuditKeys: auditKeys, Genesis: g, Verifier: ledger.NewVerifier(g), Size: n, t: t, vault: group.RandomScalar(crand.Reader),
		epochs: []*epoch{founders}, chain: ledger.NewChain(g), saved: make(map[share.ID]place), rand: rand.New(rand.NewPCG(1, 2)),
	}
	w.record.Store(ledger.NewState(g).RegistryRecord().WithoutPools())
	w.Handover()
	return w
}

func (w *World) must(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Errorf("building the world: %v", err)
		panic(err)
	}
}

// Handover closes the epoch. The same nodes sit on, with new keys and shares.
func (w *World) Handover() { w.HandoverAgo(0) }

// HandoverAgo is Handover with a closing block that is dated so long ago.
func (w *World) HandoverAgo(age time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.age = age
	defer func() { w.age = 0 }()
	f := group.Poly{w.vault}
	for len(f) < w.Size.Threshold() {
		f = append(f, group.RandomScalar(crand.Reader))
	}
	e := &epoch{shares: make([]group.Scalar, w.Size)}
	f.AtSeats(e.shares)
	number := uint64(len(w.epochs))
	next := &committee.Committee{
		Version: max(w.Protocol, w.chain.Committee.Version), Epoch: number, Round: number, First: w.chain.Tip.Height + 2,
		Vault: vault.Commit(f), Draw: vault.Commit(f), // one key serves as both
		Mandate: w.Succession.Mandate(w.chain.Ledger), AuditEras: w.chain.Committee.NextAuditEras(w.record.Load().AuditKeys),
	}
	for _, pool := range w.Genesis.Pools {
		signer, y := sign.NewKey(), group.RandomScalar(crand.Reader)
		e.signers, e.delivery = append(e.signers, signer), append(e.delivery, y)
		next.Seats = append(next.Seats, committee.Seat{Node: pool[0], Signing: signer.Public(), Delivery: new(group.Point).BaseMul(&y).Encode()})
	}
	var err error
	e.splitter, err = share.NewSplitter(w.chain.Scope(number), next.Vault[0], next.AuditKey(), next.DeliveryKeys())
	w.must(err)
	body := ledger.Body{Next: next, Certificate: committeetest.Certify(w.chain.Ledger, w.chain.Committee, f)}
	w.append(&Block{Block: &ledger.Block{Header: ledger.Header{Next: next.Hash()}, Body: body}})
	w.epochs = append(w.epochs, e)
}

// append completes a block's header, and has a bare quorum seal it.
func (w *World) append(b *Block) {
	h, tip, c := &b.Header, &w.chain.Tip, w.chain.Committee
	h.Epoch, h.Height, h.TimeMs, h.Previous, h.First = c.Epoch, tip.Height+1, uint64(time.Now().Add(-w.age).UnixMilli()), tip.Hash(), tip.End()
	for _, e := range b.Body.Entries {
		h.Entries, h.Trades = 1, e.Counted.Len()
		h.EntriesRoot = e.Leaf(b.Manifest.Form, h.First)
	}
	h.Roster = tip.Roster
	for _, n := range b.Body.Notes {
		if n.Decree != nil && n.Decree.Act == ledger.ChangeMembers {
			h.Roster = n.Decree.Roster
		}
	}
	h.Body = digest.Of(digest.BlockBody, &b.Body)
	h.Registry, w.records = w.record.Load().Digest(), append(w.records, w.record.Load())
	signers := make([]*sign.PrivateKey, w.Size)
	copy(signers, w.epochs[c.Epoch].signers[:w.Size.Quorum()])
	b.Seal = sealtest.Sign(ledger.SealChain(w.chain.Ledger, c), signers, h.Height, wire.Marshal(h), wire.Marshal(&b.Body))
	w.must(w.Verifier.Block(b.Block))
	w.chain, w.blocks = w.chain.After(b.Block), append(w.blocks, b)
}

// Epoch returns that of the sitting committee.
func (w *World) Epoch() uint64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.chain.Committee.Epoch
}

// Committee returns the encoded committee of an epoch from 1 on, with its proof.
func (w *World) Committee(epoch uint64) ([]byte, error) {
	blocks := w.Blocks()
	proven, err := ledger.Prove(epoch, func(epoch uint64) (*ledger.Block, error) {
		i := slices.IndexFunc(blocks, func(b *Block) bool { return b.Header.Closes() && b.Header.Epoch == epoch })
		if i < 0 {
			return nil, code.Unavailable.Errorf("epoch %d has not closed", epoch)
		}
		return blocks[i].Block, nil
	})
	if err != nil {
		return nil, err
	}
	return proven.Encode(), nil
}

// Splitter returns that of the sitting committee, under the last block's roster.
func (w *World) Splitter() *share.Splitter {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.epochs[len(w.epochs)-1].splitter.Under(w.chain.Tip.Roster.Number)
}

// Form returns the form of a trade that the sitting committee takes.
func (w *World) Form() share.Form {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.chain.Committee.Form()
}

// Draft returns a trade of random bytes from Author to Counterparty.
func (w *World) Draft(size int) *share.Draft {
	body := make([]byte, size)
	crand.Read(body)
	d, err := sharetest.NewDraft(w.Form(), Author, w.Verifier.Ledger(), Counterparty.Address(), body, time.Now())
	w.must(err)
	return d
}

// Trade saves one batch of honest trades.
func (w *World) Trade(count, size int) (drafts []*share.Draft, b *Block) {
	var splits []*share.Split
	for i := range count {
		drafts = append(drafts, w.Draft(size))
		splits = append(splits, w.Splitter().Split(drafts[i]))
	}
	b, err := w.Save(0, splits...)
	w.must(err)
	return drafts, b
}

// Save orders one batch. Its gateway forges the columns and roots of some seats,
// none of which may be among the first threshold.
func (w *World) Save(forged quorum.Seats, splits ...*share.Split) (*Block, error) {
	var prepared []*batch.Prepared
	for _, s := range splits {
		p, err := batch.Prepare(w.Splitter().Scope(), s)
		if err != nil {
			return nil, err
		}
		prepared = append(prepared, p)
	}
	return w.Order(forged, prepared...), nil
}

// Order is Save without the gateway's checks.
func (w *World) Order(forged quorum.Seats, prepared ...*batch.Prepared) *Block {
	w.mu.Lock()
	defer w.mu.Unlock()
	scope := w.chain.Scope(w.chain.Committee.Epoch)
	built := batch.Assemble(scope, sign.PublicKey{}, prepared)
	for seat := range forged.Each() {
		crand.Read(built.Columns[seat].Pieces)
		built.Manifest.ColumnRoots[seat] = built.Manifest.ColumnTree(&built.Columns[seat]).Root()
	}
	built.Seal(scope)

	b, e := &Block{Block: new(ledger.Block), Manifest: built.Manifest}, w.epochs[scope.Epoch]
	entry := ledger.Entry{Certificate: batch.Certificate{Epoch: scope.Epoch, Batch: built.ID, Count: len(prepared)}}
	for seat := range int(w.Size) {
		h := read.Holding{
			Ledger: scope.Ledger, Seat: seat, Manifest: b.Manifest,
			Columns: built.Columns[seat : seat+1], Granted: w.granted,
		}
		var d batch.Delivery
		w.must(wire.Unmarshal(built.Delivery(seat), &d))
		keyShares, refused, err := d.Open(scope, seat, &e.delivery[seat])
		if err == nil {
			h.Refused = refused
			for i := range keyShares {
				h.KeyShares = append(h.KeyShares, keyShares[i].Bytes())
			}
			entry.Certificate.Acks = append(entry.Certificate.Acks, batch.NewAck(scope, built.ID, seat, h.Refused, e.signers[seat]))
		} else {
			h.Columns, err = batch.Repair(scope.Ledger, b.Manifest, seat, built.Columns[:w.Size.Threshold()])
			w.must(err)
		}
		b.holdings = append(b.holdings, h)
	}
	for index := range entry.Certificate.Accepted(w.Size).Each() {
		if id := b.Manifest.ID(index); w.saved[id].block == nil && w.chain.Tip.Counts(&b.Manifest.Header) {
			w.saved[id] = place{b, index}
			entry.Counted.Set(index)
		}
	}
	b.Body.Entries = []ledger.Entry{entry}
	w.append(b)

	// A liar in a forged seat has the one column that matches the junk root.
	for seat := range (forged & w.faults.Liars).Each() {
		b.holdings[seat].Columns = built.Columns[seat : seat+1]
	}
	return b
}

// Receipt returns the encoded receipt of a saved trade.
func (w *World) Receipt(id share.ID) ([]byte, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	p, ok := w.saved[id]
	if !ok {
		return nil, code.UnknownID.Errorf("no such trade")
	}
	return ledger.NewIssuer(w.chain.Scope(p.block.Header.Epoch), p.block.Block, 0, p.block.Manifest).Receipt(p.index), nil
}

// ForgeReceipt returns the receipt that a thief with the voting keys of an earlier epoch makes
// from a true one. It puts the same trade into a block of that epoch which never was.
func (w *World) ForgeReceipt(epoch uint64, genuine []byte) []byte {
	w.mu.RLock()
	defer w.mu.RUnlock()
	var r ledger.Receipt
	w.must(wire.Unmarshal(genuine, &r))
	scope, signers := w.chain.Scope(epoch), w.epochs[epoch].signers
	m := &batch.Manifest{Header: r.Batch, Commitments: wire.Marshal(&r.Commitment)}
	m.Epoch, m.Count, m.ManifestRoot = epoch, 1, m.Tree(scope).Root()
	entry := ledger.Entry{Certificate: batch.Certificate{Epoch: epoch, Batch: m.Header.ID(scope.Ledger), Count: 1}}
	entry.Counted.Set(0)
	for seat, key := range signers {
		entry.Certificate.Acks = append(entry.Certificate.Acks, batch.NewAck(scope, entry.Certificate.Batch, seat, nil, key))
	}
	closing := w.blocks[slices.IndexFunc(w.blocks, func(b *Block) bool { return b.Header.Closes() && b.Header.Epoch == epoch-1 })]
	b := &ledger.Block{Header: r.Header, Body: ledger.Body{Entries: []ledger.Entry{entry}}}
	h := &b.Header
	h.Epoch, h.Height, h.Entries, h.EntriesRoot = epoch, closing.Body.Next.First, 1, entry.Leaf(m.Form, h.First)
	b.Seal = sealtest.Sign(ledger.SealChain(scope.Ledger, closing.Body.Next), signers, h.Height, wire.Marshal(h), nil)
	return ledger.NewIssuer(scope, b, 0, m).Receipt(0)
}

// Reseal returns what a thief with the voting keys of a block's epoch makes of it, by changing its header.
func (w *World) Reseal(b *Block, change func(*ledger.Header)) *ledger.Block {
	w.mu.RLock()
	defer w.mu.RUnlock()
	forged, epoch := wire.Clone(b.Block), b.Header.Epoch
	h := &forged.Header
	change(h)
	closing := w.blocks[slices.IndexFunc(w.blocks, func(b *Block) bool { return b.Header.Closes() && b.Header.Epoch == epoch-1 })]
	chain := ledger.SealChain(w.chain.Ledger, closing.Body.Next)
	forged.Seal = sealtest.Sign(chain, w.epochs[epoch].signers, h.Height, wire.Marshal(h), wire.Marshal(&forged.Body))
	return forged
}

// Blocks returns the ledger so far.
func (w *World) Blocks() []*Block {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.blocks
}
