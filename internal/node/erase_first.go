package node

import (
	"bytes"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A start can take minutes, and a loss of power can cut short every one. So it erases as soon as its files show
// that an epoch is over: first by the small files beside the key, and then by the history. A failure is only logged,
// because the later steps of the start meet it again.

// eraseFirst erases what the files beside the key show to be of past epochs. It does nothing unless both
// folders are proven to be this node's, since a wrong config could name those of another ledger.
func (c *Config) eraseFirst() {
	mark, keptTip, ours := watermark.Peek(c.KeyFS, c.KeyFile, c.Genesis.ID(), c.ID)
	owner, _ := disk.Read(c.FS, c.FS.PathJoin(c.Dir, OwnerFile))
	c.ownsFolders = ours && bytes.Equal(owner, c.owner())
	if !c.ownsFolders || mark.Epochs == 0 {
		return
	}
	lastSeated := mark.Epochs - 1
	c.eraseBefore(lastSeated)

	// The kept tip is written while the history syncs, so it does not show that the closing block is durable there.
	// The secrets wait for that. Key shares need not: they only make reads quicker, and any restart ends their grace.
	var tip ledger.Block
	if wire.Unmarshal(keptTip, &tip) == nil && tip.Header.Epoch == lastSeated && tip.Header.Closes() {
		c.reportUnerased(c.destroyKeyShares(lastSeated + 1))
	}
}

// eraseBefore erases the secrets and key shares of the epochs before one whose predecessor has durably closed.
func (c *Config) eraseBefore(sitting uint64) {
	if c.ownsFolders && sitting > 0 {
		c.reportUnerased(c.sentry.Erase(sitting))
	}
}

// destroyKeyShares is for when no term is open.
func (c *Config) destroyKeyShares(sitting uint64) error {
	needed := func(epoch uint64) bool { return epoch >= sitting }
	return store.DestroyKeyShares(c.FS, c.FS.PathJoin(c.Dir, KeySharesDir), needed)
}

func (c *Config) reportUnerased(err error) {
	if err != nil {
		c.Log.Warn("could not erase old secrets at the start; it is tried again once the node runs", "error", err)
	}
}
