// Package wiretest fuzzes decoders.
package wiretest

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
)

// Fuzz checks that decoding a T never panics and accepts only canonical bytes.
// It hands each accepted value to use, if that is not nil.
func Fuzz[T any, P wire.Pointer[T]](f *testing.F, use func(*testing.T, P), seeds ...P) {
	for _, seed := range seeds {
		data := wire.Marshal(seed)
		if err := wire.Unmarshal(data, P(new(T))); err != nil {
			f.Fatalf("a seed does not decode: %v", err)
		}
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		v := P(new(T))
		if wire.Unmarshal(data, v) != nil {
			return
		}
		if again := wire.Marshal(v); !bytes.Equal(again, data) {
			t.Fatalf("two encodings of one value:\n%x\n%x", data, again)
		}
		if use != nil {
			use(t, v)
		}
	})
}
