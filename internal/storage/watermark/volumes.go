package watermark

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/disk"
)

// A node that is wiped need not read its whole archive again, if it has done so before. That too is in a file
// of its own. If the file is lost or old, the node only reads more.
const volumesSuffix = ".volumes"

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
func (v *Verified) Code(c *wire.Codec) {
	const maxSeat, maxName = 1 << 16, 1 << 16
	version := uint8(2)
	c.U8(&version)
	c.Int(&v.Seat, maxSeat)
	progress := func(r *ReadBack) {
		c.U64(&r.Volumes)
		r.Last.Code(c)
	}
	switch version {
	case 1:
		v.Archives = make([]ReadBack, 1)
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

// Verified returns what SetVerified was last given, or the zero value.
func (f *File) Verified() (v Verified) {
	data, err := disk.Read(f.fs, f.path+volumesSuffix)
	if err != nil || wire.Unmarshal(data, &v) != nil {
		return Verified{}
	}
	return v
}

// SetVerified must not run beside itself.
func (f *File) SetVerified(v Verified) error {
	return disk.Replace(f.fs, f.path+volumesSuffix, wire.Marshal(&v))
}
