package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// listingCheckEvery is the time between two checks of a node's listing, and the limit on each.
const listingCheckEvery = 5 * time.Second

var errUnlisted = errors.New("the ledger does not list this node: it has been replaced, or it lacks the decree that admits it")

// A listing is the address that the ledger gives for a node. A node that has none, or is not
// there, still follows the ledger and looks healthy, although nobody can call it.
type listing struct {
	id      sign.PublicKey
	listen  string
	address atomic.Pointer[string] // nil until the node has read its history
}

func (l *listing) set(address string) { l.address.Store(&address) }

// check says why others cannot find the node. It dials the listed address only if
// the listener does not fit that, since many routers let no machine dial its own public address.
func (l *listing) check(ctx context.Context) error {
	address := l.address.Load()
	switch {
	case address == nil || listensAt(l.listen, *address):
		return nil
	case *address == "":
		return errUnlisted
	}
	// The node's own links would reuse their connection to its listener.
	links, err := peer.New(sign.NewKey(), peer.Options{})
	if err != nil {
		return err
	}
	defer links.Close()
	self := remote.Node{Network: links, Addr: peer.Addr{Key: l.id, Address: *address}}
	if _, err := self.Status(ctx, remote.StatusRequest{Brief: true}); err != nil {
		return fmt.Errorf("this node listens on %s, and does not answer at %s, where the ledger lists it: %w", l.listen, *address, err)
	}
	return nil
}

// listensAt reports whether calls to an address can reach a listener with no change of port and no proxy.
func listensAt(listen, address string) bool {
	host, port, _ := net.SplitHostPort(listen)
	listedHost, listedPort, _ := net.SplitHostPort(address)
	local := host == "localhost" || net.ParseIP(host).IsLoopback()
	return port == listedPort && (host == listedHost || !local)
}

// watchListing keeps a metric of the check's result, and logs each time that it begins to fail.
func (p *process) watchListing(ctx context.Context, l *listing) {
	unlisted := promauto.With(p.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "sealed_node_unlisted", Help: "Whether the ledger lists no address at which this node answers.",
	})
	for failing := false; retry.Sleep(ctx, listingCheckEvery); {
		checking, cancel := context.WithTimeout(ctx, listingCheckEvery)
		err := l.check(checking)
		cancel()
		if err == nil {
			unlisted.Set(0)
		} else if !failing && ctx.Err() == nil {
			p.log.Warn("other nodes cannot find this one", "error", err)
			unlisted.Set(1)
		}
		failing = err != nil
	}
}
