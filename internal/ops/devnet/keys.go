package devnet

import (
	"cmp"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// OperatorFolder returns the folder that holds the key of a node's operator.
func (c *Cluster) OperatorFolder(p Process) setup.Folder {
	return setup.Folder(c.path("operators", cmp.Or(p.Operator, operatorName(p.Seat%defaultOperators))))
}

func (c *Cluster) makeOperator(of Process) (*sign.PrivateKey, error) {
	folder := c.OperatorFolder(of)
	if err := disk.MakeDir(disk.OS, string(folder)); err != nil {
		return nil, err
	}
	return config.NewKey(folder.KeyPath())
}

func (c *Cluster) makeKey(p Process) (*sign.PrivateKey, error) {
	if p.IsGateway() {
		return config.NewKey(c.KeyPath(p))
	}
	key := sign.NewKey()
	return key, keyring.CreateKeyFile(c.KeyPath(p), ratchet.First(key))
}

// Keyring returns the secrets of a node whose files are on fsys.
func (c *Cluster) Keyring(fsys disk.FS, p Process) *keyring.Ring {
	return keyring.New(keyring.On(fsys, c.DataDir(p), c.KeyPath(p)))
}

// CopyKeys returns the keys that are in a process's key file now, as a thief would get them.
// A node may have two, while a rekey is on its way.
func (c *Cluster) CopyKeys(p Process) ([]*sign.PrivateKey, error) {
	if p.IsGateway() {
		key, err := config.LoadKey(c.KeyPath(p))
		return []*sign.PrivateKey{key}, err
	}
	f, _, err := keyring.ReadKeyFile(disk.OS, c.KeyPath(p))
	if err != nil {
		return nil, err
	}
	return f.Keys(), nil
}

// Reset has a node's operator hand it a reset, which it takes up if it is locked out.
func (c *Cluster) Reset(p Process) error {
	node, err := config.LoadNode(c.file(p, "config.toml"))
	if err != nil {
		return err
	}
	return c.OperatorFolder(p).Reset(node, setup.Spare(node), node.Key+keyring.ResetSuffix, time.Now(), time.Time{})
}
