package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestKeyTime(t *testing.T) {
	for key, want := range map[string]string{
		"at:2027-06-01T12:00:00Z/x":            "2027-06-01T12:00:00Z",
		"at:1970-01-01T00:00:00Z/":             "1970-01-01T00:00:00Z",
		"at:2999-12-31T23:59:59Z/a/b":          "2999-12-31T23:59:59Z",
		"order-17":                             "none",
		"AT:2027-06-01T12:00:00Z/x":            "none",
		"01890a5d-ac96-774b-bcce-b302099a8057": "none", // no time is read out of a UUIDv7
		"at:":                                  "malformed",
		"at:2027-06-01T12:00:00Z":              "malformed",
		"at:2027-06-01T12:00:00.5Z/x":          "malformed",
		"at:2027-06-01T14:00:00+02:00/x":       "malformed",
		"at:2027-06-01T2:00:00Z/x":             "malformed",
		"at:2027-02-30T12:00:00Z/x":            "malformed",
		"at:1969-12-31T23:59:59Z/x":            "malformed",
		"at:3000-01-01T00:00:00Z/x":            "malformed",
	} {
		at, dated, err := client.KeyTime(key)
		got := at.Format(time.RFC3339)
		if err != nil {
			got = string(client.CodeOf(err))
		} else if !dated {
			got = "none"
		}
		if got != want {
			t.Errorf("%s gives %s, and not %s", key, got, want)
		}
	}
}

func TestEverySpellingOfAKeyHasOneBareForm(t *testing.T) {
	for _, key := range []string{"order-17", "café 7", "می\u200cخواهم", `a"b`, client.NewKey()} {
		for _, spelling := range append(client.Spellings(key), ` " `+strings.ReplaceAll(key, `"`, `\"`)+`\r" `) {
			if bare, err := client.BareKey(spelling); bare != key || err != nil {
				t.Errorf("%+q gives %+q, %v", spelling, bare, err)
			}
		}
	}
	for _, typed := range []string{"", " \r\n", `""`, "a\x00b", "a\u200bb", "a\nb", "\xff", `"\xff"`, "at:noon", strings.Repeat("k", client.MaxKey+1), strings.Repeat(" ", 1<<20) + "k"} {
		if bare, err := client.BareKey(typed); !errors.Is(err, client.ErrMalformed) {
			t.Errorf("%+.20q gives %+.20q, %v", typed, bare, err)
		}
	}
}

// A keyVector is a text as it was typed, and what every SDK must make of it.
type keyVector struct {
	Typed string `json:"typed"`
	Bare  string `json:"bare"` // or empty, if it is malformed
	Time  string `json:"time"` // or empty, if it has none
	ID    string `json:"id"`   // of its slot, for the seed 1, 0, 0… on the ledger whose ID is 2, 0, 0…
}

func TestKeyVectors(t *testing.T) {
	var vectors []keyVector
	for _, typed := range []string{
		"order-17", "01890a5d-ac96-774b-bcce-b302099a8057", "AT:noon", "café 7", "می\u200cخواهم", `a"b`, `"a"b"`, `"a\qb"`, "'a'",
		"at:2027-06-01T12:00:07Z/x", "at:1970-01-01T00:00:00Z/", "at:2999-12-31T23:59:59Z/a/b",
		"\ufefforder-17\r\n", "\u00a0order-17\u3000", "order-17\u0085", "\u200dorder-17", `"order-17"`, `" \"order\x2d17\"\r"`, "cafe\u0301 7",
		"", " ", `""`, "a\tb", "a\u200bb", "a\u00adb", "at:", "at:2027-06-01T12:00:00Z", "at:2027-02-30T12:00:00Z/x", "at:2027-06-01T24:00:00Z/x",
		"at:2027-06-01T12:00:60Z/x", "at:2027-06-01T12:00:00.000Z/x", "at:1969-12-31T23:59:59Z/x", "at:3000-01-01T00:00:00Z/x",
		strings.Repeat("é", client.MaxKey/2), strings.Repeat("é", client.MaxKey/2) + "e",
	} {
		v := keyVector{Typed: typed}
		if bare, err := client.BareKey(typed); err == nil {
			birth := uint32(share.Undated)
			if at, dated, _ := client.KeyTime(bare); dated {
				v.Time, birth = at.Format(time.RFC3339), share.BirthAt(at)
			}
			v.Bare, v.ID = bare, readtest.Author.Slot(digest.Hash{2}, birth, bare).ID().String()
		}
		vectors = append(vectors, v)
	}
	sharetest.Golden(t, "keys.json", vectors)
}

func FuzzABareKeyIsItsOwnBareForm(f *testing.F) {
	for _, typed := range []string{`"\"a\""`, "\ufeffe\u0301 ", `"\u0301 "`, "\u2000a"} {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		if bare, err := client.BareKey(typed); err == nil {
			if again, err := client.BareKey(bare); again != bare || err != nil {
				t.Errorf("%+q gives %+q, and that gives %+q, %v", typed, bare, again, err)
			}
		}
	})
}

func TestNewKeysAreDatedByTheLedgersClock(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		m := p.member(g, readtest.Author)
		lead := func() time.Duration {
			at, _, err := client.KeyTime(m.NewKey())
			g.must(err)
			return at.Sub(time.Now().Truncate(time.Second))
		}
		var first, second string
		calls := p.callsDuring(func() { first, second = m.NewKey(), m.NewKey() })
		if lead() != 0 || first == second || calls != "" {
			t.Errorf("a new key is %v ahead, is not new, or takes a call", lead())
		}
		g.HandoverAgo(-time.Minute)
		_, err := m.End(t.Context())
		g.must(err)
		if lead() != time.Minute {
			t.Errorf("on a ledger that is a minute ahead, a key is %v ahead", lead())
		}
		if err := m.CheckKey(keyAt(time.Now().Add(12*time.Minute), "x")); !errors.Is(err, client.ErrTooEarly) {
			t.Errorf("a key that is 11 minutes ahead of the ledger gives %v", err)
		}
	})
}
