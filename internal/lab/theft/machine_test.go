package theft

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A site is a cluster that runs inside the test, on real sockets and on disks in memory.
type site struct {
	*cluster
	machines map[devnet.Process]*machine

	// Tests may set these before up.
	beforeWrite func(p devnet.Process, op, path string)
	network     func(devnet.Process, peer.Network) peer.Network
}

// A machine is the disk and the power of one node or gateway.
type machine struct {
	log  transcript
	stop func()

	mu   sync.Mutex
	disk *disktest.Mem
	dark *atomic.Bool // the latest run has lost its power
}

type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *transcript) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *transcript) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func newSite(t *testing.T, nodes int) *site {
	s := &site{
		cluster: layOut(t, nodes), machines: make(map[devnet.Process]*machine),
		beforeWrite: func(devnet.Process, string, string) {},
		network:     func(_ devnet.Process, n peer.Network) peer.Network { return n },
	}
	s.diskOf = func(p devnet.Process) disk.FS {
		m := s.machines[p]
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.disk
	}
	for _, p := range s.Processes {
		s.machines[p] = &machine{disk: disktest.NewMem(), stop: func() {}}
		s.install(p, s.KeyPath(p))
	}
	t.Cleanup(func() {
		s.stop(s.Processes...)
		for _, p := range s.Processes {
			if text := s.machines[p].log.String(); t.Failed() {
				t.Logf("%s:\n%s", p.Name, text[max(0, len(text)-2000):])
			}
		}
	})
	return s
}

// install copies a real file to the same path on a machine.
func (s *site) install(p devnet.Process, path string) {
	data, err := os.ReadFile(path)
	s.must(err)
	s.must(disk.MakeDir(s.diskOf(p), filepath.Dir(path)))
	s.must(disk.ReplaceRaw(s.diskOf(p), path, data))
}

// reset has a node's operator make a reset, and carry it to the machine.
func (s *site) reset(p devnet.Process) {
	path := s.KeyPath(p) + keyring.ResetSuffix
	s.must(s.Reset(p))
	s.install(p, path)
	s.must(os.Remove(path))
}

func (s *site) up() *site {
	s.t.Helper()
	s.start(s.Processes...)
	s.reachRound(1, s.Nodes()...)
	s.settle(s.Nodes()...)
	s.openMembers()
	return s
}

func (s *site) start(processes ...devnet.Process) {
	for _, p := range processes {
		m, options, key := s.machines[p], peer.Options{Listen: p.Address}, sign.NewKey()
		if p.IsGateway() {
			keys, err := s.CopyKeys(p)
			s.must(err)
			options.Listen, key = "", keys[0]
		}
		links, err := peer.New(key, options)
		s.must(err)

		dark := new(atomic.Bool)
		m.mu.Lock()
		m.dark = dark
		fsys := disktest.Intercept(m.disk, func(op, path string, do func() error) error {
			if !dark.Load() {
				s.beforeWrite(p, op, path)
			}
			return do()
		})
		m.mu.Unlock()

		network, log := powered{s.network(p, links), dark}, slog.New(slog.NewTextHandler(&m.log, nil))
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			defer links.Close()
			if err := s.run(ctx, p, key, fsys, network, log); err != nil {
				s.t.Errorf("%s: %v", p.Name, err)
			}
		})
		m.stop = func() {
			cancel()
			running.Wait()
		}
	}
}

func (s *site) run(ctx context.Context, p devnet.Process, key *sign.PrivateKey, fsys disk.FS, network peer.Network, log *slog.Logger) error {
	if p.IsGateway() {
		return gateway.Run(ctx, gateway.Config{Genesis: s.Genesis, Key: key, Listen: p.Address, Roster: s.OwnRosterPath(p), Network: network, Log: log})
	}
	return node.Run(ctx, node.Config{
		Genesis: s.Genesis, ID: p.Key, Dir: s.DataDir(p), FS: fsys, Network: network, Log: log,
		KeyFile: s.KeyPath(p), FoundingKey: s.FoundingKeyPath(p), KeyFS: fsys,
	})
}

func (s *site) stop(processes ...devnet.Process) {
	for _, p := range processes {
		s.machines[p].stop()
	}
}

// cutPower leaves each machine the disk that a loss of power would, in which an unsynced page
// or name survives with some chance. Until it is stopped, the old run goes on unheard, on a
// disk that nobody will read.
func (s *site) cutPower(survivesPercent int, processes ...devnet.Process) {
	for _, p := range processes {
		m := s.machines[p]
		m.mu.Lock()
		if !m.dark.Swap(true) {
			m.disk = m.disk.Tear(survivesPercent, 1)
		}
		m.mu.Unlock()
	}
}

// neverAlarmed fails the test if any of the nodes has logged that it is locked out.
func (s *site) neverAlarmed(nodes ...devnet.Process) {
	s.t.Helper()
	for _, p := range nodes {
		if strings.Contains(s.machines[p].log.String(), "locked out") {
			s.t.Fatalf("%s raised the alarm", p.Name)
		}
	}
}

// powered is a network on which a machine without power is silent.
type powered struct {
	peer.Network
	dark *atomic.Bool
}

func (n powered) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		if n.dark.Load() {
			return nil, code.Unavailable
		}
		return reply, err
	})
}

func (n powered) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.dark.Load() {
		return nil, code.Unavailable
	}
	return n.Network.Call(ctx, to, m, request)
}

func (n powered) Send(to peer.Addr, m peer.Method, message []byte) {
	if !n.dark.Load() {
		n.Network.Send(to, m, message)
	}
}
