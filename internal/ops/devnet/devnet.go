// Package devnet lays out a whole cluster in one folder and runs it, one process
// for each node and gateway. It is for trying and testing: whoever holds the
// folder holds every identity, though never the vault key.
//
//	cluster.json  genesis.json  roster.json
//	committee             the latest that was seen
//	authority/            its three keys
//	members/              the seed of all members' keys, and profiles for the first few
//	processes/NAME/       config.toml, key, log, pid
//	data/NAME/            all that a node writes
package devnet

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/plain"
)

const (
	version    = 1
	layoutFile = "cluster.json"
)

// A Cluster is a folder that Create laid out. It is safe for concurrent use.
type Cluster struct {
	Dir     string
	Genesis *genesis.Genesis
	Layout

	// Command is run with "node" or "gateway" and "--config FILE" after it. It
	// starts out as the running program.
	Command []string

	links  *peer.Links
	guards []io.Closer

	// enrolled is of a block that names a roster. It is proven only once, since
	// the ledger may move on to a version of the protocol that this build cannot verify.
	enrolled atomic.Pointer[ledger.RegistryProof]
}

// A Layout is the content of cluster.json.
type Layout struct {
	Version   int       `json:"version"`
	Members   int       `json:"members"`
	Processes []Process `json:"processes"` // the nodes and gateways
	Office    *Process  `json:"office,omitempty"`

	OtherOffices []Process `json:"other_offices,omitempty"` // those of the sites after the first
}

// A Process is one node, gateway or office.
type Process struct {
	Name    string         `json:"name"`
	Seat    int            `json:"seat"` // of its pool, or -1 for a gateway
	Host    string         `json:"host"`
	Address string         `json:"address"`
	Monitor string         `json:"monitor"` // host:port of its metrics
	Key     sign.PublicKey `json:"key"`

	Operator string `json:"operator,omitempty"` // of a node; layouts of version 1 leave it to the seat
	Site     int    `json:"site,omitempty"`
}

// IsGateway reports whether p is a gateway.
func (p Process) IsGateway() bool { return p.Seat < 0 && !p.IsOffice() }

// Open finds the cluster in dir.
func Open(dir string) (*Cluster, error) {
	dir, err := plain.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	data, err := os.ReadFile(c.path(layoutFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, code.BadConfig.Errorf("%s holds no cluster; make one with `sealed dev up`", dir)
	} else if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &c.Layout) != nil || c.Version != version {
		return nil, code.BadConfig.Errorf("%s is damaged or of another version; make a new cluster", c.path(layoutFile))
	}
	if c.Genesis, err = genesis.Load(c.GenesisPath()); err != nil {
		return nil, err
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c.Command = []string{program}
	if c.links, err = peer.New(sign.NewKey(), peer.Options{}); err != nil {
		return nil, err
	}
	return c, nil
}

// With opens the cluster in dir for as long as do runs.
func With(dir string, do func(*Cluster) error) error {
	c, err := Open(dir)
	if err != nil {
		return err
	}
	defer c.Close()
	return do(c)
}

// Close lets go of the cluster, and leaves its processes running.
func (c *Cluster) Close() error { return errors.Join(c.links.Close(), closeAll(c.guards)) }

// Named returns the processes with these names.
func (c *Cluster) Named(names ...string) ([]Process, error) {
	var named []Process
	all := c.All()
	for _, name := range names {
		i := slices.IndexFunc(all, func(p Process) bool { return p.Name == name })
		if i < 0 {
			return nil, code.BadConfig.Errorf("the cluster has no process %q; `sealed dev status` lists them", name)
		}
		named = append(named, all[i])
	}
	return named, nil
}

// On returns the processes of one machine.
func (c *Cluster) On(host string) ([]Process, error) {
	processes := slices.DeleteFunc(c.All(), func(p Process) bool { return p.Host != host })
	if len(processes) == 0 {
		return nil, code.BadConfig.Errorf("the cluster has nothing on %q; cluster.json lists its hosts", host)
	}
	return processes, nil
}

// Where returns the processes that pass a test.
func (c *Cluster) Where(test func(Process) bool) []Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(p Process) bool { return !test(p) })
}

// Nodes returns the processes that are not gateways.
func (c *Cluster) Nodes() []Process { return c.Where(func(p Process) bool { return !p.IsGateway() }) }

// Remote returns the way to ask a node what any stranger may.
func (c *Cluster) Remote(p Process) remote.Node {
	return remote.Node{Network: c.links, Name: p.Name, Addr: peer.Addr{Key: p.Key, Address: p.Address}}
}

// GenesisPath returns the path of genesis.json.
func (c *Cluster) GenesisPath() string { return c.path("genesis.json") }

const rosterFile = "roster.json"

// RosterPath returns the path of the authority's roster.
func (c *Cluster) RosterPath() string { return c.path(rosterFile) }

// OwnRosterPath returns the path of the roster of a gateway or the office.
func (c *Cluster) OwnRosterPath(p Process) string { return c.file(p, rosterFile) }

// MemberRosterPath returns the path of the roster in a member's profile.
func (c *Cluster) MemberRosterPath(member string) string {
	return c.path("members", member, rosterFile)
}

// ProfileDir returns the folder of a member's profile.
func (c *Cluster) ProfileDir(member string) string { return c.path("members", member) }

// DataDir returns the folder that a node writes to. A gateway's stays empty.
func (c *Cluster) DataDir(p Process) string { return c.path("data", p.Name) }

// FoundingKeyPath returns the file that a node has until the ledger is founded.
func (c *Cluster) FoundingKeyPath(p Process) string { return c.file(p, foundingKeyFile) }

// KeepDataIn puts the nodes' folders on another disk. It must come before they
// first start.
func (c *Cluster) KeepDataIn(dir string) error {
	dir, err := plain.Abs(dir)
	if err != nil {
		return err
	}
	if target, _ := os.Readlink(c.path("data")); target == dir {
		return nil
	}
	if err := os.Symlink(dir, c.path("data")); err != nil {
		return code.BadConfig.Errorf("%v; the nodes already keep their data elsewhere", err)
	}
	return os.MkdirAll(dir, 0o700)
}

// KeyPath returns the file of a process's identity key.
func (c *Cluster) KeyPath(p Process) string { return c.file(p, "key") }

// LogPath returns the file that takes all of a process's output.
func (c *Cluster) LogPath(p Process) string { return c.file(p, "log") }

// ConfigPath returns a process's config file.
func (c *Cluster) ConfigPath(p Process) string { return c.file(p, "config.toml") }

func (c *Cluster) file(p Process, name string) string { return c.path("processes", p.Name, name) }

func (c *Cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.Dir}, parts...)...)
}
