package pin

import (
	"cmp"
	"context"
	"net"
	"slices"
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

// dial connects within timeout of a lookup's end. If the timeout covered the lookup,
// a name that is always slow to resolve could never be dialled.
//
// It takes the system's answer, unless that is slow and the hasty lookup has one sooner that connects.
func (t tcp) dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	connect := func(targets ...string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return t.connectToAny(ctx, targets)
	}
	host, port, _ := net.SplitHostPort(address)
	if host == "" || net.ParseIP(host) != nil {
		return connect(address)
	}
	lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	system, sooner := make(chan answer, 1), make(chan answer, 1)
	go func() { system <- resolve(lookup, t.lookUp, host, port) }()
	hedge := time.AfterFunc(hedgeDelay, func() {
		if a := resolve(lookup, t.lookUpHastily, host, port); a.err == nil {
			sooner <- a
		}
	})
	defer hedge.Stop()

	var found answer
	select {
	case found = <-system:
	case hasty := <-sooner:
		conn, err := connect(hasty.targets...)
		if err == nil {
			return conn, nil
		}
		// A slow name server may know better. A dead one must not delay the next dial for long.
		select {
		case found = <-system:
		case <-time.After(timeout):
		}
		if len(found.targets) == 0 || slices.Equal(found.targets, hasty.targets) {
			return nil, err
		}
	}
	if found.err != nil {
		return nil, found.err
	}
	return connect(found.targets...)
}

// An answer has the addresses of a name, or else an error.
type answer struct {
	targets []string
	err     error
}

func resolve(ctx context.Context, lookUp func(context.Context, string) ([]net.IPAddr, error), host, port string) (a answer) {
	ips, err := lookUp(ctx, host)
	if err == nil && len(ips) == 0 {
		err = &net.AddrError{Err: "the name has no IP address", Addr: host}
	}
	if err != nil {
		return answer{err: err}
	}
	for _, ip := range ips {
		a.targets = append(a.targets, net.JoinHostPort(ip.String(), port))
	}
	return a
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
