package queue

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// slack is how many erased bytes the file may hold beyond as many as its live ones, before it is compacted.
const slack = 256 << 10

var (
	// ErrDamaged means that a record fails its checksum.
	ErrDamaged = errors.New("a record fails its checksum")
	// ErrNewer means that a later build has written the file, which is left as it is.
	ErrNewer = errors.New("a later build has written it")
)

// A Record is a live record without its body. It never changes.
type Record struct {
	ID    ID
	Key   string
	Label []byte

	// Unreadable says that this is a damaged stretch of the file, which may have been a record. Its Key is made up, and it has no Label.
	Unreadable bool
}

// A place is a record and where it lies.
type place struct {
	Record
	header       header
	offset, size int64
}

// An index is what the file held when this process last had its lock.
type index struct {
	known bool // false before the first scan, and after a write whose outcome is in doubt
	head  ID   // zero if the file has no head
	end   int64
	live  map[string]*place
	bytes int64 // of the live records

	retryAt int64 // after a compaction has failed, the size at which the next is tried
}

// A Tx is the file while it is locked.
type Tx struct {
	disk Disk
	file File
	*index

	call    *call
	checked bool // the index has been held against the file
	touched bool // the head has been written
}

// Get returns the live record of a key.
func (tx *Tx) Get(key string) (Record, bool) {
	p, ok := tx.live[key]
	if !ok {
		return Record{}, false
	}
	return p.Record, true
}

// Len returns the number of live records.
func (tx *Tx) Len() int { return len(tx.live) }

// All returns the live records, in the order in which they were written.
func (tx *Tx) All() []Record {
	all := make([]Record, 0, len(tx.live))
	for _, p := range tx.places() {
		all = append(all, p.Record)
	}
	return all
}

func (tx *Tx) places() []*place {
	return slices.SortedFunc(maps.Values(tx.live), func(a, b *place) int { return cmp.Compare(a.offset, b.offset) })
}

// Body reads the body of a record that Get or All has returned.
func (tx *Tx) Body(r Record) ([]byte, error) { return tx.bodyAt(tx.live[r.Key]) }

func (tx *Tx) bodyAt(p *place) ([]byte, error) {
	if p.Unreadable {
		return nil, ErrDamaged
	}
	sealed := make([]byte, p.header.bodySize)
	if _, err := tx.file.ReadAt(sealed, p.offset+headerSize+int64(p.header.labelSize)); err != nil {
		return nil, err
	}
	body, ok := p.header.open(bodyPart, sealed)
	if !ok {
		return nil, ErrDamaged
	}
	return body, nil
}

// Put durably gives a key a record, in place of any that it has. Whatever fails, the key is left with one of the two.
func (tx *Tx) Put(key string, label, body []byte) (Record, error) {
	if len(key) > math.MaxUint16 {
		return Record{}, fmt.Errorf("a key of %d bytes is too long", len(key))
	}
	if err := tx.touch(); err != nil {
		return Record{}, err
	}
	data, h := newRecord(key, label, body)
	p := &place{Record: Record{ID: h.id, Key: key, Label: label}, header: h, offset: tx.end, size: h.size()}
	old := tx.live[key]
	_, err := tx.file.WriteAt(data, p.offset)
	if err == nil && old != nil {
		err = tx.file.Sync() // or a power cut could keep the erasure, and lose this
	}
	if err != nil {
		tx.known = tx.known && tx.file.Truncate(p.offset) == nil
		return Record{}, err
	}
	if old == nil {
		tx.call.durable, tx.call.put = true, append(tx.call.put, p.ID)
	} else {
		_ = tx.Erase(old.Record) // or else the next scan does
		tx.forget(old)
	}
	tx.end += p.size
	tx.remember(p)
	return p.Record, nil
}

// Erase removes a record, unless its key has another by now. That is durable only after Sync.
func (tx *Tx) Erase(r Record) error {
	p := tx.live[r.Key]
	if p == nil || p.ID != r.ID {
		return nil
	}
	if err := tx.overwrite(p); err != nil {
		return err
	}
	tx.forget(p)
	return nil
}

func (tx *Tx) overwrite(p *place) error {
	if err := tx.touch(); err != nil {
		return err
	}
	data := (&header{kind: kindErased, bodySize: uint32(p.size - headerSize)}).encode()
	if p.Unreadable { // it may hold several headers, and so their secrets
		data = append(data, make([]byte, p.size-headerSize)...)
	}
	_, err := tx.file.WriteAt(data, p.offset)
	tx.known = tx.known && err == nil
	return err
}

// Sync has the call answered only once the whole file is durable. A call that relies on a record which it
// has found needs that too, since the record's writer may have been killed before its own sync.
func (tx *Tx) Sync() error {
	tx.call.durable = true
	if tx.head == (ID{}) {
		return tx.touch()
	}
	return nil
}

// Barrier makes every earlier change durable before any later one. Unlike Sync, it is not shared with other calls.
func (tx *Tx) Barrier() error { return tx.file.Sync() }

func (x *index) remember(p *place) {
	x.live[p.Key] = p
	x.bytes += p.size
}

func (x *index) forget(p *place) {
	if x.live[p.Key] == p {
		delete(x.live, p.Key)
		x.bytes -= p.size
	}
}

// touch writes a new head before the first change, which tells every other handle to scan the file again.
// A file gets its first head only once its name is durable, so later writers need not sync the folder.
func (tx *Tx) touch() error {
	if tx.touched {
		return nil
	}
	if tx.head == (ID{}) {
		if err := tx.disk.SyncDir(); err != nil {
			return err
		}
	}
	head := header{kind: kindHead, id: newID()}
	if _, err := tx.file.WriteAt(head.encode(), 0); err != nil {
		tx.known = false
		return err
	}
	tx.head, tx.touched = head.id, true
	return nil
}

// refresh scans the file, unless the index is known to match it.
func (tx *Tx) refresh() error {
	if tx.checked && tx.known {
		return nil
	}
	size, err := tx.file.Size()
	if err != nil {
		return err
	}
	first, ok, err := tx.headerAt(0, size)
	if err != nil {
		return err
	}
	var head ID
	if ok && first.kind == kindHead {
		head = first.id
	}
	tx.checked = true
	if tx.known && head != (ID{}) && head == tx.head && size == tx.end {
		return nil
	}
	*tx.index = index{head: head, end: headerSize, live: make(map[string]*place)}
	tx.touched = false
	err = tx.scan(size)
	tx.known = err == nil
	return err
}

// headerAt returns false if there is no sound header at an offset.
func (tx *Tx) headerAt(offset, size int64) (_ header, ok bool, _ error) {
	if offset+headerSize > size {
		return header{}, false, nil
	}
	b := make([]byte, headerSize)
	if _, err := tx.file.ReadAt(b, offset); err != nil {
		return header{}, false, err
	}
	h, ok := decodeHeader(b)
	if ok && h.version != version {
		return header{}, false, ErrNewer
	}
	return h, ok, nil
}

// scan fills the index, and finishes what a killed writer left half done.
func (tx *Tx) scan(size int64) error {
	var replaced []*place
	for {
		p, err := tx.placeAt(tx.end, size)
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		tx.end += p.size
		if p.header.kind == kindErased {
			continue
		}
		old := tx.live[p.Key]
		if old == nil {
			tx.remember(p)
			continue
		}
		// A replacement was cut short. If its record is torn, it was never acknowledged, and the old one stands.
		_, err = tx.bodyAt(p)
		switch {
		case err == nil:
			replaced = append(replaced, old)
			tx.forget(old)
			tx.remember(p)
		case errors.Is(err, ErrDamaged):
			replaced = append(replaced, p)
		default:
			return err
		}
	}
	if size > tx.end { // a record that was never written whole, and so never acknowledged
		if err := tx.file.Truncate(tx.end); err != nil {
			return err
		}
	}
	if len(replaced) == 0 {
		return nil
	}
	err := tx.file.Sync() // as in Put
	for i := 0; i < len(replaced) && err == nil; i++ {
		err = tx.overwrite(replaced[i])
	}
	return err
}

// placeAt returns the record or the damaged stretch that begins at an offset, or io.EOF if the file ends inside it.
func (tx *Tx) placeAt(offset, size int64) (*place, error) {
	h, ok, err := tx.headerAt(offset, size)
	p := &place{header: h, offset: offset, size: h.size()}
	switch {
	case err != nil:
		return nil, err
	case offset+p.size > size:
		return nil, io.EOF
	case ok && h.kind == kindErased:
		return p, nil
	case ok && h.kind == kindLive:
		sealed := make([]byte, h.labelSize)
		if _, err := tx.file.ReadAt(sealed, offset+headerSize); err != nil {
			return nil, err
		}
		if key, label, ok := h.openLabel(sealed); ok {
			p.Record = Record{ID: h.id, Key: key, Label: label}
			return p, nil
		}
	default:
		for ok = false; !ok && offset+p.size+headerSize <= size; {
			_, ok, err = tx.headerAt(offset+p.size, size)
			if err != nil {
				return nil, err
			} else if !ok {
				p.size += headerSize
			}
		}
	}
	return p, tx.nameUnreadable(p)
}

// nameUnreadable gives a damaged stretch an ID and a key that every process agrees on, wherever compaction moves it.
func (tx *Tx) nameUnreadable(p *place) error {
	first := make([]byte, headerSize)
	if _, err := tx.file.ReadAt(first, p.offset); err != nil {
		return err
	}
	sum := sha256.Sum256(first)
	p.Record = Record{ID: ID(sum[:]), Key: fmt.Sprintf("sealed/damaged/%x", sum[:len(ID{})]), Unreadable: true}
	return nil
}

// untidy reports whether the file holds enough that is erased to be cut back or compacted.
func (tx *Tx) untidy() bool {
	if !tx.known || !tx.touched {
		return false
	}
	erased := tx.end - headerSize - tx.bytes
	return len(tx.live) == 0 && erased > 0 || erased > tx.bytes+slack && tx.end >= tx.retryAt
}

// tidy must be the last use of the file. If it fails, the file is only larger than it need be.
func (tx *Tx) tidy() {
	if len(tx.live) == 0 {
		tx.known = tx.file.Truncate(headerSize) == nil
		tx.end, tx.retryAt = headerSize, 0
		return
	}
	// The new file has no head, so that whoever locks it next scans it, and makes its name durable before writing.
	err := tx.disk.Replace(tx.file, func(next io.Writer) error {
		_, err := next.Write(make([]byte, headerSize))
		for _, p := range tx.places() {
			if err == nil {
				_, err = io.Copy(next, io.NewSectionReader(tx.file, p.offset, p.size))
			}
		}
		return err
	})
	if err != nil {
		tx.retryAt = tx.end + slack
	}
}
