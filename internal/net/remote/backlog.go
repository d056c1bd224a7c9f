package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
)

// Backlog is how a gateway gives a dealer a recent block that no node within its reach may have.
var Backlog = peer.Method{ID: 48, Name: "backlog", Lane: peer.Fetch, MaxRequest: maxBatchReply + ReplyBudget, MaxReply: small}

// Lacked is the first height whose block or manifests a node lacks.
type Lacked uint64

func (l *Lacked) Code(c *wire.Codec) { c.U64((*uint64)(l)) }

// Backlog offers one block with its manifests, or none, and returns what the node lacks then.
func (n Node) Backlog(ctx context.Context, encoded []byte) (uint64, error) {
	lacked, err := call[Lacked](ctx, n, Backlog, encoded)
	if err != nil {
		return 0, err
	}
	return uint64(*lacked), nil
}
