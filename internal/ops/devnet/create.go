package devnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// Options shape a new cluster. Every zero value has a default.
type Options struct {
	Dealers  int           // 64
	Nodes    int           // as many as dealers
	Gateways int           // 2, or one for each of GatewayHosts
	Members  int           // 8
	Round    time.Duration // 15 minutes

	// Office adds a settlement office, for statements and inboxes. It is off because it rebuilds every trade, which
	// would weigh on the lab's figures. `sealed dev up` and the demo turn it on. See journal/office.md.
	Office bool

	// Sites is the number of places that whole pools and gateways are dealt out to in turn. Each has an office, if
	// there is any. The default is one. Several are named in genesis, however crowded, and the lab adds the distances.
	Sites int

	// OneRoster has every gateway and member read the authority's roster file, so that one file shows and sets the
	// roster. `sealed dev up` turns it on. It is not the default, because each has its own file in a deployment, and
	// sharing one hides what goes wrong with stale ones. See journal/rosters-in-pieces.md.
	OneRoster bool

	// NoAuditKey founds the ledger without an audit key. It is off because one bad committee could then open every
	// trade. Turn it on to show that, or to rehearse setting the first key. See journal/audit-key.md.
	NoAuditKey bool

	Archiving

	SegmentKiB        int    // the size of each file of a node's history
	ScrubEverySeconds uint32 // the time from one pass of a node's scrub to the next

	// Hosts are the machines that the nodes are dealt out to in turn, and
	// GatewayHosts and OfficeHosts likewise. The default is this machine's loopback for the
	// nodes, the nodes' machines for the gateways, and the gateways' for the offices.
	Hosts, GatewayHosts, OfficeHosts []string
	// WholePools leaves out the shift by which each pool is spread over the Hosts. If
	// their number divides that of the dealers, each then has whole pools, and so the
	// same number of dealers in every round.
	//
	// The flag --whole-pools in cmd/sealed-lab says what it gains, why it is off, and when to turn it on.
	WholePools bool
}

const (
	loopback         = "127.0.0.1"
	foundingKeyFile  = "founding.key"
	maxNodes         = 2000
	defaultOperators = 8 // each runs whole pools, and never more of them than may be faulty
)

// Check returns what is wrong with o, if anything.
func (o Options) Check() error {
	o = o.withDefaults()
	switch {
	case !quorum.Size(o.Dealers).Valid():
		return code.BadConfig.Errorf("dealers: is %d; choose from %d to %d", o.Dealers, quorum.MinSeats, quorum.MaxSeats)
	case o.Nodes < o.Dealers || o.Nodes > min(maxNodes, o.Dealers*genesis.MaxPool):
		return code.BadConfig.Errorf("nodes: is %d; with %d dealers, choose from %[2]d to %d", o.Nodes, o.Dealers, min(maxNodes, o.Dealers*genesis.MaxPool))
	case o.Gateways < 1 || o.Gateways > genesis.MaxGateways:
		return code.BadConfig.Errorf("gateways: is %d; choose from 1 to %d", o.Gateways, genesis.MaxGateways)
	case o.Sites < 1 || o.Sites > o.Dealers:
		return code.BadConfig.Errorf("sites: is %d; each needs a pool, so with %d dealers choose from 1 to %[2]d", o.Sites, o.Dealers)
	case o.Round < time.Second || o.Round > genesis.MaxRound:
		return code.BadConfig.Errorf("round: is %v; choose from a second to a year", o.Round)
	}
	return o.Archiving.check(o.Dealers, o.Nodes)
}

func (o Options) withDefaults() Options {
	o.Dealers = cmp.Or(o.Dealers, quorum.MaxSeats)
	o.Nodes = cmp.Or(o.Nodes, o.Dealers)
	o.Gateways = cmp.Or(o.Gateways, max(2, len(o.GatewayHosts)))
	o.Sites = cmp.Or(o.Sites, 1)
	o.Members = max(o.Members, profileCount)
	o.Round = cmp.Or(o.Round, 15*time.Minute)
	if len(o.Hosts) == 0 {
		o.Hosts = []string{loopback}
	}
	if len(o.GatewayHosts) == 0 {
		o.GatewayHosts = o.Hosts
	}
	if len(o.OfficeHosts) == 0 {
		o.OfficeHosts = o.GatewayHosts
	}
	return o
}

// hostOf returns the machine of node i, whose pool is i modulo the number of dealers.
// Nodes are dealt out in turn, and whenever a pool would meet its own machine again
// the turn shifts by one. A pool thus shares no machine until it is on all of them,
// and a standby's traffic with its dealer crosses the network.
func (o Options) hostOf(i int) string {
	period := o.Dealers
	for period%len(o.Hosts) != 0 {
		period += o.Dealers
	}
	if !o.WholePools {
		i += i / period
	}
	return o.Hosts[i%len(o.Hosts)]
}

// Create lays out a new cluster in an empty folder, and starts nothing. Its
// ports are kept from other new clusters for as long as the folder holds it.
func Create(dir string, o Options) (*Cluster, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	o = o.withDefaults()
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, code.BadConfig.Errorf("%s is not empty; choose a new folder, or restart a cluster in it with `sealed dev start`", dir)
	}
	if err := o.Archiving.prepare(); err != nil {
		return nil, err
	}
	processes := o.Nodes + o.Gateways
	if o.Office {
		processes += o.Sites
	}
	ports, guards, err := choosePorts(2*processes, o.Hosts)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	if err = c.write(o, ports); err == nil {
		c, err = Open(dir)
	}
	if err != nil {
		return nil, errors.Join(err, closeAll(guards))
	}
	c.guards = guards
	if len(guards) > 0 {
		if err := c.lease(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) write(o Options, ports []int) error {
	c.Layout = Layout{Version: version, Members: o.Members}
	g := &genesis.Genesis{Version: genesis.Version, Name: "devnet", RoundSeconds: uint64(o.Round / time.Second)}
	g.Pools, g.FoundingKeys = make([][]committee.Node, o.Dealers), make([][]sign.PublicKey, o.Dealers)
	c.Genesis = g
	operatorKeys := make(map[string]*sign.PrivateKey)
	for i := range o.Nodes {
		seat := i % o.Dealers
		p, err := c.add(o, fmt.Sprint("n", i), seat, o.hostOf(i), ports)
		if err != nil {
			return err
		}
		founding, err := config.NewKey(c.FoundingKeyPath(p))
		if err != nil {
			return err
		}
		g.FoundingKeys[seat] = append(g.FoundingKeys[seat], founding.Public())
		operator := p.Operator
		if operatorKeys[operator] == nil {
			operatorKeys[operator], err = c.makeOperator(p)
			if err != nil {
				return err
			}
		}
		g.Pools[seat] = append(g.Pools[seat], committee.Node{Name: p.Name, Operator: operator, Address: p.Address, Key: p.Key, OperatorKey: operatorKeys[operator].Public()})
	}
	for i := range o.Gateways {
		p, err := c.add(o, fmt.Sprint("g", i), -1, o.GatewayHosts[i%len(o.GatewayHosts)], ports)
		if err != nil {
			return err
		}
		g.Gateways = append(g.Gateways, genesis.Gateway{Name: p.Name, Address: p.Address, Key: p.Key})
	}
	for _, p := range c.Processes {
		if o.Sites > 1 {
			g.Sites = g.Sites.With(genesis.Siting{Key: p.Key, Site: fmt.Sprint("site-", p.Site)})
		}
	}
	if err := errors.Join(c.makeAuthority(), c.makeSeed()); err != nil {
		return err
	}
	if err := c.makeAuditKey(o); err != nil {
		return err
	}
	g.DrawAlone("devnet")
	if err := g.Check(); err != nil {
		return err
	}
	if err := errors.Join(config.Create(c.GenesisPath(), g.JSON(), 0o644), c.enrol(o, ports[2*len(c.Processes):])); err != nil {
		return err
	}
	layout, err := json.MarshalIndent(c.Layout, "", "  ")
	if err != nil {
		return err
	}
	return config.Create(c.path(layoutFile), append(layout, '\n'), 0o644)
}

// add gives a new process its ports, its key and its config file. Paths in that
// are relative, so the folder can be copied to other machines.
func (c *Cluster) add(o Options, name string, seat int, host string, ports []int) (Process, error) {
	at := func(host string, i int) string {
		return net.JoinHostPort(host, strconv.Itoa(ports[2*len(c.Processes)+i]))
	}
	p := Process{Name: name, Seat: seat, Host: host, Address: at(host, 0), Monitor: at(host, 1)}
	if err := disk.MakeDir(disk.OS, c.file(p, "")); err != nil {
		return p, err
	}
	key, err := c.makeKey(p)
	if err != nil {
		return p, err
	}
	p.Key = key.Public()
	shared := config.Process{Genesis: "../../genesis.json", Key: "key", Listen: at(p.listenHost(), 0), Monitor: at(p.listenHost(), 1)}
	if p.IsGateway() {
		p.Site = (len(c.Processes) - o.Nodes) % o.Sites
	} else {
		p.Site, p.Operator = seat%o.Sites, o.operatorOf(len(c.Processes))
	}
	c.Processes = append(c.Processes, p)
	if p.IsGateway() {
		return p, config.Write(c.file(p, "config.toml"), config.Gateway{Process: shared, Roster: o.roster()})
	}
	archive, err := o.Archiving.settings(p.Operator)
	if err == nil {
		err = label(archive)
	}
	if err != nil {
		return p, err
	}
	err = config.Write(c.file(p, "config.toml"), config.Node{
		Archive: archive, CollectVotes: o.Sites == 1, // within one site, votes to all cost more time than they save
		Process: shared, ID: p.Key, Dir: "../../data/" + name, FoundingKey: foundingKeyFile, SegmentKiB: o.SegmentKiB, ScrubEverySeconds: o.ScrubEverySeconds,
	})
	if err != nil {
		return p, err
	}
	return p, AllowInMemory(c.file(p, "config.toml"))
}

// listenHost is all interfaces on another machine, where a name need not
// resolve as it does from outside.
func (p Process) listenHost() string {
	if ip, err := netip.ParseAddr(p.Host); p.Host == "localhost" || err == nil && ip.IsLoopback() {
		return p.Host
	}
	return ""
}

// LocalMonitor returns the URL of p's monitor as seen from its own machine.
func (p Process) LocalMonitor() string {
	_, port, _ := net.SplitHostPort(p.Monitor)
	return "http://" + net.JoinHostPort(cmp.Or(p.listenHost(), loopback), port)
}
