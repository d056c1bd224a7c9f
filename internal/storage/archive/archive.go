// Package archive is where a node puts the files of its volumes: a folder here, or a bucket in package s3.
//
// An archive holds no key and is never believed. It may lose, change or withhold what it was
// given, and other nodes write to it too. So a name may have several copies, any of which may be false.
package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"io"
)

// An Archive is safe for concurrent use, and every call returns soon after its context ends.
type Archive interface {
	// Check fails if the archive is away, or is not set up to keep every copy.
	Check(ctx context.Context) error
	// Put adds a copy under a name, or none if the data is cut short. It destroys no other copy.
	Put(ctx context.Context, name string, data io.Reader, sum Sum) (Copy, error)
	// List returns the copies under a name, the oldest first.
	List(ctx context.Context, name string) ([]Copy, error)
	// Read fills buf from an offset of a copy.
	Read(ctx context.Context, c Copy, buf []byte, offset int64) error
	// Bytes returns the size of all copies whose names begin with a prefix, which ends in a slash.
	Bytes(ctx context.Context, prefix string) (int64, error)
	// String names the archive in logs and in a node's mark, without any secret. Another archive has another name.
	String() string
}

// A Keeper is an Archive that can tell whether it is set up to keep what it is given.
type Keeper interface {
	// CheckKeeps fails with ErrUnsafe if it is not.
	CheckKeeps(ctx context.Context) error
}

// An Expirer is an Archive whose store can remove files by itself, or put them out of reach, as by a rule or a restart.
type Expirer interface {
	// CheckLasts fails with ErrUnsafe if that may befall the archive, or if the store will not say.
	CheckLasts(ctx context.Context) error
}

// An Encloser is an Archive within which the files of another may lie.
type Encloser interface {
	// Contains reports whether the other's name alone shows that it is a part of this one.
	Contains(other Archive) bool
	// Encloses reports whether clearing out this archive would destroy a copy that the other has listed.
	Encloses(ctx context.Context, other Archive, c Copy) (bool, error)
}

// ErrUnsafe means that an archive works, but that no history may depend on it until its operator has acted.
var ErrUnsafe = errors.New("until then nothing counts as kept there")

// A Copy is one version of a file.
type Copy struct {
	Name, Version string
	Size          int64
}

// A Sum describes a file before it is sent, so that a store can refuse what does not arrive whole.
type Sum struct {
	Size   int64
	SHA256 [sha256.Size]byte
	MD5    [md5.Size]byte // S3 requires it of every put under Object Lock
}

// SumOf returns the sum of what write writes.
func SumOf(write func(io.Writer) error) (Sum, error) {
	var size counter
	strong, weak := sha256.New(), md5.New()
	err := write(io.MultiWriter(&size, strong, weak))
	return Sum{int64(size), [sha256.Size]byte(strong.Sum(nil)), [md5.Size]byte(weak.Sum(nil))}, err
}

// PutBytes is Put for a file in memory.
func PutBytes(ctx context.Context, a Archive, name string, data []byte) (Copy, error) {
	return a.Put(ctx, name, bytes.NewReader(data), Sum{int64(len(data)), sha256.Sum256(data), md5.Sum(data)})
}

// A counter counts the bytes that are written to it.
type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
