package authority

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A ledger that lacks a decree may have ordered it since, unless its tip is recent.
func TestADecreeIsRefusedOnlyOnProof(t *testing.T) {
	l := ledgertest.New(t, 4)
	const tipMs = 1_000_000 // long ago, so that going by this machine's clock would show
	l.State.Tip.TimeMs = tipMs
	for name, c := range map[string]struct {
		change      func(*ledger.Decree)
		recent, old code.Code
	}{
		"the next":               {func(*ledger.Decree) {}, "", ""},
		"expired before the tip": {func(d *ledger.Decree) { d.ExpiresMs = tipMs - 1 }, code.ExpiredDecree, code.ExpiredDecree},
		"expired after the tip":  {func(d *ledger.Decree) { d.ExpiresMs = tipMs }, "", ""},
		"ahead of its turn":      {func(d *ledger.Decree) { d.Number++ }, code.ForeignDecree, ""},
		"after another decree":   {func(d *ledger.Decree) { d.Follows.Digest[0]++ }, code.ForeignDecree, code.ForeignDecree},
		"revoking no grant":      {func(d *ledger.Decree) { d.Act = ledger.RevokeGrant }, code.BadNote, code.BadNote},
	} {
		d := l.Decree(ledger.Decree{Act: ledger.CallRound}).Decree
		c.change(d)
		for recent, want := range map[bool]code.Code{true: c.recent, false: c.old} {
			s := &status.Survey{Tip: follow.Tip{Header: l.State.Tip, Recent: recent}, Registry: l.State.RegistryRecord()}
			if err := refusal(d, s); code.Of(err) != want {
				t.Errorf("%s, with recent = %v: %v", name, recent, err)
			}
		}
	}
}

// propose goes on after a search that is only unconfirmed, and must not after an interrupt.
func TestAnInterruptedSearchForANewcomerFails(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.CallRound})}})
	path := filepath.Join(t.TempDir(), "genesis.json")
	written := os.WriteFile(path, l.Genesis.JSON(), 0o600)
	o, err := status.Observe(path)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	defer o.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	_, heir, _ := newcomers(t, "heir")
	if err := CheckNewcomer(ctx, o, &status.Survey{Registry: l.State.RegistryRecord()}, heir); code.Of(err) != code.Unavailable {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnAnchorOrATransferThatTheLedgerMustRefuseIsRefused(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	first, second := l.Anchor(1).Decree, l.Anchor(2).Decree
	transfer, _ := l.Transfer()
	for name, c := range map[string]struct {
		decree, newest *ledger.Decree
		want           code.Code
	}{
		"the first anchor":                 {first, nil, ""},
		"a later anchor":                   {second, first, ""},
		"the same anchor":                  {second, second, code.BadNote},
		"an earlier anchor":                {first, second, code.BadNote},
		"a transfer":                       {transfer.Decree, nil, ""},
		"a transfer that misses an anchor": {transfer.Decree, first, code.BadNote},
	} {
		if err := anchorRefusal(c.decree, l.State.Tip.Roster, c.newest); code.Of(err) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWithdrawalIsConfirmedOnlyIfNoHigherVersionIsFixed(t *testing.T) {
	sitting := *ledgertest.New(t, 4).State.Committee
	for name, c := range map[string]struct {
		inForce     uint32
		outOfNotice int
		closed      bool
		want        string
	}{
		"no notice":                   {2, 2, false, "confirmed"},
		"a notice":                    {2, 0, false, "unknown"},
		"a notice that a liar denies": {2, 1, false, "unknown"},
		"an unknown next committee":   {2, 4, true, "unknown"},
		"a rise":                      {4, 4, false, "too late"},
	} {
		sitting.Version = c.inForce
		s := &status.Survey{Tip: follow.Tip{Header: ledger.Header{Epoch: sitting.Epoch}, Recent: true}, Committee: &ledger.ProvenCommittee{Committee: &sitting}}
		if c.closed {
			s.Header.Next[0] = 1
		}
		err := withdrawalVerdict(&ledger.Decree{Act: ledger.AllowVersion, Protocol: 2}, 1, c.outOfNotice, s)
		_, unknown := errors.AsType[undecidedError](err)
		if outcomes := map[string]bool{"confirmed": err == nil, "too late": errors.Is(err, code.Replayed), "unknown": unknown}; !outcomes[c.want] {
			t.Errorf("%s: %v", name, err)
		}
	}
}
