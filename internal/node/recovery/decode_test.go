package recovery

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestASnapshotOfAnUnknownBuildIsRefusedWithTheReason(t *testing.T) {
	l := ledgertest.New(t, 4)
	snapshot := wire.Marshal(l.State)
	if _, err := decode(l.Genesis, 1, snapshot[:len(snapshot)-8], nil); err == nil || !strings.Contains(err.Error(), "the build that wrote it") {
		t.Errorf("got the error %v", err)
	}
}
