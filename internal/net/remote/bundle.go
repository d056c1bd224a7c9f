package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// MaxBundled is the most batches that one request for columns may name.
	MaxBundled = small / len(batch.ID{})
	// MaxBundleBytes is the size after which a node adds no column to its answer for several batches.
	MaxBundleBytes = 128 << 10
)

// A BatchList is a request for columns. For one batch, the answer has all that the node keeps of it. For several,
// it has one column for each in turn, and may end early. A column is empty unless the node has exactly one to give.
type BatchList []batch.ID

func (l *BatchList) Code(c *wire.Codec) {
	if !c.Decoding() {
		for i := range *l {
			c.Fixed((*l)[i][:])
		}
		return
	}
	for *l = nil; len(*l) == 0 || c.More() && len(*l) < MaxBundled; {
		var id batch.ID
		c.Fixed(id[:])
		*l = append(*l, id)
	}
}

// Bundle asks for the columns of two or more batches, which take so many bytes together.
func (n Node) Bundle(ctx context.Context, ids BatchList, bytes int) ([]batch.Column, error) {
	list, err := call[ColumnList](peer.WithMaxReply(ctx, small+bytes), n, Columns, wire.Marshal(&ids))
	if err != nil {
		return nil, err
	}
	return *list, nil
}
