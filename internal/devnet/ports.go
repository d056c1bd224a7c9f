package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports come from below the range that the system gives to outgoing
// connections, one of which could otherwise take the port of a node that is down.
const (
	firstPort, endPort = 10240, 32768
	blockPorts         = 32
)

// choosePorts returns n ports. What is free here says nothing about other
// machines, whose firewalls are better served by one known range.
func choosePorts(n int, hosts []string) (ports []int, guards []io.Closer, err error) {
	if hosts[0] == "localhost" || net.ParseIP(hosts[0]).IsLoopback() {
		return reservePorts(n)
	}
	for i := range n {
		ports = append(ports, firstPort+i)
	}
	return ports, nil, nil
}

// ReservePorts finds n free ports, and keeps new clusters off them until they are
// released. Up to 31 are consecutive.
func ReservePorts(n int) (ports []int, release func(), err error) {
	ports, guards, err := reservePorts(n)
	return ports, func() { closeAll(guards) }, err
}

// reservePorts finds n free ports, in blocks. It listens on the first port of
// each block as a guard, which keeps every other caller out of that block, in
// any process, until the guards are closed.
func reservePorts(n int) (ports []int, guards []io.Closer, err error) {
	for _, block := range rand.Perm((endPort - firstPort) / blockPorts) {
		base := firstPort + block*blockPorts
		guard, err := listen(base)
		if err != nil {
			continue
		}
		// One port in use may be all that is left running of another cluster.
		if !free(base+1, base+blockPorts) {
			guard.Close()
			continue
		}
		guards = append(guards, guard)
		for port := base + 1; port < base+blockPorts; port++ {
			ports = append(ports, port)
		}
		if len(ports) >= n {
			return ports[:n], guards, nil
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("found only %d of %d free ports; stop another cluster", len(ports), n), closeAll(guards))
}

func free(from, to int) bool {
	for port := from; port < to; port++ {
		l, err := listen(port)
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint(loopback, ":", port))
}

func closeAll(closers []io.Closer) (err error) {
	for _, c := range closers {
		err = errors.Join(err, c.Close())
	}
	return err
}
