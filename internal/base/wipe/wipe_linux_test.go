package wipe

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"tidewater.example/sealed/internal/base/testkit/rerun"
)

var secret = [32]byte(bytes.Repeat([]byte("a share "), 4))

// whenEnabled runs a test in a process that has the Settings. remains reports whether the secret lies at an address.
func whenEnabled(t *testing.T, test func(remains func(uintptr) bool)) {
	if !enabled {
		if out, err := rerun.Alone(t, "GODEBUG="+Settings); err != nil || !rerun.Passed(t.Name(), out) {
			t.Fatalf("%v:\n%s", err, out)
		}
		return
	}
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	test(func(address uintptr) bool {
		var found [32]byte
		if _, err := memory.ReadAt(found[:], int64(address)); err != nil {
			t.Fatal(err)
		}
		return found == secret
	})
}

// spill leaves the secret in each of some frames of a kilobyte, and notes where. The stack may move meanwhile.
//
//go:noinline
func spill(places []uintptr) {
	var frame [1000]byte
	copy(frame[:], secret[:])
	places[0] = uintptr(unsafe.Pointer(&frame))
	if len(places) > 1 {
		spill(places[1:])
	}
	keep(&frame[0])
}

func TestAStackKeepsNothing(t *testing.T) {
	whenEnabled(t, func(remains func(uintptr) bool) {
		for frames, wiping := range map[int]func(func()){10: Stack[Shallow], 42: Stack[Medium], 115: Stack[Deep]} {
			places, spilt := make([]uintptr, frames), make(chan struct{})
			go func() { // which begins with a small stack
				wiping(func() { spill(places) })
				close(spilt)
			}()
			<-spilt
			for i, place := range places {
				if remains(place) {
					t.Fatalf("frame %d of %d keeps the secret", i, frames)
				}
			}
		}
	})
}

var escaped *[32]byte

func TestTheHeapKeepsNothing(t *testing.T) {
	whenEnabled(t, func(remains func(uintptr) bool) {
		escaped = new(secret)
		place := uintptr(unsafe.Pointer(escaped))
		if Heap(); !remains(place) {
			t.Fatal("an object that is in use was overwritten")
		}
		escaped = nil
		if Heap(); remains(place) {
			t.Error("a freed object keeps the secret")
		}
	})
}
