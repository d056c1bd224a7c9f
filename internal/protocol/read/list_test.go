package read_test

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestEachAnswerOfAListOpensForItsOwnReaderAlone(t *testing.T) {
	w := readtest.New(t, 4)
	_, b := w.Trade(9, 100)
	h := w.Holding(b, 1, 0)
	var queries read.QueryList
	var disclosures []*read.Disclosure
	for trade := range 9 {
		q := queryBy(readtest.Settlement, b, read.KeyShares, read.Pieces, trade)
		d, err := read.Disclose(q, h)
		if err != nil {
			t.Fatal(err)
		}
		queries, disclosures = append(queries, *q), append(disclosures, d)
	}
	const identity, notAPoint, leftOut = 2, 4, 6
	queries[identity].Ephemeral, queries[notAPoint].Reader, disclosures[leftOut] = group.Encoded{}, group.Encoded{1}, nil

	for i, answer := range read.SealEach(queries, disclosures, h) {
		if (answer == nil) != (i == identity || i == notAPoint || i == leftOut) {
			t.Fatalf("query %d has the answer %v", i, answer)
		}
		for k := 0; answer != nil && k < len(queries); k++ {
			d, err := read.Unseal(&queries[k], h, answer)
			if (err == nil) != (i == k) || err == nil && !bytes.Equal(wire.Marshal(d), wire.Marshal(disclosures[i])) {
				t.Errorf("answer %d, opened for query %d: %v", i, k, err)
			}
		}
	}
}

func TestAListDisclosesWhatEachOfItsQueriesWouldAlone(t *testing.T) {
	w := readtest.New(t, 4)
	_, b := w.Trade(12, 100)
	alone, listed := w.Holding(b, 1, 0), w.Holding(b, 1, 0)
	listed.Listed = true
	var queries read.QueryList
	var want, disclosures []*read.Disclosure
	for trade := range 12 {
		reader := []*share.Keys{readtest.Settlement, readtest.Stranger}[trade%4/3]
		secret := []read.Secret{read.VaultShares, read.VaultShares, read.KeyShares}[trade%3]
		q := queryBy(reader, b, secret, read.Pieces, trade)
		if trade == 4 {
			q.Ephemeral = q.Reader
		}
		single, err := read.Disclose(q, alone)
		if err != nil {
			t.Fatal(err)
		}
		d, err := read.Disclose(q, listed)
		if err != nil {
			t.Fatal(err)
		}
		if given := single.Parts[0].Verdict == read.Given; given != (reader == readtest.Settlement) {
			t.Fatalf("trade %d has the verdict %d", trade, single.Parts[0].Verdict)
		}
		queries, want, disclosures = append(queries, *q), append(want, single), append(disclosures, d)
	}
	for i, answer := range read.SealEach(queries, disclosures, listed) {
		got, err := read.Unseal(&queries[i], alone, answer)
		if err != nil || !bytes.Equal(wire.Marshal(got), wire.Marshal(want[i])) {
			t.Errorf("query %d got %+v, not %+v: %v", i, got, want[i], err)
		}
	}
}

func FuzzQueryList(f *testing.F) {
	wiretest.Fuzz(f, nil, &read.QueryList{{Trades: []int{1}}, {Epoch: 2}})
}

func FuzzAnswerList(f *testing.F) {
	wiretest.Fuzz(f, nil, &read.AnswerList{nil, {Sealed: []byte("sealed")}})
}
