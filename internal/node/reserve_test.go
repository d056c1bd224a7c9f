package node

import (
	"testing"

	"tidewater.example/sealed/internal/batch"
)

func TestAQuorumOfLiveDealersGoesFirst(t *testing.T) {
	for down := range 22 {
		for first := range byte(64) {
			going := 0
			for seat := down; seat < 64; seat++ {
				if !newReserve(64, seat, func(other int) bool { return other >= down }).stands(batch.ID{0, first}) {
					going++
				}
			}
			if going < 43 || down == 0 && going != 46 {
				t.Fatalf("with %d down, %d go first", down, going)
			}
		}
	}
}

func TestOnlyAWholeCertificateSparesAnOpening(t *testing.T) {
	r := newReserve(4, 0, func(int) bool { return true })
	c := &batch.Certificate{Count: 2, Acks: make([]batch.Ack, 3)}
	c.Acks[0].Refused.Set(1)
	if r.certified(c); r.needless(c.Batch, 2) {
		t.Error("a trade in doubt gets no more acks")
	}
	c.Count = 1 // which is not signed
	if r.certified(c); r.needless(c.Batch, 2) {
		t.Error("a false count is believed")
	}
	c.Count, c.Acks[0].Refused = 2, nil
	if r.certified(c); !r.needless(c.Batch, 2) {
		t.Error("a certified batch is opened")
	}
}
