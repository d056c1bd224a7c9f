package salvage_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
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

func TestASnapshotStandsInForDecreesWhoseBlocksAreLost(t *testing.T) {
	w, office, audit := newWreck(t, ledgertest.New(t, 4)), share.NewKeys([32]byte{7}), share.NewAuditSecret()
	withBoxes := func(d ledger.Decree) ledger.Decree {
		d.Boxes = genesis.FillBoxes(d.BoxesDue(w.State.Registry), audit)
		return d
	}
	w.decree(withBoxes(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: audit.Public()}))
	w.FinishHandover()
	before := w.order(w.offer(nil, 1)).Header.Height
	_, key := office.GrantKey()
	w.decree(withBoxes(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}))
	w.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	w.order(w.offer(nil, 1))
	archives := w.archivesWithout(before, before+1, before+2)
	w.keys.Grantees = []*share.Keys{office}
	plan := w.witnessed()
	plan.Without = ledger.Spans{{First: 1, Last: 1}}
	w.expect(plan, archives, []string{"written off"}, code.NoAuditKey)

	folder := w.folder(0, w.Blocks[:1], false)
	s, err := store.Open(disk.OS, filepath.Join(folder, "history"))
	ok(t, err)
	ok(t, s.PutSnapshot(1, wire.Marshal(w.State))) // salvage goes by its content, wherever it lies
	ok(t, errors.Join(s.Sync(), s.Close()))
	w.expect(plan, append(archives, folder), []string{"written off", w.all()[1]}, "")

	plan.Genesis, plan.Keys = w.Genesis, w.keys
	plan.Remains, err = salvage.OpenRemains(t.Context(), w.Genesis.ID(), append(archives, folder), func(err error) { t.Log(err) })
	ok(t, err)
	defer plan.Remains.Close()
	end, err := plan.Run(t.Context(), func(*client.Trade) error { return nil })
	if err != nil || end.WrittenOff.String() != "1" {
		t.Errorf("it knows of the write-offs %v: %v", end.WrittenOff, err)
	}
}
