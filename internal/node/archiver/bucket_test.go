package archiver

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

// This one is in real time, so it counts no puts: a crowded machine can make siblings miss their turns.
func TestThreeNodesShareARealBucketWithABadSibling(t *testing.T) {
	t.Parallel()
	r, b := newRig(t), s3test.Start(t).Open("one")
	r.peersAway.Store(true)
	memory := newBucket()
	start := func(m *member) *member {
		m.Wait = 100 * time.Millisecond
		return m.run()
	}
	await := func(m *member) {
		for deadline := time.Now().Add(3 * time.Minute); m.Store.Base().Volumes < droppable && time.Now().Before(deadline); {
			time.Sleep(20 * time.Millisecond)
		}
		m.wantWhole()
	}
	mem := disktest.NewMem()
	r.fill(mem, 0)
	bad := start(r.open(mem, 0, memory))
	await(bad)
	bad.stop()
	spoil := func() {
		for n := range uint64(droppable) {
			for _, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
				name := bad.catalogue.At(n).Name(r.Genesis.ID(), kind)
				junk := forge(t, memory.copies[name][0], flipLast)
				_, err := archive.PutBytes(t.Context(), b, name, junk)
				ok(t, err)
			}
		}
	}

	spoil()
	var members []*member
	for _, i := range []int{4, 1, 5} {
		mem := disktest.NewMem()
		r.fill(mem, i)
		members = append(members, start(r.open(mem, i, b)))
	}
	for _, m := range members {
		await(m)
	}
	spoil()
	for _, m := range members {
		m.wantWhole()
	}
}
