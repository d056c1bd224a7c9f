package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// boxed returns a decree with the boxes that are due, of which those for the given secrets are filled.
func boxed(l *ledgertest.Ledger, d ledger.Decree, secrets ...*share.AuditSecret) ledger.Decree {
	d.Boxes = genesis.FillBoxes(d.BoxesDue(l.State.Registry), secrets...)
	return d
}

func setting(l *ledgertest.Ledger, secret *share.AuditSecret) ledger.Decree {
	return boxed(l, ledger.Decree{Act: ledger.SetAuditKey, AuditKey: secret.Public()}, secret)
}

func TestAnAuditKeyCallsTheCommitteeThatBringsItIn(t *testing.T) {
	l := ledgertest.AtSecondVersion(t, 4)
	first, second := share.NewAuditSecret(), share.NewAuditSecret()
	early := l.Decree(setting(l, first))
	if err := l.State.Try(&early, l.State.Tip.TimeMs); !errors.Is(err, code.BadNote) {
		t.Errorf("a ledger of version 2 takes an audit key: %v", err)
	}
	l.Rise()

	want := make([]group.Encoded, l.State.Committee.Epoch+1) // by epoch
	for _, secret := range []*share.AuditSecret{first, second, first} {
		l.Add(notes(l.Decree(setting(l, secret))))
		if l.State.Committee.AuditKey() != want[len(want)-1] {
			t.Fatal("the audit key changed within an epoch")
		}
		l.FinishHandover()
		l.Handover()
		want = append(want, secret.Public(), secret.Public())
	}

	var restored ledger.State
	if err := wire.Unmarshal(wire.Marshal(l.State), &restored); err != nil || !bytes.Equal(wire.Marshal(&restored), wire.Marshal(l.State)) {
		t.Fatalf("a snapshot does not keep the state: %v", err)
	}
	for epoch := uint64(1); epoch < uint64(len(want)); epoch++ {
		if restored.Committee.AuditKeyAt(epoch) != want[epoch] || l.Proven(epoch).AuditKey() != want[epoch] {
			t.Errorf("epoch %d has the wrong audit key", epoch)
		}
	}
	if eras := restored.Committee.AuditEras; len(eras) != 3 {
		t.Errorf("three decrees made %d eras", len(eras))
	}
}

func TestEveryGrantKeepsABoxOfEveryAuditKey(t *testing.T) {
	l := ledgertest.New(t, 4)
	first, second := share.NewAuditSecret(), share.NewAuditSecret()
	early, late := l.Member, share.NewKeys([32]byte{9})
	grant := func(to *share.Keys) ledger.Decree {
		_, key := to.GrantKey()
		return ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}
	}
	after := func(d ledger.Decree, who *share.Keys, want ...*share.AuditSecret) {
		t.Helper()
		l.Add(notes(l.Decree(d)))
		for i, secret := range []*share.AuditSecret{first, second} {
			if _, opens := l.State.Registry.OpenBox(who, secret.Public()); opens != slices.Contains(want, secret) {
				t.Fatalf("after decree %d, the box of audit key %d opens: %v", l.State.Decrees, i, opens)
			}
		}
	}
	after(grant(early), early)
	after(setting(l, first), early, first)
	after(setting(l, second), early, first, second)
	after(boxed(l, grant(late), second), late, second) // the first is lost
	after(boxed(l, grant(late), first), late, first, second)
	after(ledger.Decree{Act: ledger.RevokeGrant, Grant: grant(early).Grant}, early)
	after(setting(l, first), late, first, second)
	if boxes := l.State.Registry.Boxes; len(boxes) != 2 {
		t.Errorf("one grant's key has %d boxes for two audit keys", len(boxes))
	}
}

func TestADecreeWithTheWrongBoxesIsRefused(t *testing.T) {
	l := ledgertest.New(t, 4)
	secret, next := share.NewAuditSecret(), share.NewAuditSecret()
	l.Add(notes(l.Decree(grantToMember(l))))
	l.Add(notes(l.Decree(setting(l, secret))))
	_, stranger := share.NewKeys([32]byte{9}).GrantKey()
	changes := map[string]func(*ledger.Decree){
		"none":              func(d *ledger.Decree) { d.Boxes = nil },
		"one twice":         func(d *ledger.Decree) { d.Boxes = append(d.Boxes, d.Boxes[0]) },
		"a stranger's":      func(d *ledger.Decree) { d.Boxes[0].Grantee = stranger },
		"another audit key": func(d *ledger.Decree) { d.Boxes[0].AuditKey = stranger },
	}
	try := func(d ledger.Decree) error { return l.State.Try(new(l.Decree(d)), l.State.Tip.TimeMs) }
	for name, change := range changes {
		for _, d := range []ledger.Decree{boxed(l, grantToMember(l), secret), setting(l, next)} {
			if err := try(d); err != nil {
				t.Fatal(err)
			}
			change(&d)
			if err := try(d); !errors.Is(err, code.BadNote) {
				t.Errorf("act %d with %s: %v", d.Act, name, err)
			}
		}
	}
	for _, key := range []group.Encoded{{}, {1}} {
		if err := try(boxed(l, ledger.Decree{Act: ledger.SetAuditKey, AuditKey: key})); !errors.Is(err, code.BadNote) {
			t.Errorf("%x as the audit key: %v", key[:], err)
		}
	}
	for len(l.State.Registry.AuditKeys) < committee.MaxAuditKeys {
		l.Add(notes(l.Decree(setting(l, share.NewAuditSecret()))))
	}
	if err := try(setting(l, next)); !errors.Is(err, code.BadNote) {
		t.Errorf("an audit key more than a committee can list: %v", err)
	}
}
