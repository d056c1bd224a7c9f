package daemon

import "testing"

func TestGarbageIsCappedInBytes(t *testing.T) {
	for h, largest := range map[headroom]uint64{nodeHeadroom: 192 << 20, gatewayHeadroom: 1 << 30} {
		for live := uint64(1 << 20); live <= largest; live += 1 << 20 {
			garbage := live * uint64(h.percent(defaultGOGC, live)) / 100
			if garbage > h.bytes || garbage < min(4*live, h.bytes*9/10) {
				t.Fatalf("with %d MiB live, %d MiB of garbage may pile up", live>>20, garbage>>20)
			}
		}
	}
}
