package depositor_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDepositor(t *testing.T, l *ledgertest.Ledger) *depositor.Depositor {
	return depositor.New(depositor.Config{
		Genesis: l.Genesis, FS: disk.OS, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
		Changed:   func() {},
		State:     func() *ledger.State { return l.State },
		Committee: func(epoch uint64) (*ledger.ProvenCommittee, error) { return l.Proven(epoch), nil },
	})
}

// tend has p do all that takes no network.
func tend(t *testing.T, p *depositor.Depositor) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	ok(t, p.Run(stopped))
}

func setAuditKey(l *ledgertest.Ledger) (epoch uint64) {
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: share.NewAuditSecret().Public()})}})
	l.FinishHandover()
	return l.State.Committee.Epoch
}

func TestADealerDealsOnlyInTheFirstEpochOfAnAuditKey(t *testing.T) {
	l := ledgertest.New(t, 4)
	p := newDepositor(t, l)
	deals := func() bool {
		p.Seated(l.State, l.Keys(1))
		tend(t, p)
		epoch := l.State.Committee.Epoch
		_, err := os.Stat(filepath.Join(p.Dir, fmt.Sprint(depositor.FilePrefix, epoch)))
		served := len(p.Dealings(&remote.DepositRequest{Epoch: epoch})) > 0
		if served == errors.Is(err, os.ErrNotExist) {
			t.Fatalf("in epoch %d, serving is %v, and the file gives %v", epoch, served, err)
		}
		return served
	}
	if deals() {
		t.Error("it dealt with no audit key")
	}
	setAuditKey(l)
	if !deals() || p.Usable() {
		t.Error("it has not dealt, or takes its own dealing for a deposit")
	}
	l.Handover()
	if deals() {
		t.Error("it dealt again in the next epoch")
	}
}

// If every node's copy had one bad bit, their good dealings together would still be a deposit.
func TestADamagedFileKeepsItsGoodDealings(t *testing.T) {
	l := ledgertest.New(t, 4)
	epoch := setAuditKey(l)
	d, err := deposit.New(l.Genesis.ID(), l.Proven(epoch))
	ok(t, err)
	for seat := range 4 {
		ok(t, d.Add(wire.Marshal(deposit.Deal(l.Genesis.ID(), l.State.Committee, l.Keys(seat).Vault))))
	}
	p := newDepositor(t, l)
	path, data := filepath.Join(p.Dir, fmt.Sprint(depositor.FilePrefix, epoch)), disk.WithChecksum(d.Encode())
	data[len(data)-100] ^= 1
	ok(t, os.WriteFile(path, data, 0o600))
	tend(t, p)
	ok(t, disk.Verify(disk.OS, path))
	if !p.Usable() || len(p.Dealings(&remote.DepositRequest{Epoch: epoch, Held: 1})) != 2 {
		t.Fatal("the three good dealings are not served")
	}

	// The one operator now lists its nodes under another key.
	registry := *l.State.Registry
	registry.Pools = slices.Clone(registry.Pools)
	for seat, pool := range registry.Pools {
		registry.Pools[seat] = slices.Clone(pool)
		for i := range pool {
			registry.Pools[seat][i].OperatorKey = sign.NewKey().Public()
		}
	}
	l.State.Registry = &registry
	if p.Usable() {
		t.Error("a deposit that only a former key opens is called usable")
	}
}
