package committee

import (
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
)

// MaxAuditKeys bounds how often a ledger can set its audit key.
const MaxAuditKeys = 32

// An AuditEra is an audit key, and the first epoch whose trades have their third wrap for it. It lasts until the next era.
type AuditEra struct {
	Key        group.Encoded `json:"key"`
	FirstEpoch uint64        `json:"first_epoch"`
}

// AuditKey returns the key for which the epoch's trades have their third wrap. It is the identity,
// which encodes as zeros, if the ledger has set none. A threshold of dealers then opens that wrap.
func (c *Committee) AuditKey() group.Encoded { return c.AuditKeyAt(c.Epoch) }

// AuditKeyAt is AuditKey for the trades of c's epoch or of any earlier one. It knows nothing of later ones.
func (c *Committee) AuditKeyAt(epoch uint64) group.Encoded {
	for _, era := range slices.Backward(c.AuditEras) {
		if era.FirstEpoch <= epoch {
			return era.Key
		}
	}
	return group.Encoded{}
}

// NextAuditEras returns the eras of the committee after c, given every audit key that has been set so far, in order.
func (c *Committee) NextAuditEras(keys []group.Encoded) []AuditEra {
	eras := slices.Clip(c.AuditEras)
	for i := len(eras); i < len(keys); i++ {
		eras = append(eras, AuditEra{Key: keys[i], FirstEpoch: c.Epoch + 1})
	}
	return eras
}

// codeAuditEras codes the eras in front of a list. A committee that has none takes no bytes for them.
func (c *Committee) codeAuditEras(w *wire.Codec) {
	if !w.Extension(len(c.AuditEras) > 0) {
		return
	}
	wire.List(w, &c.AuditEras, MaxAuditKeys)
	if len(c.AuditEras) == 0 {
		w.Fail("an empty list of audit keys")
	}
}

func (e *AuditEra) Code(c *wire.Codec) {
	e.Key.Code(c)
	c.U64(&e.FirstEpoch)
}
