package agent

import (
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

func TestARefusalByTheLedgerEndsAnOutage(t *testing.T) {
	knownbug.Fails(t, 1765, `the queue keeps the pace of an outage`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			l := &fakeLedger{refusal: client.ErrUnavailable}
			q := startQueue(t, l)
			j := add(q, "to a wrong name")
			synctest.Wait()
			l.locked(func() { l.refusal = client.ErrUnknownMember.Errorf("not on the roster") })
			<-j.done
			if q.stalled() {
				t.Error("the ledger has answered, and the queue keeps the pace of an outage")
			}
		})
	})
}

// A listing that shares a sync with a new request's Add can reach the queue first.
func TestANewTradeThatWasListedFirstIsSentAtOnce(t *testing.T) {
	knownbug.Fails(t, 1771, `the new trade waits behind the backlog`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			l := newFakeLedger()
			close(l.up)
			q := startQueue(t, l)
			var listed []client.Queued
			for i := range byte(100) {
				listed = append(listed, client.Queued{Serial: [8]byte{i}})
			}
			q.adopt(listed)
			newest := listed[len(listed)-1]
			<-q.track(newest).done
			l.locked(func() {
				if before := len(l.saved) - 1; before > len(listed)/2 {
					t.Errorf("the new trade waits behind the backlog, and %d others were sent first", before)
				}
			})
		})
	})
}
