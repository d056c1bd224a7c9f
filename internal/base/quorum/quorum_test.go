package quorum

import "testing"

func TestThresholds(t *testing.T) {
	if n := Size(64); n.Faulty() != 21 || n.Threshold() != 22 || n.Quorum() != 43 || n.All().Len() != 64 {
		t.Fatal("64 seats must give 21, 22 and 43")
	}
	for n := Size(MinSeats); n <= MaxSeats; n++ {
		switch f, q := n.Faulty(), n.Quorum(); {
		case 2*q-int(n) <= f:
			t.Errorf("%d seats: two quorums may share no honest dealer", n)
		case q > int(n)-f:
			t.Errorf("%d seats: the honest alone are no quorum", n)
		case q-f < n.Threshold():
			t.Errorf("%d seats: a quorum's honest dealers cannot rebuild", n)
		}
	}
}
