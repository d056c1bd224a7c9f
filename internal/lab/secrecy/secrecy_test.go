package secrecy

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/lab/history"
)

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func TestNeedlesAreFoundAnywhereInAnyForm(t *testing.T) {
	n, secret := newNeedles[int](), random(32)
	for i := range 10_000 {
		n.add(random(32), i)
	}
	n.add(secret, -1)
	for _, form := range [][]byte{secret[:needleSize], hex.AppendEncode(nil, secret), base64.StdEncoding.AppendEncode(nil, secret)} {
		for _, margins := range [][2]int{{0, 0}, {0, 100}, {3, 0}, {1 << 16, 7}} {
			var found []int
			n.find(slices.Concat(random(margins[0]), form, random(margins[1])), func(label int) { found = append(found, label) })
			if !slices.Equal(found, []int{-1}) {
				t.Errorf("%q between %v bytes: found %v", form, margins, found)
			}
		}
	}
}

func TestALinkIsAWordOfOneMembersTradesAlone(t *testing.T) {
	a, b, c, d := &history.Trade{From: 1, To: 2}, &history.Trade{From: 3, To: 1}, &history.Trade{From: 4, To: 5}, &history.Trade{From: 6, To: 2}
	for name, test := range map[string]struct {
		bearers []*history.Trade
		links   int
	}{
		"one trade, at two seats":      {[]*history.Trade{a, a}, 0},
		"as author and counterparty":   {[]*history.Trade{a, a, b}, 1},
		"as counterparty twice":        {[]*history.Trade{a, d}, 1},
		"common to all":                {[]*history.Trade{a, b, c, d}, 0},
		"trades with no common member": {[]*history.Trade{b, c}, 0},
	} {
		var seen marks
		word := random(8)
		for _, trade := range test.bearers {
			seen.add(trade, random(32), slices.Concat(random(16), word, make([]byte, 8)))
		}
		if links := seen.links(); len(links) != test.links {
			t.Errorf("%s: %d links", name, len(links))
		}
	}
}

func TestOnlyOneFlippedBitIsPutDownToACheater(t *testing.T) {
	if !spoiltZeros([]byte{0, 4, 0}) || spoiltZeros([]byte{0, 5, 0}) || spoiltZeros([]byte{1, 0, 1}) {
		t.Error("it should excuse one bit, and no more")
	}
}
