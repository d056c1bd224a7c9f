package failover

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// CallTimeout ends a call that a gateway has lost or is sitting on.
const CallTimeout = 15 * time.Second

// An Entry is a gateway as genesis or a roster lists it.
type Entry = genesis.Gateway

// A Gateway is one of a Pool's gateways, and what has been seen of it.
type Gateway struct {
	Entry
	API *api.Client

	rank      uint64 // random, so that all Pools together spread evenly: see affinity
	site      string // as genesis names it, or empty
	pulse     pulse  // the API, unless a test stands in for it
	health    [duties]health
	arrived   atomic.Int64 // when part of a large answer last did, as monotonic nanoseconds
	releasing atomic.Bool  // a timer will see whether its connection is still wanted
}

// NewGateway returns a gateway that is reached through a client. The site may be empty.
func NewGateway(entry Entry, site string, client *api.Client) *Gateway {
	return &Gateway{Entry: entry, API: client, rank: random.Shared.Uint64(), site: site, pulse: client}
}

// Release closes the connection to g once that has been idle for the orderMemory, unless the Pool keeps to g
// by then. On a slow ledger every controller tries every gateway, and they could not hold all those connections.
func (l *Pool) Release(g *Gateway) {
	if g.API == nil || g.releasing.Swap(true) {
		return
	}
	var check func()
	check = func() {
		idle := orderMemory
		for d := range g.health {
			s := g.health[d].get()
			idle = min(idle, time.Since(s.ended))
			if s.calls > 0 {
				idle = 0
			}
		}
		own := slices.MinFunc(l.InUse(), l.affinity.order()) == g
		if idle < orderMemory && !own {
			time.AfterFunc(orderMemory-idle, check)
			return
		}
		g.releasing.Store(false)
		if !own {
			g.API.Close()
		}
	}
	time.AfterFunc(orderMemory, check)
}
