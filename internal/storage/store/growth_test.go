package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

var growth = flag.Bool("growth", false, "measure what a node's disk and the archives take for each trade")

const (
	growthSeats, growthOperators = 64, 10
	growthTradeBytes             = 2048
	growthVolumeTrades           = 3996
	volumesPerEpoch              = 10
)

// A grower repeats real blocks for 64 seats, with new IDs.
type grower struct {
	*Store
	random
	t         testing.TB
	catalogue *volume.Catalogue
	model     *ledger.Block
	closing   *ledger.Block
	state     []byte
	offers    []ledger.Offer
	column    []batch.Column
	perSecond int

	archived int64
	packing  time.Duration
}

func newGrower(t testing.TB, l *ledgertest.Ledger, batches, trades, perSecond int) *grower {
	g := &grower{t: t, random: newRandom(1), closing: l.Closing(l.State.Committee.Epoch - 1), state: wire.Marshal(l.State), perSecond: perSecond}
	for range batches {
		var drafts []*share.Draft
		for range trades {
			d, err := share.NewDraft(l.Member, l.State.Ledger, l.Member.Address(), make([]byte, growthTradeBytes), time.Now(), g.source)
			must(t, err)
			drafts = append(drafts, d)
		}
		g.offers = append(g.offers, l.Offer(nil, drafts...))
	}
	g.column = []batch.Column{l.Column(g.offers[0].Certificate.Batch, 30)}
	signers := l.Signers()
	clear(signers[43:])
	g.model, _ = l.Compose(ledger.Proposal{Offers: g.offers}, signers)
	var err error
	g.Store, err = OpenWith(disk.OS, t.TempDir(), Options{VolumeBytes: 1 << 20})
	must(t, err)
	t.Cleanup(func() { g.Close() })
	g.catalogue = volume.ReadCatalogue(disk.OS, g.dir)
	return g
}

func (g *grower) add(model *ledger.Block) {
	b := wire.Clone(model)
	b.Header.Epoch, b.Header.Height, b.Header.First = g.sitting(), g.height()+1, g.nextPosition()
	for i := range b.Body.Entries {
		m, id := *g.offers[i].Manifest, batch.ID(g.bytes(32))
		m.Epoch, m.Commitments, b.Body.Entries[i].Certificate.Batch = b.Header.Epoch, bytes.Clone(m.Commitments), id
		for j := range m.Count {
			commitment := m.Commitments[j*m.Form.CommitmentSize():]
			binary.BigEndian.PutUint32(commitment, uint32(225_000_000+b.Header.First/uint64(8*g.perSecond)))
			g.source.Read(commitment[5:21])
			g.source.Read(commitment[69:85]) // the serial of a keyed trade
		}
		must(g.t, errors.Join(g.PutManifest(id, &m), g.PutColumns(id, g.column)))
	}
	must(g.t, g.Append(b))
}

// A storeSource is a volume.Source.
type storeSource struct{ *Loan }

func (s storeSource) Manifest(_ uint64, id batch.ID) (*batch.Manifest, error) {
	return s.Loan.Manifest(id)
}
func (s storeSource) Columns(_ uint64, id batch.ID) ([]batch.Column, error) {
	return s.Loan.Columns(id)
}
func (s storeSource) FirstOrdered(id batch.ID) (uint64, error) { return s.store.FirstOrdered(id), nil }

// growTo adds volumes, packs each, and after each epoch drops those before the previous one.
func (g *grower) growTo(volumes uint64) {
	src := storeSource{g.Borrow()}
	defer src.Return()
	for g.catalogue.Len() < volumes {
		previous := g.catalogue.Last()
		p := volume.NewPacker(previous, io.Discard)
		for !p.Full(growthVolumeTrades) {
			if p.Next() > g.height() {
				g.add(g.model)
			}
			began := time.Now()
			must(g.t, p.Add(src))
			g.packing += time.Since(began)
		}
		began := time.Now()
		r, err := p.Finish()
		g.packing += time.Since(began)
		must(g.t, errors.Join(err, g.catalogue.Append(*r)))
		size := func(k volume.Kind) int64 {
			sum, err := archive.SumOf(func(to io.Writer) error {
				_, err := volume.Write(to, src, nil, r, k)
				return err
			})
			must(g.t, err)
			return sum.Size
		}
		seals, seat := size(volume.Seals), size(30)
		// Nine seats' pools span two operators, as `genesis assemble` lays 600 nodes out.
		g.archived += growthOperators*(int64(r.Size)+seals) + (growthSeats+growthOperators-1)*seat
		if n := g.catalogue.Len(); n%volumesPerEpoch == 0 {
			g.add(g.closing)
			must(g.t, g.PutSnapshot(g.height(), g.state))
			g.dropUpTo(n - min(n, volumesPerEpoch))
		}
	}
}

func (g *grower) dropUpTo(volumes uint64) {
	if volumes > 0 {
		last, err := g.Block(g.catalogue.At(volumes - 1).LastHeight)
		must(g.t, err)
		must(g.t, g.Drop(&Base{volumes, last, g.state}))
	}
}

// size returns that of the store's folder as it is, and once the index is compacted.
func (g *grower) size() (loose, compacted int64) {
	measure := func() (total int64) {
		time.Sleep(time.Second) // Pebble removes old tables in the background
		filepath.WalkDir(g.dir, func(_ string, d fs.DirEntry, _ error) error {
			if info, err := d.Info(); err == nil && !d.IsDir() {
				total += info.Size()
			}
			return nil
		})
		return total
	}
	must(g.t, g.checkpointPast(g.height()))
	loose = measure()
	must(g.t, g.index.db.Compact(g.t.Context(), []byte{0}, []byte{255}, false))
	return loose, measure()
}

func TestGrowthWithAnArchive(t *testing.T) {
	if !*growth {
		t.Skip("it takes minutes; run make measure-archive")
	}
	l := ledgertest.New(t, growthSeats)
	l.Handover()
	for _, c := range []struct {
		name                       string
		batches, trades, perSecond int
		from, to                   uint64
	}{{"peak", 6, 333, 20_000, 100, 1000}, {"quiet", 1, 4, 44, 20, 100}} {
		t.Run(c.name, func(t *testing.T) {
			g := newGrower(t, l, c.batches, c.trades, c.perSecond)
			g.growTo(c.from)
			looseBefore, before := g.size()
			first := g.nextPosition()
			g.growTo(c.to)
			looseAfter, after := g.size()
			added, all := float64(g.nextPosition()-first), float64(g.nextPosition()-1)
			grown, copies := float64(after-before)/added, float64(g.archived)/all/growthTradeBytes
			t.Logf("volumes %d to %d: the disk grows by %.1f bytes a trade compacted, and %.1f as it is; the archives hold %.0f, or %.2f times the data; packing takes %.2f µs",
				c.from, c.to, grown, float64(looseAfter-looseBefore)/added, float64(g.archived)/all, copies, float64(g.packing.Microseconds())/all)
			if c.name == "peak" && (grown > 30 || copies > 5) {
				t.Error("that is over 30 bytes, or over 5 times")
			}
		})
	}
}

// BenchmarkVolume times each step for one full volume of the peak's blocks. Every node packs and reads back, and one sibling puts.
func BenchmarkVolume(b *testing.B) {
	l := ledgertest.New(b, growthSeats)
	l.Handover()
	g := newGrower(b, l, 6, 333, 20_000)
	for g.nextPosition() <= 2*(volume.DefaultTrades+6*333) {
		g.add(g.model)
	}
	src := storeSource{g.Borrow()}
	defer src.Return()
	pack := func(previous *volume.Record) *volume.Record {
		p := volume.NewPacker(previous, io.Discard)
		for !p.Full(volume.DefaultTrades) {
			must(b, p.Add(src))
		}
		r, err := p.Finish()
		must(b, err)
		return r
	}
	first := pack(nil)
	r := pack(first)
	run := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(r.Trades()), "ns/trade")
		})
	}
	run("pack", func() { pack(first) })
	site := &cold.Site{Archive: archive.NewFolder(disk.OS, b.TempDir())}
	for _, k := range []volume.Kind{volume.Common, 30} {
		put := func() archive.Copy {
			c, err := site.Store(b.Context(), r, k, func(to io.Writer) error {
				_, err := volume.Write(to, src, first, r, k)
				return err
			})
			must(b, err)
			return c
		}
		run("put "+k.String(), func() {
			must(b, os.RemoveAll(site.String()))
			put()
		})
		c := put()
		run("read "+k.String(), func() {
			f, err := site.Open(b.Context(), r, k, c)
			must(b, err)
			for page, cursor := 0, f.Cursor(); page < f.Pages(); page++ {
				_, err := cursor.Page(b.Context(), page)
				must(b, err)
			}
		})
		page := make([]byte, 64<<10)
		run("only hash "+k.String(), func() {
			for range c.Size / int64(len(page)) {
				sha256.Sum256(page)
			}
		})
	}
}
