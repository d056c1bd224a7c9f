package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
)

const maxSentences, maxSentence = 16, 250

// Refusals asks a node what it does not do, and why. Older builds refuse it.
var Refusals = peer.Method{ID: 141, Name: "refusals", Lane: Status.Lane, MaxRequest: small, MaxReply: maxSentences * (maxSentence + 8), Public: true}

// Sentences are a node's own words, for its operator.
type Sentences []string

func (s *Sentences) Code(c *wire.Codec) {
	c.Version(1)
	wire.Each(c, (*[]string)(s), maxSentences, func(sentence *string) { c.String(sentence, maxSentence) })
}

// Refusals returns none if the node does not say. Like Status, it hears a node that has lost its key.
func (n Node) Refusals(ctx context.Context) []string {
	n.Addr.Holds = sign.PublicKey{}
	reply, err := callAt[Sentences](ctx, n.Network, n.Addr, Refusals, nil)
	if err != nil {
		return nil
	}
	return *reply
}
