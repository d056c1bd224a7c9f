package store

import (
	"slices"

	"tidewater.example/sealed/internal/protocol/batch"
)

// maxOpened bounds the batches whose key shares stay decrypted: 6 MB at most. That is the last
// second or two, which is what members read, even at 100,000 trades a second.
const maxOpened = 192

type opened struct {
	id batch.ID
	*held
}

// View lends use a batch's encoded shares, which it must neither change nor keep. It is
// Get for the many readers that each want one share of a recent batch.
func (k *KeyShares) View(id batch.ID, use func(refused batch.Bitmap, shares [][32]byte)) error {
	k.mu.RLock()
	defer k.mu.RUnlock()
	k.viewing.Lock()
	i := slices.IndexFunc(k.opened, func(o opened) bool { return o.id == id })
	if i < 0 {
		k.viewing.Unlock() // a slow disk must not hold up the others
		h, err := k.get(id)
		if err != nil {
			return err
		}
		k.viewing.Lock()
		if k.aead.Load() == nil {
			k.viewing.Unlock()
			clear(h.shares)
			return errKeyDropped
		}
		if len(k.opened) == maxOpened {
			oldest := k.opened[0].id
			k.forget(func(other batch.ID) bool { return other == oldest })
		}
		i, k.opened = len(k.opened), append(k.opened, opened{id, h})
	}
	defer k.viewing.Unlock()
	use(k.opened[i].refused, k.opened[i].shares)
	return nil
}

// forget erases decrypted shares. The caller holds k.viewing.
func (k *KeyShares) forget(stale func(batch.ID) bool) {
	k.opened = slices.DeleteFunc(k.opened, func(o opened) bool {
		if !stale(o.id) {
			return false
		}
		clear(o.shares)
		return true
	})
}
