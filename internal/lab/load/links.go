package load

import (
	"context"
	"net"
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

type uncountedKey struct{}

// uncounted returns a context whose calls to gateways are left out of the history's Calls. It is for all that is no
// part of saving a trade or hearing of it. A call that a client makes for itself has no such mark, and so counts.
func uncounted(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncountedKey{}, true)
}

func (l *Load) countCall(ctx context.Context) {
	if ctx.Value(uncountedKey{}) == nil {
		l.calls.Add(1)
	}
}
