// Command rekeys reads a ledger from one node, and prints for each round how long after its
// closing block the nodes had replaced their keys. Times are those in the blocks.
//
//	rekeys GENESIS HOST:PORT
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A round counts the nodes that rekeyed after they had seen its draw end.
type round struct {
	Nodes    int   `json:"nodes"`
	MedianMs int64 `json:"median_ms"`
	LastMs   int64 `json:"last_ms"`

	closedMs int64
	seen     map[sign.PublicKey]bool
	afterMs  []int64
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: rekeys GENESIS HOST:PORT")
	}
	g, err := genesis.Load(os.Args[1])
	check(err)
	links, err := peer.New(sign.NewKey(), peer.Options{})
	check(err)
	node := remote.Node{Network: links, Addr: peer.Addr{Address: os.Args[2]}}

	state, rounds := ledger.NewState(g), make(map[uint64]*round)
	for {
		reply, err := node.Blocks(context.Background(), remote.BlocksRequest{Height: state.Tip.Height + 1})
		check(err)
		if len(reply.Blocks) == 0 {
			break
		}
		for i := range reply.Blocks {
			b := &reply.Blocks[i]
			check(state.Check(b))
			state, err = state.Apply(b)
			check(err)
			count(rounds, b)
		}
	}
	for _, r := range rounds {
		r.Nodes = len(r.afterMs)
		if r.Nodes > 0 {
			r.MedianMs, r.LastMs = r.afterMs[r.Nodes/2], r.afterMs[r.Nodes-1]
		}
	}
	check(json.NewEncoder(os.Stdout).Encode(rounds))
}

// count adds a block's rekeys to their rounds, and begins a round if the block closes its draw.
func count(rounds map[uint64]*round, b *ledger.Block) {
	now := int64(b.Header.TimeMs)
	for _, note := range b.Body.Notes {
		rekey := handover.RekeyIn(note.Handover)
		if rekey == nil {
			continue
		}
		if r := rounds[rekey.Draws]; r != nil && !r.seen[rekey.Node] {
			r.seen[rekey.Node], r.afterMs = true, append(r.afterMs, now-r.closedMs)
		}
	}
	if next := b.Body.Next; next != nil && rounds[next.Round] == nil {
		rounds[next.Round] = &round{closedMs: now, seen: make(map[sign.PublicKey]bool)}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
