package read

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/batch"
)

// MaxAnswer bounds the encoding of an Answer. The largest holds a column,
// which is less than its batch.
const MaxAnswer = batch.MaxBytes + 128<<10

// An Answer is a Disclosure that only its reader can open, and only its dealer
// can have made. So nobody else can fake a refusal or frame a dealer.
type Answer struct{ Sealed []byte }

func (a *Answer) Code(c *wire.Codec) {
	c.Version(1)
	c.Bytes(&a.Sealed, MaxAnswer)
}

// A Disclosure is what a dealer tells a reader.
type Disclosure struct {
	Parts   []Part       // one for each trade of the query
	Proof   *vault.Proof // of all the vault shares given
	Pieces  []Piece
	Columns []batch.Column

	// vaultBase is the R of a listed query's trade, until SealEach has made its vault share.
	vaultBase *group.Encoded
}

// Unsure reports whether a block that the dealer lacks might change a verdict.
func (d *Disclosure) Unsure() bool { return slices.Contains(d.Parts, Part{Verdict: Unsure}) }

// A Verdict is a dealer's word on one trade.
type Verdict uint8

const (
	Denied  Verdict = iota // the reader may not read it
	Allowed                // it may, but no share was asked for or none is held
	Given                  // it may, and here is the share
	Unsure                 // it may not, unless by a block that the dealer lacks
)

// withholds reports whether the dealer found no right to the trade.
func (v Verdict) withholds() bool { return v == Denied || v == Unsure }

// A Part is a verdict, and perhaps a key share or vault share.
type Part struct {
	Verdict Verdict
	Share   [32]byte
}

// A Piece is one seat's piece of the trade: bare, or within its run.
type Piece struct {
	Seat int
	Bare []byte
	Run  *batch.Run
}

func (d *Disclosure) Code(c *wire.Codec) {
	wire.List(c, &d.Parts, batch.MaxTrades)
	wire.Optional(c, &d.Proof)
	wire.List(c, &d.Pieces, quorum.MaxSeats)
	wire.List(c, &d.Columns, quorum.MaxSeats)
}

func (p *Part) Code(c *wire.Codec) {
	switch c.U8((*uint8)(&p.Verdict)); {
	case p.Verdict == Given:
		c.Fixed(p.Share[:])
	case p.Verdict > Unsure:
		c.Fail("verdict %d", p.Verdict)
	}
}

func (p *Piece) Code(c *wire.Codec) {
	c.Int(&p.Seat, quorum.MaxSeats-1)
	c.Bytes(&p.Bare, batch.MaxColumn)
	wire.Optional(c, &p.Run)
}

// Seal encrypts d to the reader of q.
func (d *Disclosure) Seal(q *Query, h *Holding) (*Answer, error) {
	aead, err := h.cipher(q)
	if err != nil {
		return nil, err
	}
	return d.seal(aead), nil
}

// SealEach is Seal for the disclosures of a list, whose multiplications it does together. Only the
// ledger, seat and keys of h are used. An answer is nil if its disclosure is, or if Seal would fail.
func SealEach(queries QueryList, disclosures []*Disclosure, h *Holding) AnswerList {
	addListedVaultShares(disclosures, h.Vault)
	answers := make(AnswerList, len(queries))
	for i, aead := range h.ciphers(queries) {
		if aead != nil && disclosures[i] != nil {
			answers[i] = disclosures[i].seal(aead)
		}
	}
	return answers
}

// addListedVaultShares makes the shares that Disclose has left for later. Eight take about as long as one.
func addListedVaultShares(disclosures []*Disclosure, share *vault.Share) {
	var owed []*Disclosure
	var bases []group.Encoded
	for _, d := range disclosures {
		if d != nil && d.vaultBase != nil {
			owed, bases = append(owed, d), append(bases, *d.vaultBase)
		}
	}
	if len(owed) == 0 {
		return
	}
	for i, partial := range share.Apply(decodeAll(bases)) {
		owed[i].Parts[0], owed[i].vaultBase = Part{Given, partial}, nil
	}
}

func (d *Disclosure) seal(aead cipher.AEAD) *Answer {
	size := 256 + 33*len(d.Parts)
	for i := range d.Columns {
		size += 8 + len(d.Columns[i].Pieces)
	}
	plain := wire.Append(make([]byte, 0, size), d)
	return &Answer{aead.Seal(plain[:0], nil, plain, nil)}
}

// Unseal lets a dealer open its own answer.
func Unseal(q *Query, h *Holding, a *Answer) (*Disclosure, error) {
	aead, err := h.cipher(q)
	if err != nil {
		return nil, err
	}
	return a.open(aead, nil)
}

// open decrypts into room, which is nil, or the answer's own bytes if those are needed no more.
func (a *Answer) open(aead cipher.AEAD, room []byte) (*Disclosure, error) {
	plain, err := aead.Open(room[:0], nil, a.Sealed, nil)
	if err != nil {
		return nil, code.Unauthenticated.Errorf("the answer is not from this dealer to this query")
	}
	d := new(Disclosure)
	return d, wire.Unmarshal(plain, d)
}

// cipher spends the two multiplications that a read by key shares costs a dealer.
func (h *Holding) cipher(q *Query) (cipher.AEAD, error) {
	if h.Delivery == nil {
		return nil, code.Unavailable.Errorf("this dealer has no keys of epoch %d", q.Epoch)
	}
	aead := h.ciphers(QueryList{*q})[0]
	if aead == nil {
		return nil, code.Malformed.Errorf("the reader's key or its ephemeral key is not a key")
	}
	return aead, nil
}

// ciphers returns the cipher for each query, or nil if one of its keys is not a key.
func (h *Holding) ciphers(queries QueryList) []cipher.AEAD {
	shared := make([]group.Encoded, 0, 2*len(queries))
	places := make([]struct{ reader, ephemeral int }, len(queries))
	for i := range queries {
		q := &queries[i]
		places[i].reader, shared = len(shared), append(shared, q.Reader)
		if q.Ephemeral != q.Reader { // a confirmation has one key for both
			shared = append(shared, q.Ephemeral)
		}
		places[i].ephemeral = len(shared) - 1
	}
	keys := decodeAll(shared)
	h.Delivery.MulEach(keys, shared)
	defer clear(shared)
	ciphers := make([]cipher.AEAD, len(queries))
	for i, at := range places {
		if !keys[at.reader].IsIdentity() && !keys[at.ephemeral].IsIdentity() {
			ciphers[i] = newCipher(shared[at.reader], shared[at.ephemeral], queries[i].Digest(h.Ledger), h.Seat)
		}
	}
	return ciphers
}

// newCipher takes y·P and y·E, for the dealer's delivery key y, the reader's key P
// and its ephemeral key E. The first keeps out strangers. The second keeps out those
// who know the secret of P, as the author and grant holders do for a counterparty.
//
// Anyone may choose P or E to be the R of someone else's trade, and the product is
// then what pads that trade's key share. So both go nowhere but into this hash,
// whose label no pad has.
//
// Nonces are random, since a replayed query may get a different answer.
func newCipher(withReader, withEphemeral group.Encoded, query digest.Hash, seat int) cipher.AEAD {
	key := digest.Sum(digest.AnswerKey, withReader[:], withEphemeral[:], query[:], []byte{byte(seat)})
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err)
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return aead
}
