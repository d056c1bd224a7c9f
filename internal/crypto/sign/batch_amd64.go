//go:build !purego

package sign

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/crypto/group/lanes"
)

// leastClaims is the smallest batch that the lanes check faster than the library.
var leastClaims = map[bool]int{true: 3, false: 32}[lanes.Wide()]

var generator = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// terms are those of one batch's equation: every R, each distinct A, and the generator.
type terms struct {
	encoded [][32]byte
	points  []lanes.Point
	scalars []edwards25519.Scalar
	random  []byte
	keys    map[PublicKey]int // the place of each A
	tables  []*lanes.Known    // of each A and the generator, if all have one
}

var termLists = sync.Pool{New: func() any { return new(terms) }}

func fitsLanes(claims int) bool { return claims >= leastClaims && lanes.Supported() }

// holdInLanes returns true if the vector unit shows that all claims hold. It
// checks that Σ z·(R + k·A - s·B) has small order, for random weights z of 128 bits.
func holdInLanes(claims []claim) bool {
	n := len(claims)
	if !fitsLanes(n) {
		return false
	}
	t := termLists.Get().(*terms)
	defer termLists.Put(t)
	if len(t.random) < 16*n {
		*t = terms{make([][32]byte, 2*n+1), make([]lanes.Point, 2*n+1), make([]edwards25519.Scalar, 2*n+1), make([]byte, 16*n), make(map[PublicKey]int), nil}
	}
	rand.Read(t.random[:16*n])

	clear(t.keys)
	count := n // of terms
	var total edwards25519.Scalar
	hashed := make([]byte, 0, 256)
	for i := range claims {
		c := &claims[i]
		var s, k edwards25519.Scalar
		if _, err := s.SetCanonicalBytes(c.signature[32:]); err != nil {
			return false
		}
		hashed = append(append(append(hashed[:0], c.signature[:32]...), c.key[:]...), c.message...)
		challenge := sha512.Sum512(hashed)
		k.SetUniformBytes(challenge[:])

		var weight [32]byte
		copy(weight[:16], t.random[16*i:])
		z, _ := t.scalars[i].SetCanonicalBytes(weight[:])
		t.encoded[i] = [32]byte(c.signature[:])
		total.MultiplyAdd(z, &s, &total)

		// The signatures of one key share a term, as in the seals of many blocks.
		at, seen := t.keys[c.key]
		if !seen {
			at, t.keys[c.key], t.encoded[count], t.scalars[count] = count, count, c.key, edwards25519.Scalar{}
			count++
		}
		t.scalars[at].MultiplyAdd(z, &k, &t.scalars[at])
	}
	t.encoded[count] = generator
	t.scalars[count].Negate(&total)

	return t.cancel(n, count+1, !slices.ContainsFunc(claims, func(c claim) bool { return c.stranger }))
}

// cancel reports whether count terms, of which the first n are the Rs, add up to a point of small order.
func (t *terms) cancel(n, count int, recurring bool) bool {
	if recurring {
		t.tables, recurring = knownKeys.tables(t.tables[:0], t.encoded[n:count])
	}
	if recurring {
		if !lanes.DecodeEdwards(t.encoded[:n], t.points) {
			return false
		}
		sum := lanes.SumKnown(t.scalars[:n], t.points[:n], t.scalars[n:count], t.tables)
		return sum.HasSmallOrder()
	}
	if !lanes.DecodeEdwards(t.encoded[:count], t.points) {
		return false
	}
	sum := lanes.MultiMul(count,
		func(i int) lanes.Scalar { return lanes.Scalar(t.scalars[i].Bytes()) },
		func(i int) *lanes.Point { return &t.points[i] })
	return sum.HasSmallOrder()
}
