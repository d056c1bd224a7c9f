package salvage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// archivesWithout returns two pools' archives, which both lack some blocks.
func (w *wreck) archivesWithout(heights ...uint64) []string {
	archives := []string{w.archive(0, 1), w.archive(1, 1)}
	for _, dir := range archives {
		for _, height := range heights {
			files, _ := filepath.Glob(filepath.Join(dir, "*", "*", fmt.Sprintf("%09d-*", height-1)))
			for _, file := range files {
				ok(w.t, os.RemoveAll(file))
			}
		}
	}
	return archives
}

func TestMissingBlocksWithinAnEpochCostOnlyTheirOwnTrades(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	empty := w.order().Header.Height
	lost := w.order(w.offer(nil, 2))
	w.order(w.offer(nil, 1))
	w.Handover()
	closing := w.Closing(1).Header.Height
	w.order(w.offer(nil, 1))
	all, plan := w.all(), w.witnessed()
	w.expect(plan, w.archivesWithout(empty), all, "")

	archives := w.archivesWithout(empty, lost.Header.Height)
	w.expect(plan, archives, all[:1], code.Damaged)
	plan.Without = ledger.Spans{{First: 2, Last: 2}}
	w.expect(plan, archives, all[:1], code.Damaged)
	plan.Without, plan.Receipts = ledger.Spans{{First: 2, Last: 5}}, append([]*client.Receipt{w.receipt(lost)}, plan.Receipts...)
	w.expect(plan, archives, []string{all[0], "written off", "written off", all[3], all[4]}, "")

	// Only a closing block proves the next committee.
	w.expect(salvage.Plan{Without: plan.Without}, w.archivesWithout(closing), all[:4], code.Damaged)
}

func TestSalvageGoesOnPastAMissingClosingBlock(t *testing.T) {
	knownbug.Fails(t, 1520, `no folder has a good copy of block`, func(t *testing.T) {
		w := newWreck(t, ledgertest.New(t, 4))
		w.order(w.offer(nil, 1))
		w.Handover()
		w.order(w.offer(nil, 1))
		w.expect(w.witnessed(), w.archivesWithout(w.Closing(1).Header.Height), w.all(), "")
	})
}
