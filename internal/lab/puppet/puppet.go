// Package puppet runs a real node, gateway or office with strings attached.
//
// The strings are two small files beside the process's config. The lab writes
// [Orders] to one, and the process answers with their [Effect] in the other.
// Orders are settings and never commands, and they hold across a restart.
package puppet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/lab/cable"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/power"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/daemon"
	"tidewater.example/sealed/internal/storage/archive/places"
	"tidewater.example/sealed/internal/storage/config"
)

// Poll is how often a process looks for new orders and reports their effect.
const Poll = 100 * time.Millisecond

// Orders are the faults that a process is to suffer. The zero value is none.
type Orders struct {
	Serial uint64 `json:"serial"`
	cable.Conditions
	Liar liar.Name `json:"liar,omitempty"`
	// Knock is a node that the process keeps calling over its own links, to show a cut.
	Knock peer.Addr `json:"knock,omitzero"`
}

// An Effect counts what orders have done to a process, over all its lives.
type Effect struct {
	Serial  uint64 `json:"serial"` // of the orders in force
	Blocked uint64 `json:"blocked"`
	Delayed uint64 `json:"delayed"`
	Lies    uint64 `json:"lies"`

	DoubleProposals uint64 `json:"double_proposals,omitempty"` // among the lies
}

// Strings are those of the process with this config file.
type Strings string

func (s Strings) path(name string) string { return filepath.Join(filepath.Dir(string(s)), name) }

// Give replaces the process's orders.
func (s Strings) Give(o Orders) error { return write(s.path("orders.json"), o) }

// Orders returns the last that were given.
func (s Strings) Orders() Orders { return read[Orders](s.path("orders.json")) }

// Effect returns what the process last reported.
func (s Strings) Effect() Effect { return read[Effect](s.path("effect.json")) }

// Place gives the process, from its next start on, the time that bytes take one way to each address that is not beside it.
func (s Strings) Place(distances map[string]time.Duration) error {
	return write(s.path("distances.json"), distances)
}

func write(path string, v any) error {
	data, err := json.Marshal(v)
	if err == nil {
		err = os.WriteFile(path+".new", data, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// read takes a missing file for the zero value.
func read[T any](path string) (v T) {
	if data, err := os.ReadFile(path); err == nil {
		_ = json.Unmarshal(data, &v)
	}
	return v
}

// RunNode is daemon.RunNode for a puppet. It must be the whole work of the process, which it starts again as `sealed node` does.
func RunNode(ctx context.Context, path string, log io.Writer) error {
	if ctx.Err() != nil {
		return nil // the new program would not know of the signal
	}
	if err := wipe.Enable(); err != nil {
		return err
	}
	c, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	o := daemon.Options{Log: log}
	if power.Tracked(c.Dir) {
		if o.FS, err = power.Open(c.Dir); err != nil {
			return err
		}
	}
	archives, err := places.Open(c.Archives...)
	if err != nil {
		return err
	}
	self := liar.Self{ID: c.ID, Dir: c.Dir, KeyFile: c.Key, Archive: archiver.Options{Archives: archives, VolumeTrades: c.VolumeTrades}}
	return run(ctx, path, &c.Process, self, o, daemon.RunNode)
}

// RunGateway is daemon.RunGateway for a puppet.
func RunGateway(ctx context.Context, path string, log io.Writer) error {
	c, err := config.LoadGateway(path)
	if err != nil {
		return err
	}
	key, err := config.LoadKey(c.Key)
	if err != nil {
		return err
	}
	return run(ctx, path, &c.Process, liar.Self{ID: key.Public()}, daemon.Options{Log: log}, daemon.RunGateway)
}

// RunOffice is books.RunOffice for a puppet. An office tells no lies, and has no tap.
func RunOffice(ctx context.Context, path string, log io.Writer) error {
	if err := os.Setenv(officeVariable, path); err != nil {
		return err
	}
	p := newPuppet(path, liar.Self{}, log)
	return p.play(ctx, daemon.Options{Log: log, Sockets: p.panel}, books.RunOffice)
}

// A program is the product's own code for one kind of process.
type program func(ctx context.Context, config string, o daemon.Options) error

func run(ctx context.Context, path string, c *config.Process, self liar.Self, o daemon.Options, process program) (err error) {
	if self.Genesis, err = genesis.Load(c.Genesis); err != nil {
		return err
	}
	p := newPuppet(path, self, o.Log)
	o.Sockets, o.Network, o.Service = p.panel, p.network, p.mask.Service
	if ctx, err = tap.Attach(ctx, path, &o); err != nil {
		return err
	}
	return p.play(ctx, o, process)
}

func newPuppet(path string, self liar.Self, log io.Writer) *puppet {
	p := &puppet{strings: Strings(path), panel: cable.NewPanel(), mask: liar.NewMask(self), log: log}
	distances := read[map[string]time.Duration](p.strings.path("distances.json"))
	p.panel.Distance = func(address string) time.Duration { return distances[address] }
	return p
}

// play runs the program, and has it obey its orders meanwhile.
func (p *puppet) play(ctx context.Context, o daemon.Options, process program) error {
	p.reported = p.strings.Effect()
	p.panel.Blocked.Store(p.reported.Blocked)
	p.panel.Delayed.Store(p.reported.Delayed)
	p.mask.Lies.Store(p.reported.Lies)
	p.mask.DoubleProposals.Store(p.reported.DoubleProposals)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p.obey(ctx) // before it can say a word
	go func() {
		for retry.Sleep(ctx, Poll) {
			p.obey(ctx)
		}
	}()
	go func() {
		if err := p.strings.keepCount(ctx, &p.panel.Sent); err != nil {
			fmt.Fprintln(p.log, "reporting the bytes sent:", err)
		}
	}()
	return process(ctx, string(p.strings), o)
}

type puppet struct {
	strings Strings
	panel   *cable.Panel
	mask    *liar.Mask
	log     io.Writer
	links   atomic.Pointer[peer.Network] // once the process has them

	orders   Orders
	reported Effect
}

func (p *puppet) network(links peer.Network) peer.Network {
	p.links.Store(&links)
	return p.mask.Network(links)
}

func (p *puppet) obey(ctx context.Context) {
	if next := p.strings.Orders(); next.Serial != p.orders.Serial {
		if next.Liar != p.orders.Liar {
			p.mask.Wear(ctx, next.Liar)
		}
		p.panel.Set(next.Conditions)
		p.orders = next
	}
	if links := p.links.Load(); links != nil && p.orders.Knock != (peer.Addr{}) {
		ctx, cancel := context.WithTimeout(ctx, Poll)
		_, _ = remote.Node{Network: *links, Addr: p.orders.Knock}.Status(ctx, remote.StatusRequest{}) // the panel counts what it met
		cancel()
	}
	effect := Effect{p.orders.Serial, p.panel.Blocked.Load(), p.panel.Delayed.Load(), p.mask.Lies.Load(), p.mask.DoubleProposals.Load()}
	if effect == p.reported {
		return
	}
	if err := write(p.strings.path("effect.json"), effect); err != nil {
		fmt.Fprintln(p.log, "reporting the effect of faults:", err)
	}
	p.reported = effect
}
