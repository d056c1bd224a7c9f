package consensus

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ibft"
)

func TestWaitsAreRememberedForOneEpochMore(t *testing.T) {
	var m Memory
	needs := ibft.Needs{time.Second}
	m.note(4, needs)
	if m.recall(4) != needs || m.recall(5) != needs || m.recall(6) != (ibft.Needs{}) {
		t.Errorf("epochs 4 to 6 begin with %v, %v and %v", m.recall(4)[0], m.recall(5)[0], m.recall(6)[0])
	}
}
