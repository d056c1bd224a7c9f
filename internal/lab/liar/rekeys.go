package liar

import (
	"context"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/keyring"
)

// spendRekeys posts one rekey after another, which uses up each allowance as soon as it is
// given, and goes on asking for more. That locks the honest code out, so it offers no keys
// and wins its seats late. Each rekey names the same key again, so that the honest code
// keeps its standing and its vote.
func (i *insider) spendRekeys(ctx context.Context) {
	var last ratchet.Note // the node's latest on the ledger
	for height := uint64(1); retry.Sleep(ctx, plotEvery); {
		for b := new(ledger.Block); height <= i.status().Height && i.ask(remote.Block, new(remote.Height(height)), b); height++ {
			for _, note := range b.Body.Notes {
				if rekey := handover.RekeyIn(note.Handover); rekey != nil && rekey.Node == i.self.ID {
					last = rekey.Note
				}
			}
			b = new(ledger.Block)
		}
		file, _, err := keyring.ReadKeyFile(i.self.FS, i.self.KeyFile)
		if err != nil {
			continue
		}
		for _, key := range file.Keys() {
			if key.Public() == last.Next {
				next := handover.Rekey{Note: ratchet.Note{Node: i.self.ID, Position: last.Position, Draws: last.Draws}}
				next.Count++
				next.Sign(i.ledger, key, key)
				i.broadcast(remote.Post, wire.Marshal(&ledger.Note{Handover: next.Encode()}))
			}
		}
	}
}
