// Package cold reads the history that a node has dropped, from archives that it does not believe.
//
// Headers, bodies and manifests are checked against the catalogue, seals against their epoch's committee,
// and columns against their manifest. After a bad page the other copies are tried, and then the other archive.
// So a read returns the truth or an error, and no error says that something does not exist.
package cold

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// siteTimeout is how long a read stays with one archive while there is another to try.
	siteTimeout = 2 * time.Second

	// The caches fill only on a node from which old trades are read.
	pageCacheBytes  = 8 << 20
	tableCacheBytes = 16 << 20
	bytesPerPageRef = 140
	keptCommittees  = 16
	keptPlaces      = 1 << 14
)

var errNoCopy = errors.New("no copy is there")

// A Reader is safe for concurrent use. Values that it returns are shared: do not change them.
type Reader struct {
	Catalogue *volume.Catalogue
	Sites     []*Site
	Kept      *Kept // or nil

	ledger     digest.Hash
	founders   *committee.Committee
	files      *recent.LRU[fileKey, openFile] // the copy that served last
	pages      *recent.LRU[digest.Hash, volume.Page]
	committees *recent.LRU[uint64, *committee.Committee]
	// places has the version at which the next search among a file's copies begins. A bad
	// sibling can put more junk than one read has the time to try, and nobody may delete it.
	places *recent.LRU[File, string]

	mu     sync.Mutex
	doubts map[File]bool
}

// A File is one file of a volume in one archive.
type File struct {
	Site   *Site
	Volume uint64
	Kind   volume.Kind
}

type fileKey struct {
	volume uint64
	kind   volume.Kind
}

type openFile struct {
	*volume.File
	site *Site
	sole bool // the site listed no other copy
}

// NewReader returns a Reader of the volumes in a catalogue.
func NewReader(g *genesis.Genesis, catalogue *volume.Catalogue, archives ...archive.Archive) *Reader {
	r := &Reader{
		Catalogue: catalogue, ledger: g.ID(), founders: g.Founders(), doubts: make(map[File]bool),
		files: recent.NewLRU[fileKey, openFile](tableCacheBytes), pages: recent.NewLRU[digest.Hash, volume.Page](pageCacheBytes),
		committees: recent.NewLRU[uint64, *committee.Committee](keptCommittees), places: recent.NewLRU[File, string](keptPlaces),
	}
	for _, a := range archives {
		r.Sites = append(r.Sites, &Site{Archive: a, ledger: r.ledger})
	}
	return r
}

// Without returns a Reader that passes over some archives, and shares r's caches.
func (r *Reader) Without(away map[*Site]bool) *Reader {
	sites := slices.DeleteFunc(slices.Clone(r.Sites), func(s *Site) bool { return away[s] })
	if len(sites) == len(r.Sites) || len(sites) == 0 {
		return r
	}
	return &Reader{
		Catalogue: r.Catalogue, Sites: sites, Kept: r.Kept, ledger: r.ledger, founders: r.founders, doubts: make(map[File]bool),
		files: r.files, pages: r.pages, committees: r.committees, places: r.places,
	}
}

// MayBeUnmounted reports whether one of the archives is a folder that shows no label. What that lacks may return with its mount.
func (r *Reader) MayBeUnmounted(ctx context.Context) bool {
	return slices.ContainsFunc(r.Sites, func(s *Site) bool {
		folder, is := s.Archive.(*archive.Folder)
		return is && folder.CheckKeeps(ctx) != nil
	})
}

// TakeDoubts returns the files of which reads have found no good copy since the last call.
func (r *Reader) TakeDoubts() map[File]bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	doubts := r.doubts
	r.doubts = make(map[File]bool)
	return doubts
}

// ClearDoubt forgets the reads that have missed a file, since it has been found whole after them.
func (r *Reader) ClearDoubt(f File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.doubts, f)
}

// withFile calls use with one copy of a file after another, until it succeeds. Unless the caller
// is patient, it leaves a slow archive for the next.
func (r *Reader) withFile(ctx context.Context, v *volume.Record, k volume.Kind, patient bool, use func(context.Context, *volume.File) error) error {
	if v == nil || len(r.Sites) == 0 {
		return errors.New("the catalogue has no such volume, or no archive is set")
	}
	last, _ := r.files.Get(fileKey{v.Number, k})
	rank := func(s *Site) int {
		switch {
		case !s.Up():
			return 2
		case s != last.site:
			return 1
		}
		return 0
	}
	sites := slices.Clone(r.Sites)
	if r.Kept.has(v.Number) {
		sites = append(sites, &r.Kept.Site)
	}
	slices.SortStableFunc(sites, func(a, b *Site) int { return rank(a) - rank(b) })
	var failures error
	for i, site := range sites {
		attempt, cancel := ctx, func() {}
		if i < len(sites)-1 && !patient {
			attempt, cancel = context.WithTimeout(ctx, siteTimeout)
		}
		err := errNoCopy
		if last.site == site {
			err = use(attempt, last.File)
		}
		// A read that was given up says nothing against the copy. Opening that again would add to the load of a slow archive.
		if err != nil && attempt.Err() == nil {
			err = r.trySite(attempt, site, v, k, use)
		} else if err != nil && last.site == site && !last.sole && errors.Is(attempt.Err(), context.DeadlineExceeded) {
			r.files.Remove(fileKey{v.Number, k}) // it may hang for good, and hide a copy that does not
		}
		cancel()
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err, ctx.Err())
	}
	return fmt.Errorf("the file %v of volume %d: %w", k, v.Number, failures)
}

func (r *Reader) trySite(ctx context.Context, site *Site, v *volume.Record, k volume.Kind, use func(context.Context, *volume.File) error) error {
	key := fileKey{v.Number, k}
	r.files.Remove(key)
	file, failure := File{site, v.Number, k}, errNoCopy
	if c, known := site.Pinned(v, k); known {
		attempt, cancel := context.WithTimeout(ctx, siteTimeout) // it may hang, and must not hide a copy that does not
		defer cancel()
		f, err := site.Open(attempt, v, k, c)
		if err == nil {
			if err = use(attempt, f); err == nil || ctx.Err() != nil {
				r.files.Put(key, openFile{f, site, false}, (8+f.Pages())*bytesPerPageRef)
			}
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
	copies, err := site.Copies(ctx, v, k)
	if err != nil {
		return err
	}
	place, _ := r.places.Get(file)
	first := max(0, slices.IndexFunc(copies, func(c archive.Copy) bool { return c.Version == place }))
	copies = slices.Concat(copies[first:], copies[:first])
	for i, c := range copies {
		f, err := site.Open(ctx, v, k, c)
		if err == nil {
			if err = use(ctx, f); err == nil || ctx.Err() != nil {
				r.files.Put(key, openFile{f, site, len(copies) == 1}, (8+f.Pages())*bytesPerPageRef)
			}
		}
		if err == nil {
			return nil
		}
		// A copy that used up a whole read is passed over too, but not one that had only the rest of the time.
		if len(copies) > 1 && (ctx.Err() == nil || i == 0 && errors.Is(ctx.Err(), context.DeadlineExceeded)) {
			r.places.Put(file, copies[(i+1)%len(copies)].Version, 1)
		}
		if ctx.Err() != nil {
			return err
		}
		if errors.Is(err, volume.ErrFalse) {
			site.FalseCopies.Add(1)
		}
		failure = err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.Sites, site) {
		r.doubts[file] = true
	}
	return fmt.Errorf("%v: %w", site, failure)
}

// withPage is withFile for the page on which a key belongs.
func (r *Reader) withPage(ctx context.Context, v *volume.Record, k volume.Kind, key []byte, use func(volume.Page) error) error {
	return r.withFile(ctx, v, k, false, func(ctx context.Context, f *volume.File) error {
		at := f.PageOf(key)
		if at < 0 {
			return use(nil)
		}
		page, ok := r.pages.Get(f.Hash(at))
		if !ok {
			pages, err := f.Read(ctx, at, 0)
			if err != nil {
				return err
			}
			page = pages[0]
			r.pages.Put(f.Hash(at), page, len(page))
		}
		return use(page)
	})
}

func (r *Reader) volumeAt(height uint64) *volume.Record {
	return r.Catalogue.Search(func(v *volume.Record) bool { return v.LastHeight >= height })
}

// common returns a value of a common file.
func (r *Reader) common(ctx context.Context, v *volume.Record, key []byte) (value []byte, err error) {
	err = r.withPage(ctx, v, volume.Common, key, func(p volume.Page) error {
		value = p.Get(key)
		return nil
	})
	if err == nil && value == nil {
		err = fmt.Errorf("volume %d lacks the key %x", v.Number, key)
	}
	return value, err
}

// Unsealed returns the block at a height without its seal, which the catalogue makes needless for the node itself.
func (r *Reader) Unsealed(ctx context.Context, height uint64) (*ledger.Block, error) {
	value, err := r.common(ctx, r.volumeAt(height), volume.BlockKey(height))
	if err != nil {
		return nil, err
	}
	return volume.DecodeBlock(value)
}

// Block returns the block at a height, with a valid seal.
func (r *Reader) Block(ctx context.Context, height uint64) (*ledger.Block, error) {
	b, err := r.Unsealed(ctx, height)
	if err != nil {
		return nil, err
	}
	c, err := r.Committee(ctx, b.Header.Epoch)
	if err != nil {
		return nil, err
	}
	key := volume.BlockKey(height)
	return b, r.withPage(ctx, r.volumeAt(height), volume.Seals, key, func(p volume.Page) (err error) {
		b.Seal, err = volume.CheckSeal(r.ledger, c, &b.Header, p.Get(key))
		return err
	})
}

// Committee returns that of an epoch which began within the catalogue's volumes.
func (r *Reader) Committee(ctx context.Context, epoch uint64) (*committee.Committee, error) {
	if epoch == 0 {
		return r.founders, nil
	}
	if c, ok := r.committees.Get(epoch); ok {
		return c, nil
	}
	// The block that closed the epoch before is in the last volume that begins no later than that epoch.
	v := r.Catalogue.Last()
	if after := r.Catalogue.Search(func(v *volume.Record) bool { return v.FirstEpoch >= epoch }); after != nil {
		v = r.Catalogue.Before(after)
	}
	height, err := r.common(ctx, v, volume.ClosingKey(epoch-1))
	if err != nil {
		return nil, err
	}
	b, err := r.Unsealed(ctx, binary.BigEndian.Uint64(height))
	if err != nil {
		return nil, err
	}
	c := wire.Clone(b.Body.Next)
	r.committees.Put(epoch, c, 1)
	return c, nil
}

// HeightOf returns the height of the block that gave out a position.
func (r *Reader) HeightOf(ctx context.Context, position uint64) (height uint64, err error) {
	v, key := r.Catalogue.Search(func(v *volume.Record) bool { return v.EndPosition > position }), volume.PositionKey(max(position, 1))
	err = r.withPage(ctx, v, volume.Common, key, func(p volume.Page) error {
		_, value := p.Floor(key)
		height = binary.BigEndian.Uint64(value)
		return nil
	})
	return height, err
}

// Manifest returns that of a batch, given the height of the first block that lists it.
func (r *Reader) Manifest(ctx context.Context, height uint64, id batch.ID) (*batch.Manifest, error) {
	value, err := r.common(ctx, r.volumeAt(height), volume.BatchKey(height, id))
	if err != nil {
		return nil, err
	}
	m := new(batch.Manifest)
	return m, wire.Unmarshal(value, m)
}

// Columns returns what a seat keeps of a batch, given the height of the first block that lists it.
func (r *Reader) Columns(ctx context.Context, height uint64, id batch.ID, seat int) (columns []batch.Column, err error) {
	m, err := r.Manifest(ctx, height, id)
	if err != nil {
		return nil, err
	}
	key := volume.BatchKey(height, id)
	err = r.withPage(ctx, r.volumeAt(height), volume.Kind(seat), key, func(p volume.Page) (err error) {
		value := p.Get(key)
		if value == nil { // which is right if the batch is written off
			return fmt.Errorf("it has no column of batch %v", id)
		}
		columns, err = volume.CheckColumns(r.ledger, m, seat, value)
		return err
	})
	return columns, err
}

// Recall returns what a node's index holds of a volume, and the volume's closing blocks.
func (r *Reader) Recall(ctx context.Context, number uint64) (x *volume.Index, closings []*ledger.Block, err error) {
	v := r.Catalogue.At(number)
	err = r.withFile(ctx, v, volume.Common, true, func(ctx context.Context, f *volume.File) (err error) {
		x, err = volume.ReadIndex(ctx, v, f)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	for _, height := range x.Closings {
		b, err := r.Block(ctx, height)
		if err != nil {
			return nil, nil, err
		}
		closings = append(closings, b)
	}
	return x, closings, nil
}

// Table returns that of a volume's common file.
func (r *Reader) Table(ctx context.Context, number uint64) (table []byte, err error) {
	err = r.withFile(ctx, r.Catalogue.At(number), volume.Common, false, func(_ context.Context, f *volume.File) error {
		table = f.Table()
		return nil
	})
	return table, err
}

// Pages returns up to count pages of a volume's common file, end to end, as far as they fit in so many bytes.
func (r *Reader) Pages(ctx context.Context, number uint64, first, count, bytes int) (data []byte, err error) {
	err = r.withFile(ctx, r.Catalogue.At(number), volume.Common, false, func(ctx context.Context, f *volume.File) error {
		if first >= f.Pages() {
			return nil
		}
		pages, err := f.Read(ctx, first, bytes)
		data = slices.Concat(pages[:min(count, len(pages))]...)
		return err
	})
	return data, err
}
