package salvage_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestHiddenFilesAmongReceiptsArePassedOver(t *testing.T) {
	w, dir := newWreck(t, ledgertest.New(t, 4)), t.TempDir()
	ok(t, os.WriteFile(filepath.Join(dir, ".DS_Store"), []byte("Bud1"), 0o600))
	if _, err := salvage.LoadReceipts(w.Genesis, dir); err == nil {
		t.Error("a folder with no receipt passes")
	}
	receipt, err := json.Marshal(w.receipt(w.order(w.offer(nil, 1))))
	ok(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "receipt"), receipt, 0o600)))
	if receipts, err := salvage.LoadReceipts(w.Genesis, dir); err != nil || len(receipts) != 1 {
		t.Errorf("it finds %d receipts: %v", len(receipts), err)
	}
}

func TestADepositWithTooFewDealingsIsCalledDamaged(t *testing.T) {
	l, path := ledgertest.New(t, 4), filepath.Join(t.TempDir(), "deposit")
	d, err := deposit.New(l.Genesis.ID(), l.Proven(1))
	ok(t, err)
	ok(t, salvage.SaveDeposit(path, d))
	if _, err := salvage.RecoverVaultKey(l.Genesis, path); !errors.Is(err, code.Damaged) {
		t.Errorf("it gives %v", err)
	}
}
