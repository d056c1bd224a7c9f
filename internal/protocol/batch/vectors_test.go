package batch_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

type hexBytes = share.Piece

// A vector is one batch as its last seat sees it. The second trade cheats that seat, and the first seat has not signed for its column.
type vector struct {
	Scope          share.Scope      `json:"scope"`
	SigningKeys    []sign.PublicKey `json:"signing_keys"`
	ID             batch.ID         `json:"id"`
	Header         hexBytes         `json:"header"`
	Manifest       hexBytes         `json:"manifest"`
	TradeIDs       []share.ID       `json:"trade_ids"`
	FirstPath      merkle.Path      `json:"first_path"`
	Columns        []hexBytes       `json:"columns"`
	DeliverySecret group.Scalar     `json:"delivery_secret"`
	Delivery       hexBytes         `json:"delivery"`
	KeyShares      []group.Scalar   `json:"key_shares"`
	Refused        hexBytes         `json:"refused"`
	FirstRun       hexBytes         `json:"first_run"`
	Certificate    hexBytes         `json:"certificate"`
	Accepted       hexBytes         `json:"accepted"`
}

func TestVectors(t *testing.T) {
	checkVectors(t, world{sharetest.NewIn(t, 7, share.FirstForm), t}, "batches.json")
	keyed := newWorld(t, 7)
	keyed.Splitter = keyed.Splitter.Under(5)
	checkVectors(t, keyed, "keyed-batches.json")
}

func checkVectors(t *testing.T, w world, file string) {
	const n, last, count = 7, 6, 10
	_, trades := w.trades(count, 10, 10, 300)
	trades[1].Split.Sealed[last][0] ^= 1
	b := w.build(trades)
	m := b.Manifest
	m.Nonce = [16]byte(w.Bytes(16))
	b.Seal(w.Scope)

	keyShares, refused, err := w.open(b, last)
	if err != nil {
		t.Fatal(err)
	}
	c := batch.Certificate{Epoch: w.Scope.Epoch, Batch: b.ID, Count: count}
	for seat := 2; seat < n; seat++ {
		_, own, _ := w.open(b, seat)
		c.Acks = append(c.Acks, batch.NewAck(w.Scope, b.ID, seat, own, w.Signers[seat]))
	}
	run := m.Run(&b.Columns[last], m.ColumnTree(&b.Columns[last]), 0)
	v := vector{
		Scope: w.Scope, SigningKeys: w.Signing, ID: b.ID, Header: wire.Marshal(&m.Header), Manifest: wire.Marshal(m), FirstPath: m.Path(w.Scope, 0),
		DeliverySecret: w.DeliverySecrets[last], Delivery: w.covered(b, last, w.Scope.Size.All()&^1), KeyShares: keyShares, Refused: hexBytes(refused),
		FirstRun: wire.Marshal(&run), Certificate: wire.Marshal(&c), Accepted: hexBytes(c.Accepted(n)),
	}
	for i := range count {
		v.TradeIDs = append(v.TradeIDs, m.ID(i))
	}
	for _, col := range b.Columns {
		v.Columns = append(v.Columns, col.Pieces)
	}
	sharetest.Golden(t, file, []vector{v})
}
