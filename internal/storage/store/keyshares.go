package store

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

const (
	epochPrefix               = "epoch-"
	keyShareKind segment.Kind = 1
)

var errKeyDropped = fmt.Errorf("key shares: %w", fs.ErrClosed)

// KeyShares keeps a dealer's key shares of one epoch, each batch's encrypted
// apart. Deleting a file does not erase it, so what destroys the shares is
// forgetting the key. It is safe for concurrent use, and a failed write or sync
// fails every later Put.
type KeyShares struct {
	fs   disk.FS
	dir  string
	log  *segment.Log
	loss segment.Loss

	// aead is nil once closed. No call may keep it across a read or a write, which can hang.
	aead atomic.Pointer[cipher.AEAD]

	mu      sync.RWMutex
	records hints

	viewing sync.Mutex // taken after mu
	opened  []opened   // oldest first
}

// OpenKeyShares opens or creates an epoch's key shares under dir. Those that
// are damaged, or were written under another key, are absent.
func OpenKeyShares(fsys disk.FS, dir string, epoch uint64, key [32]byte) (*KeyShares, error) {
	k, err := OpenLockedKeyShares(fsys, dir, epoch, KeyShareMarker(epoch, &key))
	if err != nil {
		return nil, err
	}
	return k, k.Unlock(epoch, &key)
}

// KeyShareMarker returns what marks the records that are written under a key. It is no secret.
func KeyShareMarker(epoch uint64, key *[32]byte) digest.Hash {
	return digest.Sum(digest.KeyShareMarker, key[:], digest.U64(epoch))
}

// OpenLockedKeyShares is the part of OpenKeyShares that waits for the disk, and needs no secret. Unlock must follow.
func OpenLockedKeyShares(fsys disk.FS, dir string, epoch uint64, marker digest.Hash) (_ *KeyShares, err error) {
	dir = fsys.PathJoin(dir, epochPrefix+strconv.FormatUint(epoch, 10))
	k := &KeyShares{fs: fsys, dir: dir, records: hints{seed: maphash.MakeSeed()}}
	if k.log, err = segment.Open(fsys, dir, segment.Marker(marker[:]), defaultLimits.segmentBytes); err != nil {
		return nil, err
	}
	found, err := k.log.Scan(0, func(place segment.Place, _ segment.Kind, payload []byte) error {
		if len(payload) >= len(batch.ID{}) {
			k.records.add(batch.ID(payload), place)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading the key shares in %s: %w", dir, err)
	}
	k.loss = found.Loss
	return k, nil
}

// Unlock gives k its key.
func (k *KeyShares) Unlock(epoch uint64, key *[32]byte) error {
	secret := digest.Sum(digest.KeyShareCipher, key[:], digest.U64(epoch))
	defer clear(secret[:])
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		return err
	}
	// Random nonces, because a counter would repeat on a disk that was rolled back.
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		k.aead.Store(&aead)
	}
	return err
}

// held is what a dealer holds of one batch. A refused trade's share is zero. The shares
// stay encoded, since a reader wants one of a thousand, and wants it encoded.
type held struct {
	refused batch.Bitmap
	shares  [][32]byte
}

func (h *held) Code(c *wire.Codec) {
	h.refused.Code(c)
	count := len(h.shares)
	c.Int(&count, batch.MaxTrades)
	if c.Decoding() && !c.Failed() {
		h.shares = make([][32]byte, count)
	}
	for i := range h.shares {
		c.Fixed(h.shares[i][:])
	}
}

// recordBuffers hold a record while it is decrypted, and are erased before they come back.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// merge returns the shares that either accepts, and whether next adds any to h.
func (h *held) merge(next *held) (merged *held, grew bool) {
	merged = &held{shares: make([][32]byte, len(next.shares))}
	for i := range next.shares {
		switch {
		case i < len(h.shares) && !h.refused.Has(i):
			merged.shares[i] = h.shares[i]
		case !next.refused.Has(i):
			merged.shares[i], grew = next.shares[i], true
		default:
			merged.refused.Set(i)
		}
	}
	return merged, grew
}

// Put keeps a batch's shares, one for each trade, and returns once they are
// durable. Refused ones are not kept. A later Put for the same batch can only
// add shares: the dealer may have acknowledged those that it holds.
func (k *KeyShares) Put(id batch.ID, refused batch.Bitmap, shares []group.Scalar) error {
	if len(shares) > batch.MaxTrades {
		return fmt.Errorf("%d key shares are too many for one batch", len(shares))
	}
	encoded := make([][32]byte, len(shares))
	defer clear(encoded)
	for i := range shares {
		encoded[i] = shares[i].Bytes()
	}
	if err := k.append(id, &held{refused, encoded}); err != nil {
		return err
	}
	return k.log.Sync()
}

func (k *KeyShares) append(id batch.ID, next *held) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	old, err := k.get(id)
	if Absent(err) {
		old = new(held)
	} else if err != nil {
		return err
	}
	merged, grew := old.merge(next)
	defer clear(old.shares)
	defer clear(merged.shares)
	if !grew && err == nil {
		return nil
	}
	k.viewing.Lock()
	k.forget(func(other batch.ID) bool { return other == id })
	k.viewing.Unlock()
	record, err := k.seal(id, merged)
	if err != nil {
		return err
	}
	place, err := k.log.Append(keyShareKind, record)
	if err == nil {
		k.records.add(id, place)
	}
	return err
}

// seal returns the record of a batch's shares, with room for its header.
func (k *KeyShares) seal(id batch.ID, h *held) ([]byte, error) {
	aead := k.aead.Load()
	if aead == nil {
		return nil, errKeyDropped
	}
	plain := wire.Append(make([]byte, 0, 256+32*len(h.shares)), h)
	defer clear(plain)
	record := make([]byte, segment.HeaderSize, segment.HeaderSize+len(id)+len(plain)+(*aead).Overhead())
	return (*aead).Seal(append(record, id[:]...), nil, plain, id[:]), nil
}

// Get returns a batch's shares, which are the caller's to erase, and which of
// them were refused. If there are none, the error is ErrNotFound, ErrCorrupt or ErrUnreadable.
func (k *KeyShares) Get(id batch.ID) (refused batch.Bitmap, shares []group.Scalar, err error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	h, err := k.get(id)
	if err != nil {
		return nil, nil, err
	}
	defer clear(h.shares)
	shares = make([]group.Scalar, len(h.shares))
	for i := range shares {
		if err := shares[i].SetBytes(h.shares[i]); err != nil {
			clear(shares)
			return nil, nil, fmt.Errorf("key share %d of batch %v: %w", i, id, ErrCorrupt)
		}
	}
	return h.refused, shares, nil
}

// get merges a batch's readable records. The newest usually has all that the others
// do, but not if they could not be read when it was written.
func (k *KeyShares) get(id batch.ID) (all *held, err error) {
	if k.aead.Load() == nil {
		return nil, errKeyDropped
	}
	failure := ErrNotFound
	for place := range k.records.newestFirst(id) {
		h, err := k.open(id, place)
		if err != nil {
			if !errors.Is(err, ErrNotFound) {
				failure = err
			}
			continue
		}
		if all != nil {
			merged, _ := all.merge(h)
			clear(all.shares)
			clear(h.shares)
			h = merged
		}
		all = h
		if all.refused.Len() == 0 {
			break
		}
	}
	if all == nil {
		return nil, failure
	}
	return all, nil
}

func (k *KeyShares) open(id batch.ID, place segment.Place) (*held, error) {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	_, payload, err := k.log.ReadInto(place, buffer)
	if err != nil {
		return nil, err
	}
	if len(payload) < len(id) || batch.ID(payload) != id {
		return nil, ErrNotFound
	}
	aead := k.aead.Load()
	if aead == nil {
		return nil, errKeyDropped
	}
	sealed := payload[len(id):]
	plain, err := (*aead).Open(sealed[:0], nil, sealed, id[:])
	defer clear(plain)
	var h held
	if err != nil || wire.Unmarshal(plain, &h) != nil {
		return nil, fmt.Errorf("key shares at %v: %w", place, ErrCorrupt)
	}
	h.refused = slices.Clone(h.refused) // it aliases plain
	return &h, nil
}

// Loss counts what was found unreadable at opening.
func (k *KeyShares) Loss() segment.Loss { return k.loss }

// Close lets go of the key. Later calls fail.
func (k *KeyShares) Close() error {
	if !k.dropKey() {
		return nil
	}
	return k.log.Close()
}

// Destroy closes the key shares and durably removes them. No sync comes before the removal.
func (k *KeyShares) Destroy() error {
	if !k.dropKey() {
		return errKeyDropped
	}
	k.log.Doom()
	return errors.Join(k.fs.RemoveAll(k.dir), k.log.Close(), disk.SyncDir(k.fs, k.fs.PathDir(k.dir)))
}

// dropKey erases first, and only then waits for the calls under way, since those may hang on the disk.
func (k *KeyShares) dropKey() (had bool) {
	had = k.aead.Swap(nil) != nil
	k.viewing.Lock()
	k.forget(func(batch.ID) bool { return true })
	k.viewing.Unlock()

	k.mu.Lock()
	defer k.mu.Unlock()
	k.records = hints{}
	return had
}

// DestroyKeyShares durably removes the key shares under dir of every epoch that
// keep does not want. None of those may be open.
func DestroyKeyShares(fsys disk.FS, dir string, keep func(epoch uint64) bool) error {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, epochPrefix)
		if epoch, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && !keep(epoch) {
			if err := errors.Join(fsys.RemoveAll(fsys.PathJoin(dir, name)), disk.SyncDir(fsys, dir)); err != nil {
				return fmt.Errorf("destroying the key shares of epoch %d: %w", epoch, err)
			}
		}
	}
	return nil
}
