package daemon

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestGarbageIsCappedInBytes(t *testing.T) {
	for h, largest := range map[headroom]uint64{nodeHeadroom: 192 << 20, gatewayHeadroom(4 << 30): 1 << 30} {
		for live := uint64(1 << 20); live <= largest; live += 1 << 20 {
			garbage := live * uint64(h.percent(defaultGOGC, live)) / 100
			if garbage > h.bytes || garbage < min(4*live, h.bytes*9/10) {
				t.Fatalf("with %d MiB live, %d MiB of garbage may pile up", live>>20, garbage>>20)
			}
		}
	}
}

func TestAGatewayKeepsGarbageOnlyInMemoryThatItHas(t *testing.T) {
	for _, c := range []struct{ usableMiB, liveMiB, garbageMiB uint64 }{
		{0, 800, 256},
		{2 << 10, 800, 256},
		{2 << 10, 1600, 400},
		{8 << 10, 800, 512},
		{32 << 10, 200, 256},
		{32 << 10, 800, 600},
		{32 << 10, 1000, 400},
		{32 << 10, 1200, 300},
		{32 << 10, 4096, 1024},
		{1 << 20, 800, 600},
	} {
		percent := gatewayHeadroom(c.usableMiB<<20).percent(defaultGOGC, c.liveMiB<<20)
		if got := c.liveMiB * uint64(percent) / 100; got != c.garbageMiB {
			t.Errorf("%+v: %d MiB of garbage may pile up", c, got)
		}
	}
}

func TestAnOfficeKeepsMoreGarbageOnlyWhileItIsBusy(t *testing.T) {
	for _, c := range []struct{ usableMiB, liveMiB, perSecondMiB, garbageMiB uint64 }{
		{16 << 10, 100, 5, 100},
		{16 << 10, 100, 300, 300},
		{16 << 10, 100, 1700, 400},
		{16 << 10, 512, 1700, 1024},
		{64 << 10, 512, 1700, 1024},
		{16 << 10, 2000, 1700, 2000},
		{4 << 10, 128, 1700, 256},
		{0, 128, 1700, 128},
	} {
		percent := officeHeadroom(c.usableMiB<<20).after(c.perSecondMiB<<19, time.Second/2).percent(defaultGOGC, c.liveMiB<<20)
		if got := c.liveMiB * uint64(percent) / 100; got != c.garbageMiB {
			t.Errorf("%+v: %d MiB of garbage may pile up", c, got)
		}
	}
	if idle := nodeHeadroom.after(0, time.Minute); idle != nodeHeadroom {
		t.Errorf("an idle node's headroom is %+v", idle)
	}
}

func TestTheSoftLimitBoundsUsableMemory(t *testing.T) {
	const limit = 256 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	if got := usableMemory(); got != limit {
		t.Errorf("%d bytes are usable under a limit of %d", got, limit)
	}
}
