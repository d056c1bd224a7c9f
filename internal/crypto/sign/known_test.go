//go:build amd64 && !purego

package sign

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/sealed/internal/crypto/group/lanes"
)

// signedByFew returns claims that so many keys have signed in turn.
func signedByFew(keys, count int) (claims []claim) {
	for i := range count {
		key, message := KeyFromSeed([32]byte{byte(i % keys), byte(keys), 7}), [32]byte{byte(i), byte(i >> 8)}
		claims = append(claims, claim{key: key.Public(), message: message[:], signature: key.Sign(message)})
	}
	return claims
}

func hasTable(key PublicKey) bool {
	knownKeys.mu.Lock()
	defer knownKeys.mu.Unlock()
	e, _ := knownKeys.byKey.Get(key)
	return e != nil && e.table != nil
}

// The sizes lie on either side of a vector's width, and of the size at which the Rs go into buckets.
func TestTablesGiveTheLibrarysVerdict(t *testing.T) {
	for _, size := range [][2]int{{7, 32}, {8, 33}, {43, 43}, {64, 64}, {64, 96}, {64, 97}, {43, 430}} {
		claims := signedByFew(size[0], size[1])
		if !agree(t, claims) {
			t.Errorf("%v: true signatures were refused", size)
		}
		if !hasTable(claims[0].key) {
			t.Errorf("%v: a key that recurs got no table", size)
		}
		for _, i := range []int{0, rand.IntN(len(claims)), len(claims) - 1} {
			claims[i].signature[40] ^= 1
			if agree(t, claims) {
				t.Errorf("%v: false signature %d was taken", size, i)
			}
			claims[i].signature[40] ^= 1
		}
	}
}

func TestStrangersGetNoTables(t *testing.T) {
	claims := signedByFew(40, 40)
	for i := range claims {
		claims[i].stranger = true
	}
	if !agree(t, claims) || hasTable(claims[0].key) {
		t.Error("strangers were refused, or took the room of keys that recur")
	}
}

func TestTablesOfOldCommitteesAreDropped(t *testing.T) {
	if !lanes.Supported() {
		t.Skip("no vector unit")
	}
	cache := newKeyCache()
	for epoch := range 10 {
		var keys [][32]byte
		for seat := range 64 {
			keys = append(keys, KeyFromSeed([32]byte{byte(seat), byte(epoch)}).Public())
		}
		for use := range usesBeforeTable + 2 {
			if _, ok := cache.tables(nil, keys); ok != (use >= usesBeforeTable) {
				t.Fatalf("at use %d of committee %d, tables = %v", use, epoch, ok)
			}
		}
	}
	if _, held := cache.byKey.Get(KeyFromSeed([32]byte{}).Public()); held {
		t.Error("a key of the first committee is still held")
	}
}
