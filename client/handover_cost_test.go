package client

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// This is what a member that has traded before computes for a new committee of 64, up to the second split of its first trade.
func BenchmarkANewCommittee(b *testing.B) {
	w := readtest.New(b, 64)
	old, _ := w.Committee(w.Epoch())
	w.Handover()
	next, _ := w.Committee(w.Epoch())
	meet := func(l *Ledger, committee []byte) {
		if _, err := l.verifier.Advance(committee); err != nil {
			b.Fatal(err)
		}
		d, _ := l.Member(readtest.Author).Prepare(readtest.Counterparty.Address(), make([]byte, 2048))
		if _, _, err := l.split(b.Context(), d, 1); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		b.StopTimer()
		l, err := Connect(w.Genesis, Options{Gateways: []Gateway{{Name: "unused"}}})
		if err != nil {
			b.Fatal(err)
		}
		meet(l, old)
		b.StartTimer()
		meet(l, next)
	}
}
