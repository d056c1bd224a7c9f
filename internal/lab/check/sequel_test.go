package check

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestOnlyItsClosingBlockRetiresAnEpoch(t *testing.T) {
	idle := func(l *ledgertest.Ledger) *ledger.Block { return l.Add(ledger.Proposal{}) }
	closed := func(l *ledgertest.Ledger) *ledger.Block { l.Handover(); return l.Blocks[len(l.Blocks)-1] }
	forged := func(l *ledgertest.Ledger) *ledger.Block { b := closed(l); b.Header.TimeMs++; return b }
	for name, c := range map[string]struct {
		then  func(*ledgertest.Ledger) *ledger.Block // once the order is read
		after time.Duration                          // from that block to the look at a disk
		want  bool
	}{
		"a handover just before the look": {closed, time.Millisecond, true},
		"a handover just after it":        {closed, -time.Millisecond, false},
		"a block with no true seal":       {forged, time.Hour, false},
		"no handover":                     {idle, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(t, 4)
			sitting := idle(l).Header.Epoch
			o := Logs(t.Context(), l.Genesis, []remote.Node{remotetest.Serving(l)}, new(Findings))
			look := time.UnixMilli(int64(c.then(l).Header.TimeMs)).Add(c.after)
			if got := o.sequel.retired(t.Context(), sitting, look); got != c.want {
				t.Errorf("retired is %v", got)
			}
			if !o.sequel.retired(t.Context(), sitting-1, look) {
				t.Error("an epoch that ended within the order is not retired")
			}
		})
	}
}
