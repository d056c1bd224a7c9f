package watermark

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/disk"
)

// A node that is wiped need not read its whole archive again, if it has done so before. That too is in a file
// of its own. If the file is lost or old, the node only reads more.
const volumesSuffix = ".volumes"

// Verified is how far a node has read its archive's volumes back.
type Verified struct {
	Seat    int
	Volumes uint64
	Last    digest.Hash // of the last one's record
}

// Code implements wire.Value.
func (v *Verified) Code(c *wire.Codec) {
	const maxSeat = 1 << 16
	c.Version(1)
	c.Int(&v.Seat, maxSeat)
	c.U64(&v.Volumes)
	v.Last.Code(c)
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
