package load

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/lab/cable"
)

// layLinks gives the members of each site their distance to every gateway and office.
func (l *Load) layLinks() {
	sites, lastMile := l.Workload.SiteLayout(), l.Workload.MemberRTTMs.Duration()/2
	l.links = make([]*cable.Panel, sites.Count)
	if sites.RTTMs == 0 && lastMile == 0 {
		return
	}
	for site := range l.links {
		l.links[site] = cable.NewPanel()
		l.links[site].Distance = func(address string) time.Duration { return lastMile + sites.Distance(site, l.Sites[address]) }
	}
}

// dialFrom returns how the members of a site connect, or nil for plain TCP.
func (l *Load) dialFrom(site int) func(context.Context, string) (net.Conn, error) {
	if l.links[site] == nil {
		return nil
	}
	return l.links[site].Dial
}

// dialOffice connects by plain TCP. Linux has some 28,000 ports for the connections from one address to another, which is
// too few for the grid's watches. So on its loopback each part of the load dials from an address of its own.
func (l *Load) dialOffice(ctx context.Context, address string) (net.Conn, error) {
	var d net.Dialer
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().Is4() && to.Addr().IsLoopback() && runtime.GOOS == "linux" {
		d.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(l.Part), 1)}
		d.Control = func(_, _ string, c syscall.RawConn) error {
			const bindAddressNoPort = 24 // or binding would take the port from every other address too
			return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
		}
	}
	return d.DialContext(ctx, "tcp", address)
}
