package share_test

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

func TestScanningManyTradesAgreesWithTryingEach(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		var trades []share.Commitment
		for i := range 41 {
			d := w.Draft(t, 10)
			m := w.Splitter.Split(d).Commitment
			switch i % 5 {
			case 1:
				m.Readers[0][0]++
			case 2:
				m.Readers[1][0]++
			case 3, 4: // the identity and no point, with the tag that every member would derive from the identity
				m.R = group.Encoded{byte(i%5 - 3)}
				d.R = m.R
				m.Readers[1] = tagFor(d, group.Encoded{})
				if form == share.KeyedForm {
					m.Readers = [2]share.Tag{keyedTag(d, 0, group.Encoded{}), keyedTag(d, 1, group.Encoded{})}
				}
			}
			trades = append(trades, m)
		}
		for keys, want := range map[*share.Keys]int{w.Author: 17, w.Counterparty: 17, share.NewKeys([32]byte{9}): 0} {
			for count := range len(trades) + 1 {
				authored, readable, found := make([]bool, count), make([]bool, count), 0
				keys.MarkAuthored(trades[:count], authored)
				keys.MarkReadable(trades[:count], readable)
				for i := range count {
					_, ok := keys.ReaderKey(&trades[i])
					if readable[i] != ok || authored[i] != keys.Authored(&trades[i]) {
						t.Fatalf("trade %d of %d: readable %t, authored %t", i, count, readable[i], authored[i])
					}
					if ok {
						found++
					}
				}
				if count == len(trades) && found != want {
					t.Errorf("found %d trades, want %d", found, want)
				}
			}
		}
	})
}

func BenchmarkScan128(b *testing.B) {
	w, stranger := sharetest.New(b, 4), share.NewKeys([32]byte{9})
	trades := make([]share.Commitment, 128)
	for i := range trades {
		trades[i] = w.Splitter.Split(w.Draft(b, 10)).Commitment
	}
	for b.Loop() {
		stranger.MarkReadable(trades, make([]bool, len(trades)))
	}
}
