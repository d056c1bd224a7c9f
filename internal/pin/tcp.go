package pin

import (
	"cmp"
	"context"
	"net"
	"time"
)

const (
	lookupTimeout = 30 * time.Second
	// hedgeDelay is the head start of a lookup over the hasty one, and of an IP address over the next.
	hedgeDelay = 250 * time.Millisecond
	// serverPatience is how long the hasty lookup waits for each name server. The system's default is 5 s.
	serverPatience = 500 * time.Millisecond
)

// A tcp dials names. It remembers no answer, so each dial follows the name as it now is.
type tcp struct {
	lookUp, lookUpHastily func(ctx context.Context, host string) ([]net.IPAddr, error)
	connect               func(ctx context.Context, network, address string) (net.Conn, error)
}

var systemTCP = tcp{net.DefaultResolver.LookupIPAddr, hasty.LookupIPAddr, new(net.Dialer).DialContext}

// hasty asks the system's name servers, and soon passes over one that is silent. It is strict
// so that silence does not send it on to another name of the search list.
var hasty = &net.Resolver{
	PreferGo:     true,
	StrictErrors: true,
	Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: serverPatience}).DialContext(ctx, network, server)
		if err == nil {
			time.AfterFunc(serverPatience, func() { conn.Close() })
		}
		return conn, err
	},
}

// dial connects within timeout of the lookup's end. If the timeout covered the lookup,
// a name that is always slow to resolve could never be dialled.
func (t tcp) dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	targets := []string{address}
	if host, port, _ := net.SplitHostPort(address); host != "" && net.ParseIP(host) == nil {
		ips, err := t.resolve(ctx, host)
		if err != nil {
			return nil, err
		}
		targets = nil
		for _, ip := range ips {
			targets = append(targets, net.JoinHostPort(ip.String(), port))
		}
	}
	if len(targets) == 0 {
		return nil, &net.AddrError{Err: "the name has no IP address", Addr: address}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return t.connectToAny(ctx, targets)
}

// resolve returns the system's answer, unless that is slow and the hasty lookup has one sooner.
func (t tcp) resolve(ctx context.Context, host string) ([]net.IPAddr, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	sooner := make(chan []net.IPAddr, 1)
	hedge := time.AfterFunc(hedgeDelay, func() {
		if ips, err := t.lookUpHastily(ctx, host); err == nil {
			sooner <- ips
			cancel()
		}
	})
	defer hedge.Stop()
	ips, err := t.lookUp(ctx, host)
	if err != nil && len(sooner) > 0 {
		return <-sooner, nil
	}
	return ips, err
}

// connectToAny tries each target once the one before has failed or had its head start (RFC 8305).
// It returns the first connection, or else the first error.
func (t tcp) connectToAny(ctx context.Context, targets []string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes, over := make(chan outcome), make(chan struct{})
	defer close(over)
	try := func(target string) {
		conn, err := t.connect(ctx, "tcp", target)
		select {
		case outcomes <- outcome{conn, err}:
		case <-over:
			if err == nil {
				conn.Close()
			}
		}
	}
	var first error
	for begun, failed := 0, 0; failed < len(targets); {
		var next <-chan time.Time
		if begun < len(targets) {
			go try(targets[begun])
			begun++
			next = time.After(hedgeDelay)
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			first = cmp.Or(first, o.err)
			failed++
		case <-next:
		}
	}
	return nil, first
}
