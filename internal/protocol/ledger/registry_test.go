package ledger_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func grantToMember(l *ledgertest.Ledger) ledger.Decree {
	_, key := l.Member.GrantKey()
	return ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}
}

func TestEveryByteOfTheRegistryIsProven(t *testing.T) {
	l := ledgertest.New(t, 4)
	before := l.State
	header := &l.Add(notes(l.Decree(grantToMember(l)))).Header
	if before.RegistryRecord().Verify(header) == nil || before.RegistryRecord().Verify(&before.Tip) != nil {
		t.Error("the registry before a decree must match the block before it, and not the decree's")
	}
	if later := l.Add(offers(l.Offer(nil, l.Draft()))); later.Header.Registry != header.Registry {
		t.Error("a block without a decree changed the digest")
	}
	whole := l.State.RegistryRecord()
	for _, record := range []*ledger.RegistryRecord{whole, whole.WithoutPools()} {
		if err := record.Verify(header); err != nil {
			t.Fatal(err)
		}
		data := wire.Marshal(record)
		for i := range data {
			data[i] ^= 1
			var changed ledger.RegistryRecord
			if wire.Unmarshal(data, &changed) == nil && changed.Verify(header) == nil {
				t.Fatalf("byte %d of %d may be changed", i, len(data))
			}
			data[i] ^= 1
		}
	}
}

func TestABlockMustNameTheRegistryThatItLeadsTo(t *testing.T) {
	l := ledgertest.New(t, 4)
	b, _ := l.Compose(notes(l.Decree(grantToMember(l))), l.Signers())
	b.Header.Registry = l.State.Tip.Registry
	if _, err := l.State.Apply(b); err == nil {
		t.Error("a block that hides its decree from the digest was applied")
	}
}

// The attacker knows every act to come and chooses the blocks' times, so it can
// rehearse the ledger's future exactly, except for the holders' signatures.
func TestADecreeSignedEarlyCannotFollowALaterOne(t *testing.T) {
	l := ledgertest.New(t, 4)
	grant := grantToMember(l)
	l.Add(notes(l.Decree(grant)))
	revoke := ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: grant.Grant.Key}}

	present, holders := l.State, l.Authority
	l.Authority = holders[1:] // the same act, under other signatures
	_, l.State = l.Compose(notes(l.Decree(revoke)), l.Signers())
	dormant := l.Decree(grant)
	l.State, l.Authority = present, holders

	l.Add(notes(l.Decree(revoke)))
	if err := l.State.Try(&dormant, 0); code.Of(err) != code.ForeignDecree {
		t.Errorf("the dormant decree: %v", err)
	}
	if l.Add(notes(dormant)); l.State.Registry.Granted(grant.Grant.Key, 1) {
		t.Error("the dormant decree undid the revocation")
	}
}

func TestAnExpiredDecreeIsRefused(t *testing.T) {
	l := ledgertest.New(t, 4)
	d := grantToMember(l)
	d.ExpiresMs = l.State.Tip.TimeMs + 100
	note := l.Decree(d)
	if inTime, late := l.State.Try(&note, d.ExpiresMs), l.State.Try(&note, d.ExpiresMs+1); inTime != nil || code.Of(late) != code.ExpiredDecree {
		t.Errorf("at its expiry: %v; after it: %v", inTime, late)
	}
	if b := l.Add(notes(note)); len(b.Body.Notes) > 0 {
		t.Error("a block after the expiry ordered it")
	}
	if err := l.State.Try(&note, 0); code.Of(err) != code.ExpiredDecree {
		t.Errorf("in a block that is dated back: %v", err)
	}
	note.Decree.ExpiresMs += 60_000
	if err := l.State.Try(&note, 0); code.Of(err) != code.Unauthenticated {
		t.Errorf("with its expiry put off: %v", err)
	}
}
