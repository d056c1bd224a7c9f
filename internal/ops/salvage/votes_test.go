package salvage_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestADealersVotesCountHoweverItsFolderIsNamed(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	last := w.order(w.offer(nil, 1)).Header.Height
	folders, withoutHistory := w.folders(0, 1), t.TempDir()
	histories := []string{filepath.Join(folders[0], node.HistoryDir), filepath.Join(folders[1], node.HistoryDir) + "/"}
	w.expect(salvage.Plan{To: 1}, histories, w.all(), "")

	w.signAt(withoutHistory, last+2)
	w.expect(salvage.Plan{}, append(folders, withoutHistory), w.all(), code.Damaged)
	w.signAt(folders[1], last+2)
	w.expect(salvage.Plan{}, histories, w.all(), code.Damaged)
}
