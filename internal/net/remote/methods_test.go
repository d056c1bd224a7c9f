package remote_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// A limit that is a few bytes short shows only under the heaviest load. One
// once kept settlement from ever getting past a full batch.
func TestMethodsCarryTheirLargestMessages(t *testing.T) {
	const wrapping = 64 // a version, an epoch, lengths
	fullQuery := len(wire.Marshal(&read.Query{Trades: make([]int, batch.MaxTrades)}))
	longestDecree := ledger.Decree{Act: ledger.WriteOff, Lost: make(ledger.Spans, ledger.MaxSpans), Endorsements: make([]genesis.Endorsement, genesis.MaxAuthorityKeys)}
	for _, c := range []struct {
		peer.Method
		request, reply int
	}{
		{remote.Read, fullQuery, read.MaxAnswer + wrapping},
		{remote.ReadPast, fullQuery, read.MaxAnswer + wrapping},
		{remote.Deliver, batch.MaxDelivery, len(wire.Marshal(&batch.Ack{Refused: batch.Full(batch.MaxTrades)}))},
		{remote.Store, batch.MaxManifest + batch.MaxColumn, 0},
		{remote.Certify, batch.MaxOffer, 0},
		{remote.Certificates, 32*ledger.MaxEntries + wrapping, ledger.MaxEntryBytes + wrapping*ledger.MaxEntries},
		{remote.Vote, ibft.MaxMessage + wrapping, 0},
		{remote.Post, ledger.MaxNoteBytes + wrapping, 0},
		{remote.Decree, len(wire.Marshal(&longestDecree)), 0},
		{remote.Whisper, handover.MaxMessage + wrapping, 0},
		{remote.Block, 0, ibft.MaxMessage},
		{remote.Manifest, 0, batch.MaxManifest},
		{remote.Columns, 0, read.MaxAnswer},
		{remote.Blocks, 0, remote.ReplyBudget + ibft.MaxMessage + batch.MaxManifest + read.MaxAnswer},
	} {
		if c.MaxRequest < c.request || c.MaxReply < c.reply {
			t.Errorf("%s carries %d and %d bytes, but needs %d and %d", c.Name, c.MaxRequest, c.MaxReply, c.request, c.reply)
		}
	}
}
