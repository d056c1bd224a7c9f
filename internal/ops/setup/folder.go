package setup

import (
	"cmp"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/lockedfile"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Folder holds one operator's secrets:
//
//	operator.key  descriptor.json
//	revealed-*                      the terms for which a random value was revealed
//	generation                      that of the last reset
//	.lock                           held by a command that changes the folder
//	NAME/config.toml                for each process; copy it to its machine
//	NAME/key  NAME/founding.key     move them there, and keep no copy of a node's
type Folder string

// DescriptorPath returns the one file of the folder that may be published.
func (f Folder) DescriptorPath() string { return f.path("descriptor.json") }

// ConfigPath returns the file that a process is started with.
func (f Folder) ConfigPath(name string) string { return f.path(name, "config.toml") }

// KeyPath returns the file of the operator's key.
func (f Folder) KeyPath() string { return f.path("operator.key") }

func (f Folder) path(parts ...string) string {
	return filepath.Join(append([]string{string(f)}, parts...)...)
}

// Init makes an operator's key, and a descriptor with no process yet.
func (f Folder) Init(operator string) (*Descriptor, error) {
	if err := committee.CheckName(operator); err != nil {
		return nil, code.BadConfig.Errorf("name: %v", err)
	}
	if err := disk.MakeHome(disk.OS, string(f)); err != nil {
		return nil, code.BadConfig.Errorf("dir: %v; choose a folder that you may write to", err)
	}
	key, err := config.NewKey(f.KeyPath())
	if err != nil {
		return nil, err
	}
	d := &Descriptor{Version: version, Operator: operator, Key: key.Public(), Processes: []Process{}}
	d.commit(key)
	return d, f.publish(d, key)
}

// Settings are the choices that an operator makes for a process.
type Settings struct {
	Name, Address string
	Listen        string // by default the port of Address
	Monitor, Site string // optional
}

// Add makes a process's key and config file, and lists it in the descriptor.
func (f Folder) Add(role Role, s Settings) (Process, error) {
	p := Process{Role: role, Name: s.Name, Address: s.Address, Site: s.Site}
	unlock, err := f.lock()
	if err != nil {
		return p, err
	}
	defer unlock()
	d, operator, err := f.load()
	if err != nil {
		return p, err
	}
	if err := p.check(d.Processes); err != nil {
		return p, code.BadConfig.Errorf("%v", err)
	}
	if err := checkSpelling([]string{p.Site}, d.Sites().Names()); err != nil {
		return p, err
	}
	shared := config.Process{Genesis: "../genesis.json", Key: "key", Listen: cmp.Or(s.Listen, listenFor(s.Address)), Monitor: s.Monitor}
	if err := cmp.Or(config.CheckAddresses("address", s.Address), shared.CheckNetwork()); err != nil {
		return p, code.BadConfig.Errorf("%v", err)
	}
	if err := disk.MakeDir(disk.OS, f.path(p.Name)); err != nil {
		return p, code.BadConfig.Errorf("name: %v; choose another", err)
	}
	var key *sign.PrivateKey
	if role == Node {
		key = sign.NewKey()
		p.FoundingKey, err = f.addNode(p.Name, key, shared)
	} else {
		key, err = f.addGateway(p.Name, shared)
	}
	if err != nil {
		return p, err
	}
	p.Key = key.Public()
	p.Enlistment = key.Sign(d.enlistment(p))
	d.Processes = append(d.Processes, p)
	return p, f.publish(d, operator)
}

// addNode writes a node's key file, config file and founding key, and returns the public half of the last.
func (f Folder) addNode(name string, first *sign.PrivateKey, shared config.Process) (sign.PublicKey, error) {
	if err := keyring.CreateKeyFile(f.path(name, shared.Key), ratchet.First(first)); err != nil {
		return sign.PublicKey{}, err
	}
	settings := config.Node{Process: shared, ID: first.Public(), Dir: "data", FoundingKey: "founding.key"}
	key, err := config.NewKey(f.path(name, settings.FoundingKey))
	if err != nil {
		return sign.PublicKey{}, err
	}
	return key.Public(), config.Write(f.ConfigPath(name), settings)
}

func (f Folder) addGateway(name string, shared config.Process) (*sign.PrivateKey, error) {
	key, err := config.NewKey(f.path(name, shared.Key))
	if err != nil {
		return nil, err
	}
	return key, config.Write(f.ConfigPath(name), config.Gateway{Process: shared, Roster: "../roster.json"})
}

// listenFor keeps a process that is dialled on loopback off other interfaces.
func listenFor(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); host == "localhost" || err == nil && ip.IsLoopback() {
		return address
	}
	return ":" + port
}

// lock waits until no other command is changing the folder.
func (f Folder) lock() (unlock func(), err error) {
	if _, err := os.Stat(f.KeyPath()); err != nil {
		return nil, code.BadConfig.Errorf("dir: %s holds no operator's key; make one with `sealed operator init`", f)
	}
	if unlock, err = lockedfile.MutexAt(f.path(".lock")).Lock(); err != nil {
		return nil, code.BadConfig.Errorf("dir: %v; choose a folder that you may write to, on a file system that has locks", err)
	}
	return unlock, nil
}

func (f Folder) load() (*Descriptor, *sign.PrivateKey, error) {
	key, err := config.LoadKey(f.KeyPath())
	if err != nil {
		return nil, nil, err
	}
	d, err := LoadDescriptor(f.DescriptorPath())
	if err == nil && d.Key != key.Public() {
		err = code.BadConfig.Errorf("%s: key: is not that of %s; restore both from one backup", f.DescriptorPath(), f.KeyPath())
	}
	return d, key, err
}

func (f Folder) publish(d *Descriptor, key *sign.PrivateKey) error {
	d.Signature = key.Sign(d.digest())
	if err := plain.Replace(f.DescriptorPath(), config.JSON(d)); err != nil {
		return err
	}
	return os.Chmod(f.DescriptorPath(), 0o644)
}
