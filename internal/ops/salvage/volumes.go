package salvage

import (
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

// Archives are read with no catalogue, since every node's may be lost, and operators may end their volumes at different blocks.
// Each copy of each file stands for itself, with the heights that it says it has.

// A listedFile is one copy of one file of a volume.
type listedFile struct {
	path        string
	size        int64
	kind        volume.Kind
	first, last uint64 // it has nothing of any other height
}

// volumes are the files of all archives, of which only those for one stretch of heights are open.
type volumes struct {
	listed   []*listedFile
	open     []*openFile
	from, to uint64 // the stretch, or zeros
}

func (r *Remains) addArchive(ctx context.Context, dir string, warn func(error)) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		kind, named := kindOf(filepath.Base(filepath.Dir(path)))
		if err == nil && named && !entry.IsDir() && !strings.HasSuffix(path, disk.DraftSuffix) {
			err = r.addFile(ctx, path, kind)
		}
		if err != nil {
			warn(fmt.Errorf("reading %s: %w", path, err))
		}
		return ctx.Err() // which the run reports
	})
}

func kindOf(name string) (volume.Kind, bool) {
	for kind := volume.Common; kind < quorum.MaxSeats; kind++ {
		if filepath.Ext(name) == "."+kind.String() {
			return kind, true
		}
	}
	return 0, false
}

func (r *Remains) addFile(ctx context.Context, path string, kind volume.Kind) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	l := &listedFile{path: path, size: info.Size(), kind: kind, last: math.MaxUint64}
	f, err := l.open(ctx)
	if err != nil {
		return err
	}
	lastPage := f.PageOf(volume.BlockKey(math.MaxUint64))
	if lastPage < 0 {
		return nil // a seat's file of a volume with no trades
	}
	// Every key of a height h is below that of the block h + 1.
	startOf := func(page int) uint64 {
		return uint64(sort.Search(math.MaxInt, func(h int) bool { return f.PageOf(volume.BlockKey(uint64(h)+1)) >= page }))
	}
	l.first = startOf(0)
	r.volumes.listed = append(r.volumes.listed, l)
	r.noteClaim(startOf(lastPage), path)
	pages, err := f.Read(ctx, lastPage, 0)
	if err != nil {
		return err // its other pages may still serve
	}
	if key, _ := pages[0].Floor(volume.BlockKey(math.MaxUint64)); len(key) >= len(volume.BlockKey(0)) {
		l.last = binary.BigEndian.Uint64(key[1:])
		r.noteClaim(l.last, path)
	}
	return nil
}

// open keeps no descriptor, because a height may have thousands of files.
func (l *listedFile) open(ctx context.Context) (*volume.File, error) {
	return volume.Open(ctx, func(_ context.Context, buf []byte, offset int64) error {
		f, err := os.Open(l.path)
		if err != nil {
			return err
		}
		defer f.Close()
		_, err = f.ReadAt(buf, offset)
		return err
	}, l.size)
}

// at returns the files that may have something of a height.
func (v *volumes) at(ctx context.Context, height uint64) []*openFile {
	if v.from <= height && height <= v.to {
		return v.open
	}
	before := make(map[*listedFile]*openFile)
	for _, f := range v.open {
		before[f.listedFile] = f
	}
	v.open, v.from, v.to = nil, 0, math.MaxUint64
	for _, l := range v.listed {
		switch {
		case l.last < height:
			v.from = max(v.from, l.last+1)
		case l.first > height:
			v.to = min(v.to, l.first-1)
		default:
			v.from, v.to = max(v.from, l.first), min(v.to, l.last)
			if f := before[l]; f != nil {
				v.open = append(v.open, f)
			} else if file, err := l.open(ctx); err == nil {
				v.open = append(v.open, &openFile{listedFile: l, file: file})
			}
		}
	}
	return v.open
}

// An openFile keeps the last page that was read from it.
type openFile struct {
	*listedFile
	file *volume.File

	mu     sync.Mutex
	number int
	page   volume.Page
}

// get returns nil unless the file has a good page with the key.
func (f *openFile) get(ctx context.Context, key []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	number := f.file.PageOf(key)
	if number < 0 {
		return nil
	}
	if f.page == nil || number != f.number {
		pages, err := f.file.Read(ctx, number, 0)
		if err != nil {
			return nil
		}
		f.number, f.page = number, pages[0]
	}
	return f.page.Get(key)
}

// archived is the source that some files of volumes make together.
type archived struct {
	ctx    context.Context
	ledger digest.Hash
	files  []*openFile
}

// values yields what the files of the kinds from one to another have under a key.
func (a *archived) values(from, to volume.Kind, key []byte) iter.Seq2[*openFile, []byte] {
	return func(yield func(*openFile, []byte) bool) {
		for _, f := range a.files {
			if f.kind < from || f.kind > to {
				continue
			}
			if value := f.get(a.ctx, key); value != nil && !yield(f, value) {
				return
			}
		}
	}
}

func (a *archived) blocks(chain *ledger.Chain) iter.Seq2[*ledger.Block, string] {
	key := volume.BlockKey(chain.Tip.Height + 1)
	return func(yield func(*ledger.Block, string) bool) {
		for f, value := range a.values(volume.Common, volume.Common, key) {
			unsealed, err := volume.DecodeBlock(value)
			if err != nil {
				continue
			}
			for _, value := range a.values(volume.Seals, volume.Seals, key) {
				b := &ledger.Block{Header: unsealed.Header, Body: unsealed.Body}
				if wire.Unmarshal(value, &b.Seal) == nil && !yield(b, f.path) {
					return
				}
			}
		}
	}
}

func (a *archived) manifests(height uint64, id batch.ID) iter.Seq[*batch.Manifest] {
	return func(yield func(*batch.Manifest) bool) {
		for _, value := range a.values(volume.Common, volume.Common, volume.BatchKey(height, id)) {
			if m := new(batch.Manifest); wire.Unmarshal(value, m) == nil && !yield(m) {
				return
			}
		}
	}
}

func (a *archived) columns(height uint64, id batch.ID, m *batch.Manifest) iter.Seq[[]batch.Column] {
	return func(yield func([]batch.Column) bool) {
		for f, value := range a.values(0, volume.Kind(m.Size()-1), volume.BatchKey(height, id)) {
			if columns, err := volume.CheckColumns(a.ledger, m, int(f.kind), value); err == nil && !yield(columns) {
				return
			}
		}
	}
}
