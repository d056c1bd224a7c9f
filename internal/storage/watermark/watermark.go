package watermark

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

// Suffix follows the name of the key file in that of its watermark.
const Suffix = ".mark"

// maxRecord bounds a copy of the signing record, so that a mark fits in a sector.
const maxRecord = 380

// ErrForeign says that a watermark is that of another node or ledger.
var ErrForeign = errors.New("it belongs to another node or ledger")

// A Mark is how far a node has come, on any data folder that it has had.
type Mark struct {
	Height  uint64 // of the last block that was durable
	Decrees uint64 // in the blocks up to there

	// Epochs is one more than the last epoch in which the node may have signed, or 0.
	Epochs uint64
	// Signed is the last height at which the node is known to have signed.
	Signed uint64
	// Unsure says that an earlier watermark was lost, so the node may have come further.
	Unsure bool

	// Revoking is the height of the dealer's last precommit for a block, if that block
	// revokes a grant, and otherwise 0. Revoked is that grant's key.
	Revoking uint64
	Revoked  group.Encoded

	// record is the signing record of the last of those epochs, or empty before its first
	// signature. It is known only if recorded is set.
	record   []byte
	recorded bool

	owner  uint64 // the start of a hash of the ledger's ID and the node's
	serial uint64 // rises with every write
}

// Code implements wire.Value.
func (m *Mark) Code(c *wire.Codec) {
	c.Version(1)
	for _, field := range []*uint64{&m.owner, &m.serial, &m.Height, &m.Decrees, &m.Epochs, &m.Signed, &m.Revoking} {
		c.U64(field)
	}
	m.Revoked.Code(c)
	c.Bool(&m.Unsure)
	c.Bool(&m.recorded)
	c.Bytes(&m.record, maxRecord)
}

// A File is a node's watermark. Its methods are safe for concurrent use. Unless its comment
// says otherwise, a change is durable when the method returns. After an error, every change fails.
type File struct {
	fs                      disk.FS
	path                    string
	keeper                  Keeper
	mark                    atomic.Pointer[Mark]
	owesColumns, owesSpares atomic.Bool

	opened atomic.Pointer[disk.File] // file, for those who do not hold mu

	spares [2]*blockFile
	tip    *blockFile

	mu     sync.Mutex // held over each write
	file   disk.File
	slot   int  // the one that was last synced
	mended bool // since Mend last said so
	broken error
}

// Open is [Folder.Open] for a caller that knows the key to lie in that folder.
func Open(fsys disk.FS, keyFile string, ledger digest.Hash, node sign.PublicKey, past Mark) (*File, error) {
	return Pin(fsys, keyFile).Open(keyed{}, ledger, node, past)
}

// Open loads the watermark beside the key file, and writes it anew, which mends any damage. One that may be a
// stand-in becomes unsure. The keeper must have looked for the key since the folder was pinned.
//
// It also gives the watermark an owner that builds with the CometBFT engine take for another node. They
// would take a new format for damage, and write over it.
//
// If it is lost or there is none yet, Open begins one from past, which is what the other files of the
// node show. past must be unsure if they show that the node has run before.
func (d Folder) Open(keeper Keeper, ledger digest.Hash, node sign.PublicKey, past Mark) (*File, error) {
	f, owner := &File{fs: d.fs, path: d.keyFile + Suffix, keeper: keeper}, ownerOf(digest.FencedWatermark, ledger, node)
	f.spares, f.tip = [2]*blockFile{f.blockFile("locked-0"), f.blockFile("locked-1")}, f.blockFile("tip")
	seen := f.look()
	seen.epochs = past.Epochs
	m, err := read(f.fs, f.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		m, seen.begun = past, true
	case errors.Is(err, disk.ErrCorrupt):
		m = past
		m.Unsure = true
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", f.path, err)
	case m.owner == ownerOf(digest.Watermark, ledger, node):
		// The CometBFT engine's builds refuse a watermark of another owner, but only one that shows a signature.
		m.Signed = max(m.Signed, 1)
	case m.owner != owner && m.used():
		return nil, fmt.Errorf("%s: %w", f.path, ErrForeign)
	case m.owner != owner: // a start with the wrong settings left it, and did nothing else
		m, seen.begun = past, true
	}
	if m.standsIn(seen) {
		m.Unsure, m.recorded = true, false
	}
	m.owner = owner
	f.mark.Store(&m)
	if err := f.loadDebt(); err != nil {
		return nil, err
	}
	if err := f.replace(d, &m); err != nil {
		return nil, err
	}
	return f, nil
}

// Close has no error to report, since what must be durable has been synced.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file != nil {
		_ = f.file.Close()
	}
	f.file, f.broken = nil, fs.ErrClosed
}

// Mark returns the mark as it stands. It waits for no write.
func (f *File) Mark() Mark { return *f.mark.Load() }

// Hold notes a block that is durable in the data folder. It waits for a sync only if there is a
// new decree. A height that a loss of power takes back is of blocks that forbid nothing, and
// the node is then like one that never had them.
func (f *File) Hold(height, decrees uint64) error {
	return f.change(func(m *Mark) durability {
		d := unchanged
		if height > m.Height {
			m.Height, d = height, written
		}
		if decrees > m.Decrees {
			m.Decrees, d = decrees, synced
		}
		return d
	})
}

// Begin notes that the node has a seat in an epoch, and by its data folder has signed nothing
// there. It does nothing if the watermark knows better, or cannot tell.
func (f *File) Begin(epoch uint64) error {
	return f.change(func(m *Mark) durability {
		if epoch < m.Epochs || m.Unsure {
			return unchanged
		}
		m.Epochs, m.record, m.recorded = epoch+1, nil, true
		return synced
	})
}

// Confirm ends the doubt after a loss of the watermark, once the node knows that it has signed
// in no later epoch than this. What it has signed in that epoch stays unknown.
func (f *File) Confirm(epoch uint64) error {
	return f.change(func(m *Mark) durability {
		if !m.Unsure {
			return unchanged
		}
		m.Unsure, m.Epochs = false, max(m.Epochs, epoch+1)
		return synced
	})
}

// Precommit notes that the dealer is about to precommit a block at a height. revoked is the key
// of the grant that the block revokes, or nil. An earlier block of that height then has no seal.
func (f *File) Precommit(height uint64, revoked *group.Encoded) error {
	return f.change(func(m *Mark) durability {
		switch {
		case revoked != nil:
			m.Revoking, m.Revoked = height, *revoked
		case m.Revoking == height:
			m.Revoking, m.Revoked = 0, group.Encoded{}
		default:
			return unchanged
		}
		return synced
	})
}

// Record implements signing.Mirror.
func (f *File) Record(epoch uint64) (record []byte, known bool) {
	m := f.Mark()
	if !m.recorded || m.Epochs != epoch+1 {
		return nil, false
	}
	return m.record, true
}

// SetRecord implements signing.Mirror.
func (f *File) SetRecord(epoch, signed uint64, record []byte) error {
	return f.change(func(m *Mark) durability {
		// The engine of an epoch that has closed may be slow to stop. The node never votes there again.
		if epoch+1 < m.Epochs {
			return unchanged
		}
		m.Epochs, m.Signed, m.record, m.recorded = epoch+1, max(m.Signed, signed), record, true
		return synced
	})
}

// Mend writes the file again from memory if it is gone or was replaced by an older one, as every change does too.
// It reports whether that has happened since its last call. It waits for no change.
func (f *File) Mend() (mended bool, err error) {
	if !f.mu.TryLock() {
		return false, nil
	}
	defer f.mu.Unlock()
	if f.broken != nil {
		return false, nil // the change that failed has said so
	}
	f.broken = f.replaceIfDisplaced(f.mark.Load())
	mended, f.mended = f.mended && f.broken == nil, false
	return mended, f.broken
}

// A durability is how far a change must go before its method returns.
type durability int

const (
	unchanged durability = iota
	written
	synced
)

func (f *File) change(edit func(*Mark) durability) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.broken != nil {
		return f.broken
	}
	m := f.Mark()
	d := edit(&m)
	if d == unchanged {
		return nil
	}
	m.serial++
	if err := f.write(&m, d); err != nil {
		f.broken = fmt.Errorf("writing %s: %w", f.path, err)
		return f.broken
	}
	f.mark.Store(&m)
	return nil
}
