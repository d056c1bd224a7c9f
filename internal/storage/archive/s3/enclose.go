package s3

import (
	"context"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/storage/archive"
)

// partOf returns the other's prefix as it counts from this one's, if their buckets have one name and the other's prefix is the longer.
func (b *Bucket) partOf(other archive.Archive) (part string, nested bool) {
	inner, isBucket := other.(*Bucket)
	if !isBucket || inner.bucket != b.bucket {
		return "", false
	}
	part, nested = strings.CutPrefix(inner.prefix, b.prefix)
	return part, nested && part != ""
}

// Contains implements [archive.Encloser].
func (b *Bucket) Contains(other archive.Archive) bool {
	_, nested := b.partOf(other)
	return nested && other.(*Bucket).client.EndpointURL().Host == b.client.EndpointURL().Host
}

// Encloses implements [archive.Encloser]. Two endpoints may be one store, so it looks for the other's copy through this one.
func (b *Bucket) Encloses(ctx context.Context, other archive.Archive, c archive.Copy) (bool, error) {
	part, nested := b.partOf(other)
	if !nested {
		return false, nil
	}
	copies, err := b.List(ctx, part+c.Name)
	return slices.ContainsFunc(copies, func(found archive.Copy) bool { return found.Version == c.Version }), err
}
