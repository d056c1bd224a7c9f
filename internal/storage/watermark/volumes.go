package watermark

import (
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/disk"
)

// A node that is wiped need not read its whole archive again, if it has done so before. That too is in a file
// of its own. If the file is lost or old, the node only reads more.
// The second file names the archives. The first stays in version 1, so that a node can be taken back to e4252846.
const volumesSuffix, archivesSuffix = ".volumes", ".archives"

// The bounds of a [Verified].
const (
	MaxArchives = 4
	MaxDoubted  = 1 << 10
)

// Verified is how far a node has read its seat's volumes back from each archive.
type Verified struct {
	Seat     int
	Archives []ReadBack
}

// A ReadBack is how far one archive has been read.
type ReadBack struct {
	Archive string // empty in a file of version 1, which did not say
	Volumes uint64
	Last    digest.Hash // of the last one's record
	Doubted []uint64    // volumes that have been found wanting since
}

// Code implements wire.Value.
func (v *Verified) Code(c *wire.Codec) { v.codeAs(2, c) }

// unnamed is a [Verified] in version 1, which has only how far its first archive was read.
type unnamed struct{ Verified }

func (u *unnamed) Code(c *wire.Codec) { u.codeAs(1, c) }

func (v *Verified) codeAs(version uint8, c *wire.Codec) {
	const maxSeat, maxName = 1 << 16, 1 << 16
	c.U8(&version)
	c.Int(&v.Seat, maxSeat)
	progress := func(r *ReadBack) {
		c.U64(&r.Volumes)
		r.Last.Code(c)
	}
	switch version {
	case 1:
		if len(v.Archives) == 0 {
			v.Archives = make([]ReadBack, 1)
		}
		progress(&v.Archives[0])
	case 2:
		wire.Each(c, &v.Archives, MaxArchives, func(r *ReadBack) {
			c.String(&r.Archive, maxName)
			progress(r)
			wire.Each(c, &r.Doubted, MaxDoubted, c.U64)
		})
	default:
		c.Fail("version %d", version)
	}
}

// Verified returns what SetVerified was last given, or the zero value. If e4252846 has read further since, it returns that.
func (f *File) Verified() Verified {
	first, second := f.readVerified(volumesSuffix), f.readVerified(archivesSuffix)
	if len(first.Archives) == 0 || !slices.ContainsFunc(second.Archives, func(r ReadBack) bool { return r.Volumes >= first.Archives[0].Volumes }) {
		return first
	}
	return second
}

func (f *File) readVerified(suffix string) (v Verified) {
	data, err := disk.Read(f.fs, f.path+suffix)
	if err != nil || wire.Unmarshal(data, &v) != nil {
		return Verified{}
	}
	return v
}

// SetVerified must not run beside itself.
func (f *File) SetVerified(v Verified) error {
	if err := f.checkFolder(); err != nil {
		return err
	}
	if err := disk.Replace(f.fs, f.path+archivesSuffix, wire.Marshal(&v)); err != nil {
		return err
	}
	return disk.Replace(f.fs, f.path+volumesSuffix, wire.Marshal(&unnamed{v}))
}
