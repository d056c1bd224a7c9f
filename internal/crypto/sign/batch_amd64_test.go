//go:build !purego

package sign

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group/lanes"
)

// leastInLanes returns the size of the smallest batch that the lanes take, or 0 if there are none.
func leastInLanes() int {
	if !lanes.Supported() {
		return 0
	}
	return leastClaims
}

// agree fails unless the lanes give the verdict of the library's single checks.
func agree(t *testing.T, claims []claim) (verdict bool) {
	t.Helper()
	if !lanes.Supported() {
		t.Skip("no vector unit")
	}
	want := !slices.ContainsFunc(claims, func(c claim) bool { return !c.key.Verify(digest.Hash(c.message), c.signature) })
	for use := range usesBeforeTable + 2 { // without the keys' tables, building them, and with them
		if got := holdInLanes(claims); got != want {
			t.Fatalf("at use %d the lanes say %v of %v", use, got, claims)
		}
	}
	return want
}

func FuzzLanesAgreeWithLibrary(f *testing.F) {
	for i := range 300 {
		f.Add(uint64(i), uint8(i), uint8(i/3), uint8(i), uint8(i%3*i))
	}
	f.Fuzz(func(t *testing.T, seed uint64, count, victim, at, flip uint8) {
		claims := honestClaims(seed, leastClaims+int(count%70))
		c := &claims[int(victim)%len(claims)]
		switch at %= 128; {
		case at < 32:
			c.key[at] ^= flip
		case at < 64:
			c.message[at-32] ^= flip
		default:
			c.signature[at-64] ^= flip
		}
		if agree(t, claims) != (flip == 0) {
			t.Fatal("wrong verdict")
		}
	})
}

// smallOrder returns every encoding of the eight points of small order, canonical or not.
func smallOrder() (all [][32]byte) {
	for _, y := range []string{
		"0100000000000000000000000000000000000000000000000000000000000000",
		"0000000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		b, _ := hex.DecodeString(y)
		all = append(all, [32]byte(b))
		b[31] |= 0x80
		all = append(all, [32]byte(b))
	}
	return all
}

// Nodes with and without the lanes must never differ over a signature that a liar crafts.
func TestLanesFollowZIP215(t *testing.T) {
	scalar := func(parts ...[]byte) *edwards25519.Scalar {
		h := sha512.Sum512(slices.Concat(parts...))
		s, _ := new(edwards25519.Scalar).SetUniformBytes(h[:])
		return s
	}
	skewed := func(s *edwards25519.Scalar, by [32]byte) []byte {
		p, _ := new(edwards25519.Point).SetBytes(by[:])
		return p.Add(p, new(edwards25519.Point).ScalarBaseMult(s)).Bytes()
	}
	claims := honestClaims(0, leastClaims)
	c := &claims[1]
	for _, a := range smallOrder() {
		for _, r := range smallOrder() {
			c.key, c.signature = a, Signature(append(r[:], make([]byte, 32)...))
			if !agree(t, claims) {
				t.Fatalf("A = %x and R = %x are refused", a, r)
			}

			secret, nonce := scalar(a[:]), scalar(r[:], a[:])
			key, commitment := skewed(secret, a), skewed(nonce, r)
			s := nonce.MultiplyAdd(scalar(commitment, key, c.message), secret, nonce)
			c.key, c.signature = PublicKey(key), Signature(append(commitment, s.Bytes()...))
			if !agree(t, claims) {
				t.Fatalf("a signature skewed by %x and %x is refused", a, r)
			}
		}
	}

	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	c.key, c.signature = PublicKey{1}, Signature(append([]byte{0: 1, 31: 0}, order...))
	if agree(t, claims) {
		t.Fatal("an s that is not reduced is taken")
	}
}

func TestLanesSeeErrorsThatCancel(t *testing.T) {
	claims := honestClaims(0, leastClaims)
	a, b := claims[0].signature, claims[1].signature
	copy(claims[0].signature[32:], b[32:])
	copy(claims[1].signature[32:], a[32:])
	if agree(t, claims) {
		t.Fatal("swapped responses are taken")
	}
}

// Two errors are made to cancel under the weights that the lanes are about to draw. They
// do so only if all 128 bits of each weight are used, and only that once.
func TestWeightsHave128RandomBits(t *testing.T) {
	if !lanes.Supported() {
		t.Skip("no vector unit")
	}
	claims := honestClaims(0, leastClaims)
	cryptotest.SetGlobalRandom(t, 1)
	random := make([]byte, 16*len(claims))
	rand.Read(random)
	weight := func(i int) *edwards25519.Scalar {
		z, _ := new(edwards25519.Scalar).SetCanonicalBytes(slices.Concat(random[16*i:][:16], make([]byte, 16)))
		return z
	}
	for i, mistake := range []*edwards25519.Scalar{weight(1), new(edwards25519.Scalar).Negate(weight(0))} {
		s, _ := new(edwards25519.Scalar).SetCanonicalBytes(claims[i].signature[32:])
		copy(claims[i].signature[32:], s.Add(s, mistake).Bytes())
	}
	cryptotest.SetGlobalRandom(t, 1)
	if !holdInLanes(claims) {
		t.Fatal("a weight is not the 16 random bytes that were drawn for it")
	}
	if holdInLanes(claims) {
		t.Fatal("the weights repeat")
	}
}

func BenchmarkBatch(b *testing.B) {
	for _, n := range []int{leastClaims, 43, 64, 1024} {
		claims := honestClaims(0, n)
		for i := range claims {
			claims[i].stranger = n > 64
		}
		b.Run(fmt.Sprint(n, "/library"), func(b *testing.B) {
			for b.Loop() {
				verifyByLibrary(claims)
			}
		})
		b.Run(fmt.Sprint(n, "/lanes"), func(b *testing.B) {
			for b.Loop() {
				holdInLanes(claims)
			}
		})
	}
}

// The signatures of one key share a term of the sum.
func TestLanesAgreeWhenKeysRepeat(t *testing.T) {
	var claims []claim
	keys := []*PrivateKey{KeyFromSeed([32]byte{1}), KeyFromSeed([32]byte{2}), KeyFromSeed([32]byte{3})}
	for i := range 3 * max(leastInLanes(), 12) {
		key, message := keys[i%3], [32]byte{byte(i)}
		claims = append(claims, claim{key: key.Public(), message: message[:], signature: key.Sign(message)})
	}
	if !agree(t, claims) {
		t.Error("true signatures were refused")
	}
	claims[0].signature, claims[3].signature = claims[3].signature, claims[0].signature
	if agree(t, claims) {
		t.Error("two signatures of one key were taken in each other's place")
	}
}
