package group

import (
	"testing"

	"github.com/gtank/ristretto255"
)

// Results pass between the lanes and the library with no encoding to tidy their limbs, and often overwrite an operand.
func TestChainsOfOperationsMatchTheReference(t *testing.T) {
	t.Parallel()
	src, scalars, places := source([]byte("chains")), edgeScalars(), []int{0, 1, 2}
	for range 40 * *effort {
		ours, theirs := pairedPoints(src, len(places))
		for range 25 {
			to, a, b, s := pick(src, places), pick(src, places), pick(src, places), pick(src, scalars)
			operation := pick(src, []string{"Mul", "Mul", "BaseMul", "Add", "Sub", "Neg", "Bases"})
			switch operation {
			case "Mul":
				ours[to].Mul(&s, &ours[a])
				theirs[to] = ristretto255.NewIdentityElement().ScalarMult(referenceScalar(s), theirs[a])
			case "BaseMul":
				ours[to].BaseMul(&s)
				theirs[to] = ristretto255.NewIdentityElement().ScalarBaseMult(referenceScalar(s))
			case "Add":
				ours[to].Add(&ours[a], &ours[b])
				theirs[to] = ristretto255.NewIdentityElement().Add(theirs[a], theirs[b])
			case "Sub":
				ours[to].Sub(&ours[a], &ours[b])
				theirs[to] = ristretto255.NewIdentityElement().Subtract(theirs[a], theirs[b])
			case "Neg":
				ours[to].Neg(&ours[a])
				theirs[to] = ristretto255.NewIdentityElement().Negate(theirs[a])
			case "Bases":
				var product [1]Encoded
				NewBases(ours[a:][:1]).MulEach(&s, product[:])
				ours[to] = must(product[0].Decode())
				theirs[to] = ristretto255.NewIdentityElement().ScalarMult(referenceScalar(s), theirs[a])
			}
			if ours[to].Encode() != Encoded(theirs[to].Bytes()) {
				t.Fatalf("%s is wrong, with the scalar %x", operation, s.Bytes())
			}
			if ours[to].Equal(&ours[b]) != (theirs[to].Equal(theirs[b]) == 1) {
				t.Fatalf("Equal is wrong after %s, with the scalar %x", operation, s.Bytes())
			}
		}
	}
}
