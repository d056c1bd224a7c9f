package node_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// steal takes every key file of every process.
func (c *cluster) steal() map[sign.PublicKey]*sign.PrivateKey {
	loot := make(map[sign.PublicKey]*sign.PrivateKey)
	ok(c.t, filepath.WalkDir(filepath.Join(c.Dir, "processes"), func(path string, _ fs.DirEntry, err error) error {
		if key, err := config.LoadKey(path); err == nil {
			loot[key.Public()] = key
		}
		if file, _, err := keyring.ReadKeyFile(disk.OS, path); err == nil {
			for _, key := range file.Keys() {
				loot[key.Public()] = key
			}
		}
		return err
	}))
	return loot
}

// forges reports whether a client that starts from genesis would follow a thief
// into an epoch 1 of the thief's own.
func (c *cluster) forges(loot map[sign.PublicKey]*sign.PrivateKey) bool {
	founders := c.Genesis.Founders()
	next := *founders
	next.Epoch, next.First = 1, 2
	s := &ledger.Block{Body: ledger.Body{Next: &next}}
	s.Header = ledger.Header{Height: 1, Previous: c.Genesis.ID(), First: 1, Next: next.Hash()}
	signers := make([]*sign.PrivateKey, founders.Size())
	for i, seat := range founders.Seats {
		if signers[i] = loot[seat.Signing]; signers[i] == nil {
			signers[i] = loot[seat.Key]
		}
	}
	s.Seal = sealtest.Sign(ledger.SealChain(c.Genesis.ID(), founders), signers, 1, wire.Marshal(&s.Header), nil)
	return ledger.FoundingProof(s).Verify(c.Genesis.ID(), founders) == nil
}

func TestKeysStolenAfterTheFoundingForgeNoLedger(t *testing.T) {
	c := newCluster(t, 4, 8)
	if !c.forges(c.steal()) {
		t.Fatal("the thief fails even with the keys that are about to found the ledger")
	}
	c.up().save(1)
	c.stop(c.Processes...)
	loot := c.steal()
	if c.forges(loot) {
		t.Error("the keys that nodes keep forge a ledger")
	}
	for _, key := range slices.Concat(c.Genesis.FoundingKeys...) {
		if loot[key] != nil {
			t.Errorf("the founding key %v is still there", key)
		}
	}
	for _, p := range c.Processes {
		for _, key := range c.keys(p) {
			delete(loot, key.Public())
		}
	}
	if len(loot) > 0 {
		t.Errorf("%d keys lie outside the processes' key files", len(loot))
	}
}

// A bare quorum founds the ledger, although each is restarted on the way and one
// is wiped. The fourth has lost its founding key as well, and still gets its share.
func TestFoundersThatLoseTheirDisks(t *testing.T) {
	c := newCluster(t, 4, 4)
	keyless, wiped := c.Nodes()[0], c.Nodes()[1]
	ok(t, os.WriteFile(c.FoundingKeyPath(keyless), make([]byte, 100), 0o600)) // as a crash in mid-erasure leaves it
	// The fourth founder tells its height, since a keyless one's word counts for nothing, but is kept out of the voting.
	early, fourth, plain := c.Nodes()[:3], c.Nodes()[3], c.network
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(to peer.Addr, m peer.Method, _ []byte) bool {
			return m != remote.Vote || p != fourth && to.Key != fourth.Key
		}}
	}
	c.start(c.Nodes()...)
	for _, p := range early {
		c.until(p, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp && s.Voting == (p != keyless) })
	}
	c.stop(c.Nodes()...)
	c.network = plain
	c.wipe(wiped)
	c.up().save(2)

	c.stop(c.Nodes()[2:]...)
	c.readAll(client.VaultRoad)
	if _, err := os.Stat(c.FoundingKeyPath(keyless)); err == nil {
		t.Error("what was left of a founding key is still there")
	}
}

func TestAFounderThatComesLateDestroysItsKey(t *testing.T) {
	c := newCluster(t, 4, 4)
	late := c.Nodes()[0]
	c.start(c.Where(func(p devnet.Process) bool { return p != late })...)
	c.until(c.Nodes()[1], "saw the founding", func(s *remote.StatusReply) bool { return s.Epoch > 0 })
	c.start(late)
	c.until(late, "voted", func(s *remote.StatusReply) bool { return s.Epoch > 0 && s.Voting })
	c.stop(late)
	if _, err := os.Stat(c.FoundingKeyPath(late)); err == nil {
		t.Error("the founding key is still there")
	}
}
