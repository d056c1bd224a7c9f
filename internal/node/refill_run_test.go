package node

import (
	"testing"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestARunThatIsBareOrCutShortIsMeagre(t *testing.T) {
	for _, c := range []struct {
		blocks, attached, asked int
		manifests, want         bool
	}{
		{2, 1, 2, true, false},
		{2, 0, 2, false, false},
		{2, 0, 2, true, true},
		{2, 1, remote.MaxBlocks, true, true},
		{100, 1, remote.MaxBlocks, true, false},
	} {
		run := &remote.BlocksReply{Blocks: make([]ledger.Block, c.blocks), Batches: make([]remote.Attachment, c.attached)}
		run.Blocks[1].Body.Entries = make([]ledger.Entry, 1)
		if meagre(run, c.asked, c.manifests) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
