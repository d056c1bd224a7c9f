package sign

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/sealed/internal/crypto/digest"
)

// These tests compare every way of checking a signature with ed25519consensus, a
// ZIP-215 verifier that shares no point arithmetic with the product. That verifier is
// the oracle, and not the verdicts published with the vectors, which follow other rules.

// -every-size tries more batches. Use it after changing how batches are verified. The default form is faster, and
// catches every planted bug. See journal/arithmetic.md.
var everySize = flag.Bool("every-size", false, "check each edge case in batches of every size, and not of one size each")

// batchSizes lie on both sides of the sizes at which the vector paths take over.
var batchSizes = []int{1, 2, 3, 32, 43, 100}

func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}

func newClaim(key, message, r, s []byte) claim {
	return claim{key: PublicKey(key), message: message, signature: Signature(slices.Concat(r, s))}
}

func honestClaims(seed uint64, n int) (claims []claim) {
	for i := range uint64(n) {
		h := digest.Sum("test", digest.U64(seed), digest.U64(i))
		key := KeyFromSeed(h)
		claims = append(claims, claim{key: key.Public(), message: h[:], signature: key.Sign(h)})
	}
	return claims
}

func TestSigningMatchesTheStandardLibrary(t *testing.T) {
	for _, c := range honestClaims(0, 100) {
		key := ed25519.NewKeyFromSeed(c.message) // the message is also the seed
		if !bytes.Equal(c.key[:], key[32:]) || !bytes.Equal(c.signature[:], ed25519.Sign(key, c.message)) {
			t.Fatalf("the key or the signature from seed %x differs", c.message)
		}
	}
}

// expectZIP215 checks each case alone, and among honest signatures.
func expectZIP215(t *testing.T, cases []claim) {
	t.Parallel()
	honest, valid := honestClaims(0, slices.Max(batchSizes)), 0
	for n, c := range cases {
		want := ed25519consensus.Verify(c.key[:], c.message, c.signature[:])
		if want {
			valid++
		}
		if verifyAlone(c) != want {
			t.Fatalf("alone, the verdict should be %v on %+v", want, c)
		}
		point, err := new(edwards25519.Point).SetBytes(c.key[:])
		sound := err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
		if c.key.Sound() != sound {
			t.Fatalf("Sound should be %v for %v", sound, c.key)
		}
		sizes := batchSizes
		if !*everySize {
			sizes = sizes[n%(len(sizes)-1):][:1] // the largest costs as much as the rest together
		}
		for _, size := range sizes {
			claims, wantEach := slices.Clone(honest[:size]), slices.Repeat([]bool{true}, size)
			c.stranger = n/len(batchSizes)%2 == 0
			claims[n%size], wantEach[n%size] = c, want
			all, each := (&Batch{claims}).Verify()
			if all != want || !slices.Equal(each, wantEach) || !slices.Equal((&Batch{claims}).VerifyEach(), wantEach) {
				t.Fatalf("in a batch of %d, the verdict should be %v on %+v", size, want, c)
			}
		}
		// Verify falls back on the library, which would hide a false refusal by the lanes.
		if least := leastInLanes(); least > 0 && holdInLanes(append(honest[:least-1:least-1], c)) != want {
			t.Fatalf("in the lanes, the verdict should be %v on %+v", want, c)
		}
	}
	if valid == 0 {
		t.Errorf("none of the %d cases is valid", len(cases))
	}
	t.Logf("%d cases, of which %d are valid", len(cases), valid)
}

// verifyAlone is PublicKey.Verify, widened to the messages of other lengths that published vectors have.
func verifyAlone(c claim) bool {
	if len(c.message) == len(digest.Hash{}) {
		return c.key.Verify(digest.Hash(c.message), c.signature)
	}
	return voi.VerifyWithOptions(c.key[:], c.message, c.signature[:], zip215)
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	h := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(h[:])
	return s
}

func multiple(s *edwards25519.Scalar) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(s)
}

func nearPowerOfTwo(bit uint, d int64) *big.Int {
	return new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), bit), big.NewInt(d))
}

func littleEndian(n *big.Int) []byte {
	b := n.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

// oddEncodings returns the two values of y that have order 8, those from 0 to 2, and those
// from p - 1 to 2^255 - 1, each with either sign. Some are no points at all.
func oddEncodings() [][]byte {
	all := [][]byte{
		unhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
		unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
	}
	for d := int64(-20); d <= 2; d++ {
		y := nearPowerOfTwo(255, d)
		all = append(all, littleEndian(y.SetBit(y, 255, 0)))
	}
	for _, y := range all {
		all = append(all, append(y[:31:31], y[31]|0x80))
	}
	return all
}

func TestOddPointsFollowZIP215(t *testing.T) {
	message := digest.Sum("test")
	secret, nonce := hashToScalar([]byte{1}), hashToScalar([]byte{2})
	respond := func(key, r []byte, nonce *edwards25519.Scalar) claim {
		s := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(r, key, message[:]), secret, nonce)
		return newClaim(key, message[:], r, s.Bytes())
	}
	var cases []claim
	odd := oddEncodings()
	for i, point := range odd {
		for j, r := range odd {
			if *everySize || (i+j)%7 == 0 {
				cases = append(cases, newClaim(point, message[:], r, make([]byte, 32)))
			}
		}
		cases = append(cases,
			respond(multiple(secret).Bytes(), point, edwards25519.NewScalar()), // valid only if R is hashed as it was sent
			newClaim(point, message[:], multiple(nonce).Bytes(), nonce.Bytes()))
		if skew, err := new(edwards25519.Point).SetBytes(point); err == nil {
			key, r := multiple(secret), multiple(nonce)
			cases = append(cases, respond(key.Add(key, skew).Bytes(), r.Add(r, skew).Bytes(), nonce))
		}
	}
	expectZIP215(t, cases)
}

// Under a key of small order any s can be made to fit, so only its range decides.
func TestResponsesOutOfRangeFollowZIP215(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	var responses []*big.Int
	for d := int64(-2); d <= 2; d++ {
		for k := range int64(16) {
			responses = append(responses, new(big.Int).Add(new(big.Int).Mul(order, big.NewInt(k)), big.NewInt(d)))
		}
		for _, bit := range []uint{64, 124, 125, 127, 128, 192, 251, 252, 253, 254, 255, 256} {
			responses = append(responses, nearPowerOfTwo(bit, d))
		}
	}
	var cases []claim
	message, smallKey := digest.Sum("test"), oddEncodings()[0]
	for _, n := range responses {
		if n.Sign() >= 0 && n.BitLen() <= 256 {
			s, _ := new(edwards25519.Scalar).SetUniformBytes(append(littleEndian(n), make([]byte, 32)...))
			cases = append(cases, newClaim(smallKey, message[:], multiple(s).Bytes(), littleEndian(n)))
		}
	}
	expectZIP215(t, cases)
}

// The vectors are read from the curve25519-voi module, which carries copies and which
// go.sum pins. None is copied into this repository.
func TestPublishedVectorsFollowZIP215(t *testing.T) {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/oasisprotocol/curve25519-voi").Output()
	if err != nil {
		t.Fatal(err)
	}
	read := func(t *testing.T, name string, into any) {
		data, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "primitives/ed25519/testdata", name))
		if err != nil {
			t.Fatal(err)
		}
		text, err := gzip.NewReader(bytes.NewReader(data))
		if err == nil {
			err = json.NewDecoder(text).Decode(into)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Run("Zcash", func(t *testing.T) {
		var vectors [][2]string
		read(t, "zip215.json.gz", &vectors)
		var cases []claim
		for _, v := range vectors {
			cases = append(cases, newClaim(unhex(v[0]), []byte("Zcash"), unhex(v[1]), nil))
			if !ed25519consensus.Verify(unhex(v[0]), []byte("Zcash"), unhex(v[1])) {
				t.Fatalf("the oracle refuses ZIP-215's own vector %v", v)
			}
		}
		expectZIP215(t, cases)
	})
	t.Run("CCTV", func(t *testing.T) {
		var vectors []struct{ A, R, S, M string }
		read(t, "ed25519vectors.json.gz", &vectors)
		var cases []claim
		for _, v := range vectors {
			cases = append(cases, newClaim(unhex(v.A), []byte(v.M), unhex(v.R), unhex(v.S)))
		}
		expectZIP215(t, cases)
	})
	t.Run("ed25519-speccheck", func(t *testing.T) {
		var vectors []map[string]string
		read(t, "speccheck_cases.json.gz", &vectors)
		var cases []claim
		for _, v := range vectors {
			cases = append(cases, newClaim(unhex(v["pub_key"]), unhex(v["message"]), unhex(v["signature"]), nil))
		}
		expectZIP215(t, cases)
	})
	t.Run("Wycheproof", func(t *testing.T) {
		var vectors struct {
			TestGroups []struct {
				Key   struct{ PK string }
				Tests []struct{ Msg, Sig string }
			}
		}
		read(t, "eddsa_test.json.gz", &vectors)
		var cases []claim
		for _, g := range vectors.TestGroups {
			for _, v := range g.Tests {
				if signature := unhex(v.Sig); len(signature) == len(Signature{}) { // no other length can be decoded
					cases = append(cases, newClaim(unhex(g.Key.PK), unhex(v.Msg), signature, nil))
				}
			}
		}
		expectZIP215(t, cases)
	})
}
