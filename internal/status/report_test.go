package status

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
)

func TestANodeReportNamesThePositionsOfBatchesThatItDoesNotList(t *testing.T) {
	stuck := remote.Stuck{
		Count: remote.MaxStuck + 1, Oldest: make([]remote.StuckBatch, remote.MaxStuck),
		Positions: ledger.Spans{{First: 1, Last: 35}, {First: 90, Last: 90}}, Between: 3,
	}
	var out strings.Builder
	NodeReport{&remote.StatusReply{Stuck: stuck}}.print(&out)
	for _, want := range []string{"all stuck\t33 batches, at positions 1-35 90\n", "3 positions that are not stuck"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report does not say %q:\n%s", want, &out)
		}
	}
}
