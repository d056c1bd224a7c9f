// Package config reads the one file that sets up a node or a gateway, and the
// files that hold keys.
//
// A relative path in a file counts from the folder that holds the file.
package config

import (
	"fmt"
	"log/slog"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Process holds the settings that nodes and gateways share.
type Process struct {
	Genesis string `toml:"genesis" comment:"The ledger's genesis file."`
	Key     string `toml:"key" comment:"The file of this process's key, off the data disk. Back up a gateway's. Never back up a node's: the node replaces it in every round, so its folder must be writable."`
	Listen  string `toml:"listen" comment:"The host:port to listen on. Others dial the address that the ledger lists for this key."`

	// Monitor lets an operator watch the process, and restart it when it is unhealthy. The port has no password, so
	// none is opened by default. Set it in any deployment, on a private network. See
	// journal/bugs/75-idle-monitor-connections.md.
	Monitor  string `toml:"monitor,omitempty" comment:"The host:port of /metrics, /healthz and /readyz, and of /debug/pprof for callers on this machine. Optional."`
	LogLevel string `toml:"log_level,omitempty" comment:"debug, info, warn or error. Logs go to standard error, as JSON lines. Optional."`

	// Seeds are a way in once the nodes of genesis have been replaced. Genesis is enough until then, so there are
	// none by default. Name a few once most of those nodes are gone. A seed that 600 nodes share sends about 1 MB/s
	// while the ledger is idle. See journal/committee-proofs.md and journal/bugs/04-forsaken-winner.md.
	Seeds []string `toml:"seeds,omitempty" comment:"The host:port of a few running nodes, to start from if the nodes of genesis have been replaced. They are not trusted. Optional."`
}

// Node is the file of a ledger node.
type Node struct {
	Process
	ID  sign.PublicKey `toml:"id" comment:"The node's ID, which is its first key, as its operator's descriptor lists it."`
	Dir string         `toml:"dir" comment:"The folder of the node's data. Never back it up or restore it: an empty one is refilled from the other nodes."`

	FoundingKey string `toml:"founding_key,omitempty" comment:"The file of the key that may found the ledger. The node destroys it afterwards, so it must be able to, and there must be no copy. Optional for a node that is not in genesis."`
	SegmentKiB  int    `toml:"segment_kib,omitempty" comment:"The size of each file of the history, from 64 to 262144, which is the default. A start reads about one such file again. Optional."`

	ScrubMBPerSecond  uint16 `toml:"scrub_mb_per_second,omitempty" comment:"The most that the scrub reads from the disk. The default is 50, which checks 130 TB in 30 days. Optional."`
	ScrubEverySeconds uint32 `toml:"scrub_every_seconds,omitempty" comment:"The time from the start of one pass of the scrub to the next. The default is a week. Optional."`

	// CollectVotes has a dealer send its votes only to each round's proposer. Among 64 seats that cuts the CPU of ordering
	// to about a third. It is off because each block then takes two more one-way delays. Set it on every node
	// if all dealers share a machine or a building. See journal/votes-to-all.md.
	CollectVotes bool `toml:"collect_votes,omitempty" comment:"Send votes only to each block's proposer, and not to every dealer. That saves CPU, and makes a block two network delays slower. Set it on all nodes or on none. Optional."`

	// AllowUnerasableSecrets lets a node run where nothing can be erased. It gains only the use of such a file system.
	// It is off because old shares then stay on the device, against P12. Set it for trials, or if the device is encrypted
	// and will never leave your hands. See journal/unerasable-file-systems.md.
	AllowUnerasableSecrets bool `toml:"allow_unerasable_secrets,omitempty" comment:"Run although dir or key is on a file system that does not overwrite in place, such as btrfs or zfs. Old shares of the vault key then stay on the device. Optional."`

	// AllowFoldersInMemory lets a node run on tmpfs, and gains nothing else. It is off because a restart of the machine then
	// takes the node's trades, keys and votes with it. Set it for trials. See journal/places-that-keep-history.md.
	AllowFoldersInMemory bool `toml:"allow_folders_in_memory,omitempty" comment:"Run although dir, key or an archive is in memory, as on tmpfs. A restart of the machine then loses what is there. Optional."`

	Archive
}

// The bounds of Node.SegmentKiB.
const minSegmentKiB, maxSegmentKiB = 64, 256 << 10

// Gateway is the file of a gateway.
type Gateway struct {
	Process
	Roster string `toml:"roster" comment:"The list of members that the authority signed."`

	// Browsers lets members trade from a web page, which cannot pin the gateway's key. Set it if members use
	// browsers. It is off by default because it opens a second port, and whoever forged its certificate would get
	// members' tokens. See journal/typescript.md, "Reaching a gateway".
	Browsers *Browsers `toml:"browsers,omitempty" comment:"A second listener, for members in a browser. Optional."`
}

// LoadNode reads and checks a node's file.
func LoadNode(path string) (*Node, error) {
	n := new(Node)
	err := load(path, n, &n.Process, pathField{"dir", &n.Dir, "name a folder for the node's data"})
	if err == nil {
		err = badFile(path, Locate("founding_key", &n.FoundingKey, folderOf(path)))
	}
	if err == nil && n.ID == (sign.PublicKey{}) {
		err = code.BadConfig.Errorf("%s: id: is missing; give the node's key from its operator's descriptor", path)
	}
	if err == nil && inside(n.Dir, n.Key) {
		err = code.BadConfig.Errorf("%s: key: lies inside dir, so emptying that would lock the node out; move the key file elsewhere", path)
	}
	if err == nil && n.FoundingKey != "" && sameFile(n.FoundingKey, n.Key) {
		err = code.BadConfig.Errorf("%s: founding_key: is the identity's file, which would be destroyed; name the founding key's", path)
	}
	if err == nil {
		err = badFile(path, n.Archive.resolve(folderOf(path), n.Dir))
	}
	if err == nil && n.SegmentKiB != 0 && (n.SegmentKiB < minSegmentKiB || n.SegmentKiB > maxSegmentKiB) {
		err = code.BadConfig.Errorf("%s: segment_kib: is %d; choose from %d to %d, or leave it out", path, n.SegmentKiB, minSegmentKiB, maxSegmentKiB)
	}
	return n, err
}

// LoadGateway reads and checks a gateway's file.
func LoadGateway(path string) (*Gateway, error) {
	g := new(Gateway)
	err := load(path, g, &g.Process, pathField{"roster", &g.Roster, "name the roster that the authority signed"})
	if err == nil && g.Browsers != nil {
		if err := g.Browsers.load(folderOf(path)); err != nil {
			return g, code.BadConfig.Errorf("%s: browsers.%v", path, err)
		}
	}
	return g, err
}

// Write creates the file of a Node, a Gateway or an Office, with each field explained.
func Write[T Node | Gateway | Office](path string, settings T) error {
	data, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return Create(path, data, 0o644)
}

// Level returns the least level that is logged.
func (p *Process) Level() slog.Level { return levels[p.LogLevel] }

var levels = map[string]slog.Level{
	"": slog.LevelInfo, "debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError,
}

// A pathField is a required path, and what to do if it is missing.
type pathField struct {
	name   string
	value  *string
	advice string
}

func load(path string, settings any, p *Process, own pathField) error {
	data, err := text.ReadBytes(path, text.MaxSettings)
	if err != nil {
		return code.BadConfig.Errorf("%v; give the path of a config file", err)
	}
	err = DecodeTOML(data, settings)
	if err == nil {
		err = p.resolve(folderOf(path), own)
	}
	return badFile(path, err)
}

// badFile names the file in which err was found, unless that is nil.
func badFile(path string, err error) error {
	if err != nil {
		return code.BadConfig.Errorf("%s: %v", path, err)
	}
	return nil
}

func (p *Process) resolve(base string, own pathField) error {
	for _, f := range []pathField{
		{"genesis", &p.Genesis, "name the ledger's genesis file"},
		{"key", &p.Key, "name the file of this process's key"},
		own,
	} {
		if *f.value == "" {
			return fmt.Errorf("%s: is missing; %s", f.name, f.advice)
		}
		if err := Locate(f.name, f.value, base); err != nil {
			return err
		}
	}
	if err := p.CheckNetwork(); err != nil {
		return err
	}
	if _, ok := levels[p.LogLevel]; !ok {
		return fmt.Errorf("log_level: is %q; choose debug, info, warn or error", p.LogLevel)
	}
	return nil
}
