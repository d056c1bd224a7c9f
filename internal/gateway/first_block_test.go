package gateway

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
)

// slowSurvey makes the opening of an epoch take time, as it can on a busy machine.
type slowSurvey struct{ peer.Network }

func (n slowSurvey) Up(to peer.Addr) bool {
	time.Sleep(10 * time.Millisecond)
	return n.Network.Up(to)
}

func TestAGatewayThatBeginsAtAClosingBlockNeverServesTheClosedEpoch(t *testing.T) {
	r := newRig(t, 4) // in real time, since the survey sleeps under a mutex
	r.handOver()
	_, err := r.lookup(r.launchGatewayOn(slowSurvey{r.fakeDealers}), share.ID{1})
	r.want(code.UnknownID, err)
}
