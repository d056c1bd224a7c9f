package node

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// The model of mounts knows its closing blocks in advance, and the test on whole nodes gives notice. These handovers give none.
func TestANodeKnowsThatTheNextBlockMayCloseTheEpoch(t *testing.T) {
	t.Parallel()
	l := ledgertest.New(t, 4)
	for _, silent := range [][]int{nil, {3}} {
		if mayClose(&view{State: l.State}) {
			t.Errorf("epoch %d may close with no handover begun", l.State.Committee.Epoch)
		}
		if before := l.HandoverWithout(silent...); !mayClose(&view{State: before}) {
			t.Errorf("epoch %d closed from phase %v", before.Committee.Epoch, before.Handover.Status().Phase)
		}
	}
}
