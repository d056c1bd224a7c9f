package sharetest

import (
	"encoding/binary"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
)

// Forgeries are ways to change an honest keyed dealing so that it takes an ID without the key behind that ID, or turns
// the vault on another's R. Each leaves every hash right, and names the step of a share's check that it fails.
var Forgeries = []struct {
	Name, Failure string
	Forge         func(*World, *share.Dealing)
}{
	{"another's ID, with its K", "schnorr", func(w *World, d *share.Dealing) {
		w.claim(d, Public(w.Scalar()), group.Scalar{})
	}},
	{"another's ID, with the forger's K", "order", func(w *World, d *share.Dealing) {
		k := w.Scalar()
		w.claim(d, Public(k), k)
		d.Commitment.Serial = serial(d.Commitment.Birth, Public(w.Scalar()))
		w.answer(d, k)
	}},
	{"another's ID, with a T that would cancel its K", "schnorr", func(w *World, d *share.Dealing) {
		w.claim(d, Public(w.Scalar()), group.Scalar{})
		e := share.OrderChallenge(w.Scope, &d.Commitment, &d.T, &d.K)
		d.T = minus(d.T, Times(e, d.K))
	}},
	{"another's ID, with an R that would cancel its K", "schnorr", func(w *World, d *share.Dealing) {
		w.claim(d, Public(w.Scalar()), group.Scalar{})
		d.Commitment.R = minus(d.Commitment.R, d.K)
	}},
	{"another's R, with a K that would cancel it", "schnorr", func(w *World, d *share.Dealing) {
		k := w.Scalar()
		d.Commitment.R = Public(w.Scalar())
		w.claim(d, minus(Public(k), d.Commitment.R), k)
	}},
	{"another's R, as K too", "schnorr", func(w *World, d *share.Dealing) {
		d.Commitment.R = Public(w.Scalar())
		w.claim(d, d.Commitment.R, group.Scalar{})
	}},
	{"the identity for K", "order", func(w *World, d *share.Dealing) { w.claim(d, group.Encoded{}, group.Scalar{}) }},
	{"no point for K", "order", func(w *World, d *share.Dealing) { w.claim(d, group.Encoded{1}, group.Scalar{}) }},
}

// Rekey gives a dealing the ID that belongs to the order key k, with a true proof of it. Dealers accept that.
func (w *World) Rekey(d *share.Dealing, k group.Scalar) { w.claim(d, Public(k), k) }

// claim gives a dealing the ID of a point, and answers the challenge with k.
func (w *World) claim(d *share.Dealing, point group.Encoded, k group.Scalar) {
	d.K, d.Commitment.Serial = point, serial(d.Commitment.Birth, point)
	w.answer(d, k)
}

func (w *World) answer(d *share.Dealing, k group.Scalar) {
	blind := w.Scalar()
	d.T = Public(blind)
	e := share.OrderChallenge(w.Scope, &d.Commitment, &d.T, &d.K)
	d.G[0].MulAdd(&e, &k, &blind)
	d.G.AtSeats(d.Blinds)
}

func serial(birth uint32, point group.Encoded) share.Serial {
	h := digest.Sum(digest.OrderSerial, binary.BigEndian.AppendUint32(nil, birth), point[:])
	return share.Serial(h[:])
}

func minus(a, b group.Encoded) group.Encoded {
	p, _ := a.Decode()
	q, _ := b.Decode()
	return p.Sub(&p, &q).Encode()
}
