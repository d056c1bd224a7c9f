// Package daemon runs a node or a gateway as a process: from a config file,
// with logs, metrics and health checks.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/logqueue"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/archive/places"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/internal/storage/scrub"
)

// Options hold what a config file cannot say.
type Options struct {
	Log io.Writer // if it is too slow, lines are dropped

	// These, if set, stand between the process and its disk, its peers and a
	// gateway's members. They let a test make it fail or lie with no such code
	// in the product.
	FS      disk.FS
	Sockets peer.Sockets
	Network func(peer.Network) peer.Network
	Service func(api.GatewayServiceHandler) api.GatewayServiceHandler

	alone  bool             // nothing else runs in this process
	reload <-chan os.Signal // SIGHUP, or nil
}

// RunNode runs the node of a config file until ctx ends, which is no error, or
// until it cannot go on.
func RunNode(ctx context.Context, path string, o Options) error {
	c, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	archives, err := places.OfNode(c)
	if err != nil {
		return code.BadConfig.Errorf("%s: archives: %v", path, err)
	}
	// The node shows its own keys as soon as it has read them.
	p, err := open(&c.Process, c.ID, sign.NewKey(), c.Listen, o)
	if err != nil {
		return err
	}
	defer p.close()
	if o.FS == nil {
		o.FS = disk.OS
	}
	paceCollector(nodeHeadroom)
	RelaxTimers()
	listing := &listing{id: c.ID, listen: c.Listen}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go p.watchListing(watching, listing)
	go outliveHangups(watching, o.reload, p.log)
	ready := func(ctx context.Context) error { return p.nodeReady(ctx, listing) }
	preflight := func() error {
		if err := c.CheckErasure(disk.KeepsOldBytes, p.log); err != nil {
			return err
		}
		if err := c.CheckDurability(disk.InMemory, p.log); err != nil {
			return err
		}
		return c.FollowArchives(p.log)
	}
	return p.run(ctx, ready, func() error {
		return node.Run(ctx, node.Config{
			Genesis: p.genesis, ID: c.ID, KeyFile: c.Key, FoundingKey: c.FoundingKey, KeyFS: disk.OS, ResetCommand: resetCommand(path),
			Dir: c.Dir, FS: o.FS, Seeds: c.Seeds, Listed: listing.set, Preflight: preflight, Eraser: o.eraser(),
			Network: p.network, Log: p.log, Metrics: p.metrics, SegmentBytes: uint32(c.SegmentKiB) << 10,
			Archive: archiver.Options{
				Archives: archives, VolumeTrades: c.VolumeTrades, HotVolumes: c.HotVolumes, Wait: time.Duration(c.DropWaitSeconds) * time.Second,
				KeyMayDelete: c.ArchiveKeyMayDelete, Abandoned: c.AbandonedArchive,
			},
			FullReplay: c.FullReplay, CollectVotes: c.CollectVotes, MachineLoad: machineLoad(),
			Scrub: scrub.Options{BytesPerSecond: int(c.ScrubMBPerSecond) * 1e6, Every: time.Duration(c.ScrubEverySeconds) * time.Second},
		})
	})
}

// resetCommand is what resets the node of a config file.
func resetCommand(path string) string {
	if absolute, err := plain.Abs(path); err == nil {
		path = absolute
	}
	return "sealed operator reset --dir OPERATOR_FOLDER --config " + path
}

// RunGateway is RunNode for a gateway.
func RunGateway(ctx context.Context, path string, o Options) error {
	c, err := config.LoadGateway(path)
	if err != nil {
		return err
	}
	if err := checkRosterPath(c.Roster, path, c.Key, c.Genesis); err != nil {
		return err
	}
	key, err := config.LoadKey(c.Key)
	if err != nil {
		return err
	}
	p, err := open(&c.Process, key.Public(), key, "", o) // nodes never dial a gateway
	if err != nil {
		return err
	}
	defer p.close()
	_, inGenesis := p.genesis.Gateway(p.id)
	paceCollector(gatewayHeadroom(usableMemory()))
	RelaxTimers()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var browsers *gateway.Browsers
	if b := c.Browsers; b != nil {
		browsers = &gateway.Browsers{Listen: b.Listen, Origins: b.Origins}
	}
	shown := new(certificate)
	p.metrics.MustRegister(shown.expiry())
	if b := c.Browsers; b != nil && b.TLS != nil {
		shown.read = b.ReadCertificate
		shown.Store(b.TLS)
		browsers.Certificate = shown.Load
		go shown.watch(watching, o.reload, p.log)
	} else {
		go outliveHangups(watching, o.reload, p.log)
	}
	return p.run(ctx, p.gatewayReady, func() error {
		return gateway.Run(ctx, gateway.Config{
			Genesis: p.genesis, Key: key, Listen: c.Listen, Roster: c.Roster, Network: p.network, Log: p.log, Metrics: p.metrics,
			Sockets: o.Sockets, Service: o.Service, Browsers: browsers, Seeds: c.Seeds, MachineBusy: machineBusy(), Newcomer: !inGenesis,
		})
	})
}

// A process is what nodes and gateways both stand on.
type process struct {
	config  *config.Process
	genesis *genesis.Genesis
	id      sign.PublicKey
	log     *slog.Logger
	queue   *logqueue.Queue
	metrics *prometheus.Registry
	links   *peer.Links
	network peer.Network
}

func open(c *config.Process, id sign.PublicKey, key *sign.PrivateKey, listen string, o Options) (p *process, err error) {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return nil, err
	}
	queue := logqueue.New(o.Log)
	p = &process{
		config:  c,
		genesis: g,
		id:      id,
		queue:   queue,
		log:     slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: c.Level()})),
		metrics: prometheus.NewRegistry(),
	}
	if o.alone {
		slog.SetDefault(p.log) // libraries log there, and would otherwise wait for standard error
	}
	p.metrics.MustRegister(collectors.NewBuildInfoCollector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	supported := prometheus.NewGauge(prometheus.GaugeOpts{Name: "sealed_protocol_supported", Help: "The highest version of the protocol that this build supports."})
	supported.Set(committee.NodeVersion)
	p.metrics.MustRegister(supported, droppedLines(queue))
	p.links, err = peer.New(key, peer.Options{Listen: listen, Log: p.log, Metrics: p.metrics, Sockets: o.Sockets})
	if err != nil {
		queue.Close()
		return nil, code.BadConfig.Errorf("listen: %v; give an address of this machine, with a port that nothing else uses", err)
	}
	if p.network = p.links; o.Network != nil {
		p.network = o.Network(p.links)
	}
	return p, nil
}

func (p *process) close() {
	p.links.Close()
	p.queue.Close()
}

func (p *process) run(ctx context.Context, ready func(context.Context) error, serve func() error) error {
	if p.config.Monitor != "" {
		server, err := startMonitor(p.config.Monitor, p.metrics, ready, p.log)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	p.log.Info("starting", "ledger", p.genesis.ID(), "key", p.id, "listen", p.config.Listen)
	if err := serve(); err != nil && !(ctx.Err() != nil && errors.Is(err, ctx.Err())) {
		p.log.Error("stopped", "error", err)
		return logqueue.Logged(err)
	}
	p.log.Info("stopped")
	return nil
}

// checkRosterPath refuses a roster setting that names another of the gateway's files, which it would take for a damaged roster and replace.
func checkRosterPath(roster string, others ...string) error {
	info, _ := os.Stat(roster)
	for _, other := range others {
		if theirs, _ := os.Stat(other); os.SameFile(info, theirs) {
			return code.BadConfig.Errorf("roster: %s is the gateway's config, key or genesis; name a file of its own", roster)
		}
	}
	return nil
}

// nodeReady asks the node as a peer would, so it also shows that peers can.
func (p *process) nodeReady(ctx context.Context, l *listing) error {
	self := remote.Node{Network: p.links, Addr: peer.Addr{Key: p.id, Address: p.links.Address()}}
	status, err := self.Status(ctx, remote.StatusRequest{})
	if err != nil {
		return err
	}
	if err := checkReady(status); err != nil {
		return errors.New(strings.Join(append([]string{err.Error()}, self.Refusals(ctx)...), "; "))
	}
	return l.check(ctx)
}

// checkReady says why a node with this status is not ready, or returns nil.
func checkReady(status *remote.StatusReply) error {
	if status.Protocol > status.Supports {
		return fmt.Errorf("too old: install a release that supports version %d of the protocol", status.Protocol)
	}
	if !status.CaughtUp {
		return fmt.Errorf("catching up, at block %d", status.Height)
	}
	if status.Damaged > 0 || status.Stuck.Count > 0 {
		return fmt.Errorf("the history has holes: %d damaged records, and %d batches that other nodes cannot supply", status.Damaged, status.Stuck.Count)
	}
	if status.Owes {
		return errors.New("it has not shown that it holds its columns")
	}
	if status.Dealer && !status.Vault {
		return errors.New("it has a seat, but no share of the vault key")
	}
	if status.Dealer && !status.Voting {
		return errors.New("it has a seat, but does not vote yet")
	}
	return nil
}

// gatewayReady asks the gateway as a member would.
func (p *process) gatewayReady(ctx context.Context) error {
	self := api.NewClient(api.Audience{Ledger: p.genesis.ID(), Gateway: p.id}, p.config.Listen)
	defer self.Close()
	status, err := self.Status(ctx)
	if err != nil {
		return err
	}
	if !status.Ready {
		return errors.New("not in touch with a committee that takes its trades")
	}
	return nil
}
