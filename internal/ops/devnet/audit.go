package devnet

import (
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
)

// makeAuditKey puts an audit key into genesis, and its secret beside the keys of the authority.
func (c *Cluster) makeAuditKey(o Options) error {
	if o.NoAuditKey {
		return nil
	}
	secret := share.NewAuditSecret()
	c.Genesis.SetAuditKey(secret)
	return config.SaveAuditKey(c.path("authority", "audit.key"), secret)
}

// NewAuditKey makes an audit key beside the keys of the authority, for a decree to set.
func (c *Cluster) NewAuditKey() (group.Encoded, error) {
	secret := share.NewAuditSecret()
	return secret.Public(), config.SaveAuditKey(config.AuditKeyPath(c.path("authority"), secret), secret)
}

// AuditKeys returns the audit keys that lie beside the keys of the authority.
func (c *Cluster) AuditKeys() ([]*share.AuditSecret, error) {
	return config.LoadAuditKeysIn(c.path("authority"))
}

// AddBoxes gives a decree the boxes that it needs to amend a registry, unless it has some.
func (c *Cluster) AddBoxes(d *ledger.Decree, r *genesis.Registry) error {
	due := d.BoxesDue(r)
	if len(due) == 0 || len(d.Boxes) > 0 {
		return nil
	}
	secrets, err := c.AuditKeys()
	d.Boxes = genesis.FillBoxes(due, secrets...)
	return err
}
