package daemon

import (
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/remote"
)

func TestADealerWhoseDiskIsNearlyFullIsNotReady(t *testing.T) {
	knownbug.Fails(t, 1772, `takes no trades is ready`, func(t *testing.T) {
		if checkReady(&remote.StatusReply{CaughtUp: true, Dealer: true, Voting: true, Dealing: true, Vault: true, Full: true}) == nil {
			t.Error("a dealer that takes no trades is ready")
		}
	})
}
