package authority

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// SetSites records where an operator's listed nodes and gateways run.
const SetSites Act = "set-sites"

// NewcomersSites returns the sites that p's descriptor gives for the nodes or the gateway that p would list.
func (p *Proposal) NewcomersSites() genesis.Sites {
	if p.Descriptor == nil {
		return nil
	}
	keys := []sign.PublicKey{p.Gateway.Key}
	for _, node := range p.Newcomers() {
		keys = append(keys, node.Key)
	}
	return p.Descriptor.SitesOf(keys...)
}

// Resite has p record the sites of its descriptor that r lacks, or has otherwise. It
// returns how many more there are, which did not fit in one decree.
func (p *Proposal) Resite(r *genesis.Registry) (more int, err error) {
	d, listed := p.Descriptor, r.Listed()
	for _, s := range d.Sites() {
		if node, _, isNode := r.Node(s.Key); isNode && node.OperatorKey != d.Key {
			return 0, code.BadConfig.Errorf("descriptor: the ledger lists node %s under another operator's key; use that operator's descriptor", committee.Printable(node.Name))
		}
		if listed[s.Key] && r.Sites.Of(s.Key) != s.Site {
			p.Sites = append(p.Sites, s)
		}
	}
	if len(p.Sites) == 0 {
		return 0, code.BadConfig.Errorf("descriptor: it gives no listed node or gateway a site that the ledger lacks; have %s run `sealed operator set-site`, and publish it again", d.Operator)
	}
	all := len(p.Sites)
	p.Sites = p.Sites[:min(all, ledger.MaxDecreeNodes)]
	return all - len(p.Sites), nil
}

// checkSites reports whether the sites are the operator's own word. The proposal's descriptor, if its act has one, is verified.
func (p *Proposal) checkSites() error {
	var allowed genesis.Sites
	switch p.Act {
	case SetSites:
		if len(p.Sites) == 0 {
			return errors.New("sites: name at least one")
		}
		allowed = p.Descriptor.Sites()
	case AddNodes, ReplaceNode, AdmitGateway:
		allowed = p.NewcomersSites()
	}
	foreign := func(s genesis.Siting) bool { return !slices.Contains(allowed, s) }
	if slices.ContainsFunc(p.Sites, foreign) || !slices.Equal(p.Sites, genesis.Sites{}.With(p.Sites...)) {
		return errors.New("sites: are not as the operator's descriptor gives them; find out who wrote the proposal, and propose again")
	}
	return nil
}

// describeSites says what a checked proposal records of sites.
func (p *Proposal) describeSites(line func(format string, args ...any)) {
	if len(p.Sites) == 0 {
		return
	}
	d := p.Descriptor
	for _, process := range d.Processes {
		if site := p.Sites.Of(process.Key); site != "" {
			line("  Record that %s %s runs at site %s.", process.Role, process.Name, site)
		}
	}
	line("    That is the word of %s, with operator key %v.", d.Operator, d.Key)
}

// PlaceBySite is [Place], but with no seats given it keeps each named site in few pools too.
func PlaceBySite(r *genesis.Registry, newcomers []committee.Node, sites genesis.Sites, seats []int) (placed []ledger.SeatedNode) {
	if len(seats) > 0 {
		return Place(r, newcomers, seats)
	}
	r = r.Clone()
	r.Sites = r.Sites.With(sites...)
	for _, site := range append(sites.Names(), "") {
		there := slices.DeleteFunc(slices.Clone(newcomers), func(n committee.Node) bool { return sites.Of(n.Key) != site })
		if len(there) == 0 {
			continue
		}
		for _, n := range placeWithin(r, there, poolsFor(r, site, len(there))) {
			r.Pools[n.Seat] = append(r.Pools[n.Seat], n.Node)
			placed = append(placed, n)
		}
	}
	return placed
}

// poolsFor returns the pools that a site's newcomers may join: those that the site is in, and as many of
// the smallest others as its nodes need, while it stays within the seats that may be faulty.
func poolsFor(r *genesis.Registry, site string, newcomers int) quorum.Seats {
	if site == "" {
		return everySeat
	}
	seats, count := draw.Reach(r.Pools, r.Sites.Of)[site], newcomers
	for _, node := range slices.Concat(r.Pools...) {
		if r.Sites.Of(node.Key) == site {
			count++
		}
	}
	for _, seat := range smallestFirst(r) {
		if seats.Len() < poolsNeeded(r, count, newcomers) {
			seats.Add(seat)
		}
	}
	return seats
}
