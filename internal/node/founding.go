package node

import (
	"fmt"

	"tidewater.example/sealed/internal/config"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/sign"
)

// loadFoundingKey returns the key that this node signs with in epoch 0, or nil if
// it needs none or has lost it. Without it a founder cannot vote in that epoch,
// but still gets its keys for the next.
func (n *node) loadFoundingKey() *sign.PrivateKey {
	c := n.now().Committee
	seat, seated := c.SeatOf(n.self)
	if c.Epoch > 0 || !seated {
		return nil
	}
	key, err := config.LoadKey(n.FoundingKey)
	if err == nil && key.Public() != c.Seats[seat].Signing {
		err = fmt.Errorf("%s is not the key that genesis lists", n.FoundingKey)
	}
	if err != nil {
		n.Log.Warn("this founder has no founding key, so it cannot vote if the ledger is yet to be founded", "error", err)
		return nil
	}
	return key
}

// destroyFoundingKey is what keeps a later thief from founding the ledger again,
// another way. The file need not lie in the node's directory, or on its FS.
func (n *node) destroyFoundingKey() error {
	if n.FoundingKey == "" {
		return nil
	}
	if err := disk.Shred(disk.OS, n.FoundingKey); err != nil {
		return fmt.Errorf("destroying the founding key: %w; shred that file by hand, and start again", err)
	}
	return nil
}
