// Package volume packs a stretch of history into immutable files, and reads them back without
// believing whoever kept them. docs/spec/archive.md has the formats.
//
// A volume has a common file, which every node computes alike, a file of seals, and a file of
// columns for each seat. Each file is sorted keys and values in pages, and then a table of the pages' hashes.
// A node's [Catalogue] holds the hash of each common file's table. Seals and columns prove themselves.
package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"sort"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

const (
	// pageBytes is the size at which a page ends. Its last value may take it further.
	pageBytes = 64 << 10
	// maxPage leaves room for the columns that prove a forgery in the largest batch.
	maxPage = 5 << 20
	// maxPages is several times what the largest file has.
	maxPages = 1 << 15
	maxKey   = 64
	maxTable = 5 + maxPages*(maxKey+40)

	// footerBytes is the size of the table's length, with which a file ends.
	footerBytes = 4
	// tailBytes is how much of a file's end is read at first. It holds the table of a full volume.
	tailBytes = 192 << 10
)

// ErrFalse means that bytes are not those of the volume.
var ErrFalse = errors.New("it is damaged or forged")

// A pageRef is a page's entry in the table.
type pageRef struct {
	first []byte // key
	size  int
	hash  digest.Hash

	offset int64 // follows from the sizes
}

func (p *pageRef) Code(c *wire.Codec) {
	c.Bytes(&p.first, maxKey)
	c.Int(&p.size, maxPage)
	p.hash.Code(c)
}

type table []pageRef

func (t *table) Code(c *wire.Codec) {
	c.Version(1)
	wire.List(c, (*[]pageRef)(t), maxPages)
}

// A Writer writes one file. Its first error is kept for Close.
type Writer struct {
	to    io.Writer
	page  []byte
	table table
	size  int64
	err   error

	value []byte // for encode
}

// NewWriter returns a Writer that writes whole pages to w.
func NewWriter(w io.Writer) *Writer { return &Writer{to: w} }

// Put adds a value under a key that sorts after all earlier ones. It keeps neither.
func (w *Writer) Put(key, value []byte) error {
	if len(w.page) == 0 {
		w.table = append(w.table, pageRef{first: bytes.Clone(key)})
	}
	w.page = append(append(w.page, byte(len(key))), key...)
	w.page = append(binary.AppendUvarint(w.page, uint64(len(value))), value...)
	if len(w.page) >= pageBytes {
		w.endPage()
	}
	return w.err
}

// encode is Put for a value that has yet to be encoded. It returns the size of that.
func (w *Writer) encode(key []byte, v wire.Value) (int, error) {
	w.value = wire.Append(w.value[:0], v)
	return len(w.value), w.Put(key, w.value)
}

func (w *Writer) endPage() {
	if len(w.page) == 0 {
		return
	}
	ref := &w.table[len(w.table)-1]
	ref.size = len(w.page)
	ref.hash = digest.Sum(digest.VolumePage, w.page)
	w.write(w.page)
	w.page = w.page[:0]
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.to.Write(data)
	}
	w.size += int64(len(data))
}

// Close writes the table, and returns its hash and the size of the file.
func (w *Writer) Close() (root digest.Hash, size int64, err error) {
	w.endPage()
	data := wire.Marshal(&w.table)
	root = digest.Sum(digest.VolumeTable, data)
	w.write(binary.BigEndian.AppendUint32(data, uint32(len(data))))
	return root, w.size, w.err
}

// A ReadFunc fills buf from an offset of a file. It need not be honest.
type ReadFunc func(ctx context.Context, buf []byte, offset int64) error

// A File is an open file, whose pages are checked against its table as they are read.
// The table is as true as the caller knows Root to be. A File is safe for concurrent use.
type File struct {
	Root      digest.Hash
	read      ReadFunc
	table     table
	pageBytes int64
}

// Open reads the table of a file of some size.
func Open(ctx context.Context, read ReadFunc, size int64) (*File, error) {
	if size < footerBytes {
		return nil, fmt.Errorf("a file of %d bytes: %w", size, ErrFalse)
	}
	tail := make([]byte, min(size, tailBytes))
	if err := read(ctx, tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	end := len(tail) - footerBytes
	length := int64(binary.BigEndian.Uint32(tail[end:]))
	if length > min(maxTable, size-footerBytes) {
		return nil, fmt.Errorf("a table of %d bytes: %w", length, ErrFalse)
	}
	data := make([]byte, length)
	if length <= int64(end) {
		copy(data, tail[end-int(length):])
	} else if err := read(ctx, data, size-footerBytes-length); err != nil {
		return nil, err
	}
	f, err := parseTable(data)
	if err != nil {
		return nil, err
	}
	if f.pageBytes+length+footerBytes != size {
		return nil, fmt.Errorf("its pages do not add up to its size: %w", ErrFalse)
	}
	f.read = read
	return f, nil
}

// FromTable returns the file whose table has a known root. It cannot read pages, but can check them.
func FromTable(data []byte, root digest.Hash) (*File, error) {
	if digest.Sum(digest.VolumeTable, data) != root {
		return nil, fmt.Errorf("the table: %w", ErrFalse)
	}
	return parseTable(data)
}

// Table returns what FromTable takes.
func (f *File) Table() []byte { return wire.Marshal(&f.table) }

func parseTable(data []byte) (*File, error) {
	f := &File{Root: digest.Sum(digest.VolumeTable, data)}
	if err := wire.Unmarshal(data, &f.table); err != nil {
		return nil, fmt.Errorf("its table: %v: %w", err, ErrFalse)
	}
	for i := range f.table {
		// Keys out of order would let a file pass a check in sequence, and then fail a search.
		if f.table[i].size == 0 || i > 0 && bytes.Compare(f.table[i-1].first, f.table[i].first) >= 0 {
			return nil, fmt.Errorf("its table is out of order: %w", ErrFalse)
		}
		f.table[i].offset = f.pageBytes
		f.pageBytes += int64(f.table[i].size)
	}
	return f, nil
}

// Pages returns the number of pages.
func (f *File) Pages() int { return len(f.table) }

// PageOf returns the page that has a key, or the greatest one below it. It is -1 if all keys are greater.
func (f *File) PageOf(key []byte) int {
	return sort.Search(len(f.table), func(i int) bool { return bytes.Compare(f.table[i].first, key) > 0 }) - 1
}

// Hash returns that of a page.
func (f *File) Hash(page int) digest.Hash { return f.table[page].hash }

// Span counts a page, and the next ones for as long as all fit in so many bytes.
func (f *File) Span(page, bytes int) int {
	end, size := page+1, f.table[page].size
	for ; end < len(f.table) && size+f.table[end].size <= bytes; end++ {
		size += f.table[end].size
	}
	return end - page
}

// Read returns the pages that Span counts. It makes one read.
func (f *File) Read(ctx context.Context, page, bytes int) ([]Page, error) {
	count := f.Span(page, bytes)
	data := make([]byte, f.size(page, count))
	if err := f.read(ctx, data, f.table[page].offset); err != nil {
		return nil, err
	}
	return f.Check(page, count, data)
}

func (f *File) size(page, count int) int {
	last := &f.table[page+count-1]
	return int(last.offset-f.table[page].offset) + last.size
}

// Check divides data into so many pages from one on, and fails with ErrFalse unless it is exactly those.
func (f *File) Check(page, count int, data []byte) (pages []Page, _ error) {
	if len(data) != f.size(page, count) {
		return nil, fmt.Errorf("page %d: %w", page, ErrFalse)
	}
	for i, ref := range f.table[page : page+count] {
		if digest.Sum(digest.VolumePage, data[:ref.size]) != ref.hash {
			return nil, fmt.Errorf("page %d: %w", page+i, ErrFalse)
		}
		pages, data = append(pages, data[:ref.size:ref.size]), data[ref.size:]
	}
	return pages, nil
}

// A Page is some keys and values.
type Page []byte

// All yields the page's keys and values, up to any that is malformed.
func (p Page) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := []byte(p); len(rest) > 0 && int(rest[0]) < len(rest); {
			key, after := rest[1:1+int(rest[0])], rest[1+int(rest[0]):]
			length, width := binary.Uvarint(after)
			if width <= 0 || length > uint64(len(after)-width) {
				return
			}
			end := width + int(length)
			if !yield(key, after[width:end:end]) {
				return
			}
			rest = after[end:]
		}
	}
}

// Floor returns the entry with the greatest key that is not above a given one, or nils.
func (p Page) Floor(key []byte) (found, value []byte) {
	for k, v := range p.All() {
		if bytes.Compare(k, key) > 0 {
			break
		}
		found, value = k, v
	}
	return found, value
}

// Get returns the value of a key, or nil.
func (p Page) Get(key []byte) []byte {
	if found, value := p.Floor(key); bytes.Equal(found, key) {
		return value
	}
	return nil
}

// readAhead is how much a Cursor reads at once.
const readAhead = 1 << 20

// A Cursor reads a file from front to back in few requests. It is not safe for concurrent use.
type Cursor struct {
	file  *File
	first int
	pages []Page
}

// Cursor returns a new one.
func (f *File) Cursor() *Cursor { return &Cursor{file: f} }

// Page returns one page.
func (c *Cursor) Page(ctx context.Context, page int) (Page, error) {
	if page < c.first || page >= c.first+len(c.pages) {
		pages, err := c.file.Read(ctx, page, readAhead)
		if err != nil {
			return nil, err
		}
		c.first, c.pages = page, pages
	}
	return c.pages[page-c.first], nil
}

// Get returns the value of a key, or nil if the file has none.
func (c *Cursor) Get(ctx context.Context, key []byte) ([]byte, error) {
	at := c.file.PageOf(key)
	if at < 0 {
		return nil, nil
	}
	page, err := c.Page(ctx, at)
	return page.Get(key), err
}
