package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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

// reservePorts finds n free ports, in blocks. It takes the blocks of a cluster that
// is not running only if the machine has no others left.
func reservePorts(n int) (ports []int, guards []io.Closer, err error) {
	for _, evenIfLeased := range []bool{false, true} {
		for _, i := range rand.Perm((endPort - firstPort) / blockPorts) {
			block := firstPort + i*blockPorts
			guard, taken := takeBlock(block, evenIfLeased)
			if !taken {
				continue
			}
			guards = append(guards, guard)
			for port := block + 1; port < block+blockPorts; port++ {
				ports = append(ports, port)
			}
			if len(ports) >= n {
				return ports[:n], guards, nil
			}
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("found only %d of %d free ports; stop another cluster", len(ports), n), closeAll(guards))
}

// takeBlock listens on the first port of a block as a guard, which keeps every other
// caller out of the block, in any process, until the guard is closed.
func takeBlock(block int, evenIfLeased bool) (guard io.Closer, taken bool) {
	guard, err := listen(block)
	if err != nil {
		return nil, false
	}
	// The lease is read first, because trying a port keeps its owner off it for a moment.
	if !evenIfLeased && leaseHolder(block) != "" || !free(block+1, block+blockPorts) {
		guard.Close()
		return nil, false
	}
	return guard, true
}

// A guard ends with the program that laid a cluster out, and a node that is down
// holds no port. So each block also has a lease: a symbolic link to the cluster's
// folder, which counts for as long as the layout there uses the block. Leases are
// not under TMPDIR, since all who share the loopback must see the same ones.
func leasePath(block int) string { return fmt.Sprintf("/tmp/sealed-ports-%d/%d", os.Getuid(), block) }

// leaseHolder returns the folder of the cluster that has a block, or "" if none has.
func leaseHolder(block int) string {
	dir, err := os.Readlink(leasePath(block))
	if err != nil {
		return ""
	}
	var layout Layout
	data, err := os.ReadFile(filepath.Join(dir, layoutFile))
	if err != nil || json.Unmarshal(data, &layout) != nil || !slices.Contains(layout.blocks(), block) {
		return ""
	}
	return dir
}

// lease records that the cluster has its blocks. The caller holds their guards.
func (c *Cluster) lease() error {
	for _, block := range c.blocks() {
		path := leasePath(block)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path), os.Symlink(c.Dir, path)); err != nil {
			return fmt.Errorf("keeping the cluster's ports: %w", err)
		}
	}
	return nil
}

// blocks returns the first port of each block that the layout uses.
func (l Layout) blocks() (blocks []int) {
	for _, p := range l.All() {
		for _, address := range []string{p.Address, p.Monitor} {
			_, text, _ := net.SplitHostPort(address)
			port, _ := strconv.Atoi(text)
			blocks = append(blocks, port-(port-firstPort)%blockPorts)
		}
	}
	return slices.Compact(blocks)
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
