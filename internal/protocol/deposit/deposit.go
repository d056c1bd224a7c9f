// Package deposit is a public copy of the vault key, which only the operators of a threshold of seats can open.
//
// Each dealer of one committee shares its own vault share again, and seals one sub-share to the operator's key of
// each seat (publicly committed re-sharing, after Feldman). Anyone can check who made a [Dealing] and which share it
// is of, but only a recipient can check its sub-share. So a whole [Deposit] has a quorum of dealings, of which a
// threshold are honest, and nobody has to say which. Each operator opens its [Part], and [Deposit.Recover] joins them.
//
// The two sharings are independent. The faulty dealers of that committee and the operators of fewer than a threshold
// of its seats learn nothing together. docs/spec/deposit.md has the bytes, and journal/deposit.md the other designs.
package deposit

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// MaxBytes bounds an encoded Deposit.
const MaxBytes = ledger.MaxProvenCommittee + MaxDealings + 1<<10

// MaxDealings bounds an encoded list of Dealings.
const MaxDealings = quorum.MaxSeats * (MaxDealing + 8)

// Epochs returns the epochs whose committees deposit, up to c's and newest first. They are those in which an audit key
// came into force, because a deposit is safe only behind one.
func Epochs(c *committee.Committee) (epochs []uint64) {
	for _, era := range slices.Backward(c.AuditEras) {
		epochs = append(epochs, era.FirstEpoch)
	}
	return slices.Compact(epochs)
}

// MadeBy reports whether a committee deposits.
func MadeBy(c *committee.Committee) bool { return slices.Contains(Epochs(c), c.Epoch) }

// A Deposit is a committee with those of its dealings that have been checked. It is not safe for concurrent use.
type Deposit struct {
	Committee *ledger.ProvenCommittee

	scope
	shares   vault.Commitments // the committee's
	dealers  quorum.Seats
	dealings [quorum.MaxSeats]*Dealing
}

// New returns the empty deposit of a committee.
func New(ledgerID digest.Hash, c *ledger.ProvenCommittee) (*Deposit, error) {
	shares, err := vault.Decode(c.Vault)
	if err != nil {
		return nil, code.BadCommittee.Errorf("the committee of epoch %d has no vault key", c.Epoch)
	}
	return &Deposit{Committee: c, scope: scope{ledgerID, c.Hash()}, shares: shares}, nil
}

// Clone returns a copy that can be added to while d is being read.
func (d *Deposit) Clone() *Deposit { return new(*d) }

// Dealers returns the seats whose dealings d has.
func (d *Deposit) Dealers() quorum.Seats { return d.dealers }

// Whole reports whether d is sure to open for the operators of any threshold of seats, whatever faulty dealers have dealt.
func (d *Deposit) Whole() bool { return d.dealers.Len() >= d.Committee.Size().Quorum() }

// Add checks an encoded dealing, and keeps it unless d has one of that dealer.
func (d *Deposit) Add(encoded []byte) error {
	dealing, n := new(Dealing), d.Committee.Size()
	if err := wire.Unmarshal(encoded, dealing); err != nil {
		return code.Malformed.Errorf("a dealing: %v", err)
	}
	if d.dealers.Has(dealing.Dealer) {
		return nil
	}
	if dealing.Dealer >= int(n) || len(dealing.Commitments) != n.Threshold() || len(dealing.Sealed) != int(n) {
		return code.Malformed.Errorf("a dealing is not for a committee of %d", n)
	}
	commitments, err := vault.Decode(dealing.Commitments)
	if err != nil {
		return code.Malformed.Errorf("the dealing of seat %d: %v", dealing.Dealer, err)
	}
	public := d.shares.At(dealing.Dealer)
	_, proven := vault.VerifyKnowledge(d.context(dealing), dealing.Commitments[0], dealing.Proof)
	if !proven || !commitments[0].Equal(&public) {
		return code.BadShare.Errorf("the dealing of seat %d is not proven by that seat's share", dealing.Dealer)
	}
	d.dealers.Add(dealing.Dealer)
	d.dealings[dealing.Dealer] = dealing
	return nil
}

// AddEach adds the good ones of some dealings, and returns what is wrong with the others.
func (d *Deposit) AddEach(dealings Dealings) error {
	var faults []error
	for _, encoded := range dealings {
		faults = append(faults, d.Add(encoded))
	}
	return errors.Join(faults...)
}

// Except returns the dealings of all but some seats.
func (d *Deposit) Except(seats quorum.Seats) (dealings Dealings) {
	for dealer := range (d.dealers &^ seats).Each() {
		dealings = append(dealings, wire.Marshal(d.dealings[dealer]))
	}
	return dealings
}

// Covered returns the seats whose operator's key some node of the pools still bears. The others' operators may
// have left or lost their keys, so they cannot be counted on.
func (d *Deposit) Covered(pools [][]committee.Node) (seats quorum.Seats) {
	listed := make(map[sign.PublicKey]bool)
	for _, pool := range pools {
		for i := range pool {
			listed[pool[i].OperatorKey] = true
		}
	}
	for seat := range d.Committee.Seats {
		if listed[d.Committee.Seats[seat].OperatorKey] {
			seats.Add(seat)
		}
	}
	return seats
}

// Dealings are encoded one by one, so that damage to one spoils no other.
type Dealings [][]byte

func (l *Dealings) Code(c *wire.Codec) {
	c.Version(1)
	wire.Each(c, (*[][]byte)(l), quorum.MaxSeats, func(dealing *[]byte) { c.Bytes(dealing, MaxDealing) })
}

// A fileHead is all of a file but the list of dealings.
type fileHead struct {
	ledger    digest.Hash
	committee []byte
}

func (f *fileHead) Code(c *wire.Codec) {
	codeHeading(c, "sealed deposit\n")
	f.ledger.Code(c)
	c.Bytes(&f.committee, ledger.MaxProvenCommittee)
}

// codeHeading codes the line that tells a person what a file is, and the version.
func codeHeading(c *wire.Codec, heading string) {
	line := []byte(heading)
	c.Fixed(line)
	if string(line) != heading {
		c.Fail("it does not begin with %q", heading)
	}
	c.Version(1)
}

// Encode returns the content of a deposit's file.
func (d *Deposit) Encode() []byte {
	return wire.Append(wire.Marshal(&fileHead{d.ledger, d.Committee.Encode()}), new(d.Except(0)))
}

// Parse checks a file of a ledger. It leaves out the dealings that are damaged, since the rest may well be enough.
func Parse(g *genesis.Genesis, data []byte) (*Deposit, error) {
	var f fileHead
	var rest []byte
	err := wire.Unmarshal(data, wire.Func(func(c *wire.Codec) {
		f.Code(c)
		if c.More() {
			rest = make([]byte, len(data)-len(wire.Marshal(&f)))
			c.Fixed(rest)
		}
	}))
	if err != nil {
		return nil, code.Malformed.Errorf("it is not a deposit: %v", err)
	}
	v := ledger.NewVerifier(g)
	if f.ledger != v.Ledger() {
		return nil, code.Malformed.Errorf("it is a deposit of another ledger")
	}
	c, err := v.Resume(f.committee)
	if err != nil {
		return nil, err
	}
	d, err := New(f.ledger, c)
	if err != nil {
		return nil, err
	}
	d.scan(rest)
	return d, nil
}

// scan adds the valid dealings that lie anywhere in some bytes. All have one size and prove themselves,
// so it needs none of the lengths between them, and a byte that is lost or added spoils only one.
func (d *Deposit) scan(data []byte) {
	n := d.Committee.Size()
	size := len(wire.Marshal(&Dealing{Commitments: make([]group.Encoded, n.Threshold()), Sealed: make([]group.Scalar, n)}))
	for len(data) >= size {
		step, before := 1, d.dealers
		if d.Add(data[:size]) == nil && d.dealers != before {
			step = size
		}
		data = data[step:]
	}
}
