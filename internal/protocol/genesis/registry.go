package genesis

import (
	"fmt"
	"net"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
)

// Bounds on a Registry.
const (
	MaxPool     = 256
	MaxGateways = 1024
	MaxGrants   = 1024
)

// A Registry lists who takes part. Genesis gives the first, and the authority's
// decrees change it. Members are not in it: nodes never learn of them.
type Registry struct {
	Pools    [][]committee.Node `json:"pools"` // the nodes that may be drawn for each seat
	Gateways []Gateway          `json:"gateways"`
	Grants   []Grant            `json:"grants"`
	Sites    Sites              `json:"sites,omitempty"`

	// AuditKeys has an entry for each time that the audit key was set. Committees say from which epoch each counts.
	AuditKeys []group.Encoded `json:"audit_keys,omitempty"`
	// Boxes has the secret of each audit key for the key of each grant, in the order of EmptyBoxes.
	Boxes []Box `json:"boxes,omitempty"`
}

// A Gateway stands between members and nodes.
type Gateway struct {
	Name    string         `json:"name"`
	Address string         `json:"address"` // host:port, where members reach it
	Key     sign.PublicKey `json:"key"`
}

// A Grant lets the holder of Key read a range of positions.
type Grant struct {
	Key  group.Encoded `json:"key"`
	From uint64        `json:"from"`
	To   uint64        `json:"to"` // the last position covered, or 0 for no end
}

func (g Gateway) String() string {
	return fmt.Sprintf("%s at %s, key %v", committee.Printable(g.Name), committee.Printable(g.Address), g.Key)
}

func (g Grant) String() string {
	if g.To == 0 {
		return fmt.Sprintf("key %s reads every trade from position %d on", GrantKey.Format(g.Key), g.From)
	}
	return fmt.Sprintf("key %s reads every trade from position %d to %d", GrantKey.Format(g.Key), g.From, g.To)
}

// Size returns the number of seats.
func (r *Registry) Size() quorum.Size { return quorum.Size(len(r.Pools)) }

// Node finds a node and its pool's seat by its identity.
func (r *Registry) Node(key sign.PublicKey) (node committee.Node, seat int, ok bool) {
	for seat, pool := range r.Pools {
		for i := range pool {
			if pool[i].Key == key {
				return pool[i], seat, true
			}
		}
	}
	return committee.Node{}, 0, false
}

// NodeNamed is Node, by the node's name.
func (r *Registry) NodeNamed(name string) (node committee.Node, seat int, ok bool) {
	for seat, pool := range r.Pools {
		if i := slices.IndexFunc(pool, func(n committee.Node) bool { return n.Name == name }); i >= 0 {
			return pool[i], seat, true
		}
	}
	return committee.Node{}, 0, false
}

// Gateway finds a gateway by its identity.
func (r *Registry) Gateway(key sign.PublicKey) (Gateway, bool) {
	if i := slices.IndexFunc(r.Gateways, func(g Gateway) bool { return g.Key == key }); i >= 0 {
		return r.Gateways[i], true
	}
	return Gateway{}, false
}

// Granted reports whether a grant lets key read position.
func (r *Registry) Granted(key group.Encoded, position uint64) bool {
	return slices.ContainsFunc(r.Grants, func(g Grant) bool {
		return g.Key == key && g.From <= position && (g.To == 0 || position <= g.To)
	})
}

// Clone returns a copy that shares nothing with r.
func (r *Registry) Clone() *Registry {
	c := &Registry{Gateways: slices.Clone(r.Gateways), Grants: slices.Clone(r.Grants), Sites: slices.Clone(r.Sites)}
	c.AuditKeys, c.Boxes = slices.Clone(r.AuditKeys), slices.Clone(r.Boxes)
	for _, pool := range r.Pools {
		c.Pools = append(c.Pools, slices.Clone(pool))
	}
	return c
}

// Check returns the first thing wrong with r, naming its field.
func (r *Registry) Check() error {
	if !r.Size().Valid() {
		return fmt.Errorf("pools: there are %d; give one for each of %d to %d seats", len(r.Pools), quorum.MinSeats, quorum.MaxSeats)
	}
	if len(r.Gateways) > MaxGateways || len(r.Grants) > MaxGrants {
		return fmt.Errorf("gateways, grants: list at most %d and %d", MaxGateways, MaxGrants)
	}
	taken := make(roll)
	for seat, pool := range r.Pools {
		if len(pool) == 0 || len(pool) > MaxPool {
			return fmt.Errorf("pools[%d]: has %d nodes; give it 1 to %d", seat, len(pool), MaxPool)
		}
		for i, n := range pool {
			if n.Operator == "" || len(n.Operator) > committee.MaxText {
				return fmt.Errorf("pools[%d][%d].operator: name who runs this node, in at most %d bytes", seat, i, committee.MaxText)
			}
			if !n.OperatorKey.Sound() {
				return fmt.Errorf("pools[%d][%d].operator_key: %v is unusable; give the key from the operator's descriptor", seat, i, n.OperatorKey)
			}
			if err := taken.add(n.Name, n.Address, n.Key); err != nil {
				return fmt.Errorf("pools[%d][%d].%w", seat, i, err)
			}
		}
	}
	if err := draw.CheckPools(r.Pools); err != nil {
		return fmt.Errorf("pools: %w", err)
	}
	for i, g := range r.Gateways {
		if err := taken.add(g.Name, g.Address, g.Key); err != nil {
			return fmt.Errorf("gateways[%d].%w", i, err)
		}
	}
	if err := r.Sites.Check(r.Listed()); err != nil {
		return err
	}
	for i, g := range r.Grants {
		if p, err := g.Key.Decode(); err != nil || p.IsIdentity() {
			return fmt.Errorf("grants[%d].key: not a usable key; give the holder's grant key", i)
		}
		if g.To != 0 && g.To < g.From {
			return fmt.Errorf("grants[%d].to: lies before from; give a later position, or 0 for no end", i)
		}
	}
	return r.checkAudit()
}

// A roll holds the names, addresses and keys that are in use.
type roll map[any]bool

func (r roll) add(name, address string, key sign.PublicKey) error {
	_, _, badAddress := net.SplitHostPort(address)
	switch {
	case name == "" || len(name) > committee.MaxText || r["name "+name]:
		return fmt.Errorf("name: %q is empty, too long or taken; choose another", name)
	case badAddress != nil || len(address) > committee.MaxText || r["address "+address]:
		return fmt.Errorf("address: %q is taken or not host:port; give one of its own", address)
	case !key.Sound() || r[key]:
		return fmt.Errorf("key: %v is taken or unusable; make a new one", key)
	}
	r["name "+name], r["address "+address], r[key] = true, true, true
	return nil
}

// Pools gives a Registry's pools an encoding of their own, for their digest.
type Pools [][]committee.Node

func (p *Pools) Code(c *wire.Codec) {
	wire.Each(c, (*[][]committee.Node)(p), quorum.MaxSeats, func(pool *[]committee.Node) { wire.List(c, pool, MaxPool) })
}

func (r *Registry) Code(c *wire.Codec) {
	(*Pools)(&r.Pools).Code(c)
	r.Sites.CodeAsExtension(c)
	wire.List(c, &r.Gateways, MaxGateways)
	r.codeAudit(c)
	wire.List(c, &r.Grants, MaxGrants)
}

func (g *Gateway) Code(c *wire.Codec) {
	c.String(&g.Name, committee.MaxText)
	c.String(&g.Address, committee.MaxText)
	g.Key.Code(c)
}

func (g *Grant) Code(c *wire.Codec) {
	g.Key.Code(c)
	c.U64(&g.From)
	c.U64(&g.To)
}
