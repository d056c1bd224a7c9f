package check

import (
	"context"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/wire"
)

// blank is a network whose nodes have lost every block, and do not know it.
type blank struct{ peer.Network }

func (blank) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	return wire.Marshal(&remote.BlocksReply{CaughtUp: true}), nil
}

func TestAnEmptyLedgerIsAViolation(t *testing.T) {
	var f Findings
	Logs(t.Context(), ledgertest.New(t, 4).Genesis, []remote.Node{{Network: blank{}}}, &f)
	if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, logUnreadable) || !strings.HasSuffix(got, "no block") {
		t.Errorf("got %q", got)
	}
}
