package signing

import (
	"log/slog"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A keyFolder is not known to be a bare mount point.
type keyFolder struct{ keyless bool }

func (k keyFolder) Keyless() bool   { return k.keyless }
func (keyFolder) KeysAreAway() bool { return false }

// The true watermark is whole, but the dealer starts on an old data folder, beside an old watermark in another folder.
func forgetsNoVoteBeside(t *testing.T, folder keyFolder) {
	old, mem := saved(t, history[:3]), saved(t, history)
	must(t, disk.MakeDir(mem, "/second"))
	put(t, mem, "/second"+markPath, content(t, old, markPath))
	put(t, mem, recordPath, content(t, old, recordPath))
	mark, err := watermark.Pin(mem, "/second/key").Open(folder, chain.Ledger, own, watermark.Mark{Unsure: true, Epochs: chain.Epoch + 1})
	must(t, err)
	if mark.Mark().Unsure {
		return // a dealer does not vote on that
	}
	s, r, err := Open(Config{mem, dir, mark, chain, own, slog.New(slog.DiscardHandler)}, next)
	must(t, err)
	s.Close()
	if r.Height < last.Height && r.Forgotten < last.Height {
		t.Errorf("it is free to vote again at height %d: %s", last.Height, describe(r))
	}
}

func TestADealerForgetsNoVoteBesideASecondFolderWithItsKey(t *testing.T) {
	knownbug.Fails(t, 1552, `is free to vote again`, func(t *testing.T) { forgetsNoVoteBeside(t, keyFolder{}) })
}

func TestADealerForgetsNoVoteBesideAStandInOfTheSameEpoch(t *testing.T) {
	knownbug.Fails(t, 1552, `is free to vote again`, func(t *testing.T) { forgetsNoVoteBeside(t, keyFolder{keyless: true}) })
}
