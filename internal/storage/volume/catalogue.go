package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/disk"
)

// A Record describes a volume. Nodes that end volumes after the same number of trades have the same records.
type Record struct {
	Number   uint64      // from 0
	Previous digest.Hash // of the record before, or zero

	FirstHeight, LastHeight    uint64
	FirstPosition, EndPosition uint64 // the end is the first of the next volume
	FirstEpoch, LastEpoch      uint64
	TimeMs                     uint64 // of its last block
	LowestBirth, HighestBirth  uint32 // of its trades; the lowest is the greater if it has none

	Size uint64      // of the common file
	Root digest.Hash // of that file's table
}

func (r *Record) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Number)
	r.Previous.Code(c)
	for _, n := range []*uint64{&r.FirstHeight, &r.LastHeight, &r.FirstPosition, &r.EndPosition, &r.FirstEpoch, &r.LastEpoch, &r.TimeMs} {
		c.U64(n)
	}
	c.U32(&r.LowestBirth)
	c.U32(&r.HighestBirth)
	c.U64(&r.Size)
	r.Root.Code(c)
}

// Hash covers the volume and all before it.
func (r *Record) Hash() digest.Hash { return digest.Of(digest.VolumeRecord, r) }

// Trades returns how many the volume has.
func (r *Record) Trades() uint64 { return r.EndPosition - r.FirstPosition }

// Droppable reports whether a node may do without the volume while an epoch sits. That epoch stays, because its
// batches can be listed again, and so does the one before, because a new committee fetches the last batches of that.
func (r *Record) Droppable(sitting uint64) bool { return r.LastEpoch+2 <= sitting }

// follows reports whether r comes after previous, or is the first if that is nil.
func (r *Record) follows(previous *Record) bool {
	if previous == nil {
		return r.Number == 0
	}
	return r.Number == previous.Number+1 && r.Previous == previous.Hash()
}

// slot returns the record as the catalogue's files have it, after its checksum.
func (r *Record) slot() []byte {
	data := wire.Marshal(r)
	return append(binary.BigEndian.AppendUint32(nil, disk.Checksum(1, data)), data...)
}

var slotBytes = len(new(Record).slot())

// CatalogueFiles have the same contents, so that damage to one costs nothing.
var CatalogueFiles = [2]string{"catalogue", "catalogue.copy"}

// A Catalogue lists the volumes that a node has packed. Its records never change. It is safe for concurrent use.
type Catalogue struct {
	fs      disk.FS
	dir     string
	writing sync.Mutex
	records atomic.Pointer[[]Record]
}

// ReadCatalogue loads the catalogue in a folder, up to the first record of which neither file has a good copy. It writes nothing.
func ReadCatalogue(fsys disk.FS, dir string) *Catalogue {
	c := &Catalogue{fs: fsys, dir: dir}
	c.records.Store(new([]Record))
	var files [2]io.ReaderAt
	for i, name := range CatalogueFiles {
		if f, err := fsys.Open(fsys.PathJoin(dir, name)); err == nil {
			defer f.Close()
			files[i] = f
		}
	}
	for c.load(files[0]) || c.load(files[1]) {
	}
	return c
}

// load adds the next record from a file, if that has it.
func (c *Catalogue) load(f io.ReaderAt) bool {
	if f == nil {
		return false
	}
	slot := make([]byte, slotBytes)
	var r Record
	n, _ := f.ReadAt(slot, int64(c.Len())*int64(slotBytes))
	if n < slotBytes || wire.Unmarshal(slot[4:], &r) != nil || !bytes.Equal(slot, r.slot()) || !r.follows(c.Last()) {
		return false
	}
	c.records.Store(new(append(*c.records.Load(), r)))
	return true
}

// Mend writes each file anew unless it holds all the records, and reports whether it did. It also makes them durable.
func (c *Catalogue) Mend() (mended bool, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	var want []byte
	for _, r := range *c.records.Load() {
		want = append(want, r.slot()...)
	}
	for i := 0; i < len(CatalogueFiles) && len(want) > 0 && err == nil; i++ {
		path := c.fs.PathJoin(c.dir, CatalogueFiles[i])
		if c.holds(path, want) {
			continue
		}
		mended, err = true, disk.WriteAnew(c.fs, path, bytes.Clone(want))
	}
	return mended, err
}

func (c *Catalogue) holds(path string, want []byte) bool {
	if _, err := c.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return false
	}
	f, err := c.fs.OpenReadWrite(path, disk.Category)
	if err != nil {
		return false
	}
	defer f.Close()
	got := make([]byte, len(want))
	n, _ := f.ReadAt(got, 0)
	return bytes.Equal(got[:n], want) && f.Sync() == nil && disk.SyncDir(c.fs, c.dir) == nil
}

// Append durably adds the next records.
func (c *Catalogue) Append(records ...Record) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	var data []byte
	previous := c.Last()
	for i := range records {
		if !records[i].follows(previous) {
			return fmt.Errorf("volume %d does not follow the catalogue", records[i].Number)
		}
		data, previous = append(data, records[i].slot()...), &records[i]
	}
	for _, name := range CatalogueFiles {
		f, err := c.fs.OpenReadWrite(c.fs.PathJoin(c.dir, name), disk.Category)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(data, int64(c.Len())*int64(slotBytes))
		if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	if err := disk.SyncDir(c.fs, c.dir); err != nil {
		return err
	}
	c.records.Store(new(append(*c.records.Load(), records...)))
	return nil
}

// Len returns the number of volumes.
func (c *Catalogue) Len() uint64 { return uint64(len(*c.records.Load())) }

// At returns the record of a volume, or nil if there is none with that number.
func (c *Catalogue) At(number uint64) *Record {
	if records := *c.records.Load(); number < uint64(len(records)) {
		return &records[number]
	}
	return nil
}

// Last returns the latest record, or nil.
func (c *Catalogue) Last() *Record { return c.At(c.Len() - 1) }

// Before returns the record before r, or nil.
func (c *Catalogue) Before(r *Record) *Record { return c.At(r.Number - 1) }

// Search returns the first record of which reached is true, as it must be of all later ones, or nil.
func (c *Catalogue) Search(reached func(*Record) bool) *Record {
	records := *c.records.Load()
	return c.At(uint64(sort.Search(len(records), func(i int) bool { return reached(&records[i]) })))
}
