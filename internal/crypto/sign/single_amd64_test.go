//go:build !purego

package sign

import (
	"testing"
	"unsafe"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group/lanes"
)

func TestAFaultInTheSignersTableReleasesNoWrongSignature(t *testing.T) {
	if !lanes.Wide() {
		t.Skip("the library signs on this path")
	}
	key, limb := KeyFromSeed([32]byte{1}), (*uint64)(unsafe.Pointer(signingComb()))
	*limb ^= 1
	defer func() { *limb ^= 1 }()
	withheld := 0
	for i := range byte(100) {
		h := digest.Hash{i}
		if s := key.Sign(h); s == (Signature{}) {
			withheld++
		} else if !holdsByLibrary(key.Public(), h[:], s) {
			t.Fatalf("a wrong signature of message %d came out", i)
		}
	}
	if withheld == 0 {
		t.Error("the fault struck no signature")
	}
}
