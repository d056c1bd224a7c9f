package peer

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/crypto/sign"
)

// A caller that has proved nothing yet can be told from a flood only by its address. So a process
// remembers the origins of the peers that it expects, and callers from elsewhere cannot crowd those out.
// That gives a caller room, and never standing.

// A whereabouts is the origins of one expected peer. A liar can choose its own two, and no more.
type whereabouts struct {
	address string
	listens netip.Prefix // of address, or of where that name last led
	calls   netip.Prefix // of its last link that had standing
}

type knownOrigins struct {
	mu    sync.Mutex
	peers map[sign.PublicKey]whereabouts
	set   atomic.Pointer[map[netip.Prefix]bool] // of all of them; replaced under mu
}

// Expect implements [Network].
func (l *Links) Expect(addresses map[sign.PublicKey]string) {
	k := &l.origins
	k.mu.Lock()
	defer k.mu.Unlock()
	peers := make(map[sign.PublicKey]whereabouts, len(addresses))
	for id, address := range addresses {
		w := k.peers[id]
		if w.address != address {
			w.address, w.listens = address, originAt(address)
		}
		peers[id] = w
	}
	k.peers = peers
	k.publish()
}

// dialled notes where an expected peer's address has led.
func (k *knownOrigins) dialled(id sign.PublicKey, address string, origin netip.Prefix) {
	k.update(id, func(w *whereabouts) {
		if w.address == address {
			w.listens = origin
		}
	})
}

// proved notes where an expected peer has proved its key from.
func (k *knownOrigins) proved(id sign.PublicKey, origin netip.Prefix) {
	k.update(id, func(w *whereabouts) { w.calls = origin })
}

func (k *knownOrigins) update(id sign.PublicKey, change func(*whereabouts)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before, expected := k.peers[id]
	after := before
	change(&after)
	if expected && after != before {
		k.peers[id] = after
		k.publish()
	}
}

func (k *knownOrigins) publish() {
	set := make(map[netip.Prefix]bool)
	for _, w := range k.peers {
		set[w.listens], set[w.calls] = true, true
	}
	delete(set, netip.Prefix{})
	k.set.Store(&set)
}

// now returns the known origins. The caller must not change them.
func (k *knownOrigins) now() map[netip.Prefix]bool { return *k.set.Load() }

// originOf returns the origin of a connection's other end.
func originOf(conn net.Conn) netip.Prefix { return originAt(conn.RemoteAddr().String()) }

// originAt returns the IPv4 address or the IPv6 /56 of a host and port. A name counts as zero.
func originAt(address string) netip.Prefix {
	at, _ := netip.ParseAddrPort(address)
	host := at.Addr().Unmap()
	origin, _ := host.Prefix(min(host.BitLen(), 56))
	return origin
}
