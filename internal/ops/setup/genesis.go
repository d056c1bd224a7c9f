package setup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// Terms are what the founders agree on, beside their descriptors.
type Terms struct {
	Name      string
	Seats     quorum.Size
	Round     time.Duration
	Authority genesis.Authority
	Grants    []group.Encoded // each covers every trade
}

// Assemble returns the genesis, still without its reveals, that follows from the
// terms and the verified descriptors in whatever order they come. [CheckSites] judges its sites.
func Assemble(t Terms, descriptors []*Descriptor) (*genesis.Genesis, error) {
	g := &genesis.Genesis{Version: genesis.Version, Name: t.Name, RoundSeconds: uint64(max(t.Round, 0) / time.Second), Authority: t.Authority}
	g.Authority.Keys, g.Grants = sorted(t.Authority.Keys), []genesis.Grant{}
	for _, key := range slices.Compact(sorted(t.Grants)) {
		g.Grants = append(g.Grants, genesis.Grant{Key: key, From: 1})
	}
	var nodes []committee.Node
	founding := make(map[sign.PublicKey]sign.PublicKey) // by identity
	for i, d := range descriptors {
		if slices.ContainsFunc(descriptors[:i], func(e *Descriptor) bool { return e.Operator == d.Operator || e.Key == d.Key }) {
			return nil, code.BadConfig.Errorf("operator: two descriptors share the name or the key of %s; give one for each operator", d.Operator)
		}
		g.Contributors, g.Sites = append(g.Contributors, d.contributor()), g.Sites.With(d.Sites()...)
		for _, p := range d.Processes {
			switch {
			case p.Role == Gateway:
				g.Gateways = append(g.Gateways, p.gateway())
			case p.FoundingKey == sign.PublicKey{}:
				return nil, code.BadConfig.Errorf("founding_key: node %s of %s has none; have the operator make its folder again with this build", p.Name, d.Operator)
			default:
				nodes, founding[p.Key] = append(nodes, d.node(p)), p.FoundingKey
			}
		}
	}
	if len(g.Gateways) == 0 {
		return nil, code.BadConfig.Errorf("gateways: no descriptor lists one; add one with `sealed operator add-gateway`")
	}
	slices.SortFunc(g.Gateways, func(a, b genesis.Gateway) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(g.Contributors, func(a, b genesis.Contributor) int { return cmp.Compare(a.Operator, b.Operator) })
	var err error
	if g.Pools, err = layOut(nodes, t.Seats, g.Sites); err != nil {
		return nil, err
	}
	g.FoundingKeys = make([][]sign.PublicKey, len(g.Pools))
	for seat, pool := range g.Pools {
		for _, node := range pool {
			g.FoundingKeys[seat] = append(g.FoundingKeys[seat], founding[node.Key])
		}
	}
	return g, g.CheckTerms()
}

func sorted[K ~[32]byte](keys []K) []K {
	return slices.SortedFunc(slices.Values(keys), func(a, b K) int { return bytes.Compare(a[:], b[:]) })
}

func layOut(nodes []committee.Node, n quorum.Size, sites genesis.Sites) ([][]committee.Node, error) {
	slices.SortFunc(nodes, func(a, b committee.Node) int { return cmp.Compare(a.Name, b.Name) })
	return draw.PoolsBySite(nodes, n, sites.Of)
}

// Matches checks that genesis lists an operator's processes and commitment just as its
// descriptor does, and no other node under its name.
func (d *Descriptor) Matches(g *genesis.Genesis) error {
	const advice = "do not start; have genesis assembled again from the right descriptor"
	own := make(map[sign.PublicKey]bool)
	for _, p := range d.Processes {
		node, seat, _ := g.Node(p.Key)
		gateway, _ := g.Gateway(p.Key)
		if p.Role == Node && node != d.node(p) || p.Role == Gateway && gateway != p.gateway() {
			return code.BadConfig.Errorf("genesis: %s %s of %s is missing or altered; %s", p.Role, p.Name, d.Operator, advice)
		}
		// Whoever put its own key here would vote in this node's name.
		if p.Role == Node && p.FoundingKey != g.FoundingKeys[seat][slices.Index(g.Pools[seat], node)] {
			return code.BadConfig.Errorf("genesis: the founding key of %s of %s is missing or altered; %s", p.Name, d.Operator, advice)
		}
		// Only the terms must agree, since the operator's reveal signs those, and its sites may change after the founding.
		if site := g.Sites.Of(p.Key); len(g.Reveals) == 0 && site != p.Site {
			return code.BadConfig.Errorf("genesis: it puts %s of %s at site %q, and the descriptor at %q; %s", p.Name, d.Operator, site, p.Site, advice)
		}
		own[p.Key] = true
	}
	for seat, pool := range g.Pools {
		for i, node := range pool {
			if node.Operator == d.Operator && !own[node.Key] {
				return code.BadConfig.Errorf("genesis: pools[%d][%d]: %q is listed under %s, whose descriptor lacks it; %s", seat, i, node.Name, d.Operator, advice)
			}
		}
	}
	if !slices.Contains(g.Contributors, d.contributor()) {
		return code.BadConfig.Errorf("genesis: the commitment of %s for the draw of the founders is missing, altered or of an earlier ceremony; %s", d.Operator, advice)
	}
	return nil
}

// Review checks genesis against the descriptors, and writes out all that an
// operator agrees to by revealing and starting. Terms have no ID and no founders yet.
func Review(out io.Writer, g *genesis.Genesis, descriptors []*Descriptor) error {
	vouched := make(map[string]string)
	for _, d := range descriptors {
		if err := d.Matches(g); err != nil {
			return err
		}
		vouched[d.Operator] = "matches, signed by " + d.Key.String()
	}
	n, nodes := g.Size(), slices.Concat(g.Pools...)
	layout := "as `sealed genesis assemble` lays them out"
	if usual, err := layOut(nodes, n, g.Sites); err != nil || !slices.EqualFunc(usual, g.Pools, slices.Equal) {
		layout = "LAID OUT BY HAND: ask why"
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "ledger\t%q\nterms\t%v\n", g.Name, g.TermsID())
	founders := make(map[string][]string)
	if len(g.Reveals) > 0 {
		fmt.Fprintf(w, "id\t%v\n", g.ID())
		for _, founder := range g.Founders().Seats {
			founders[founder.Operator] = append(founders[founder.Operator], committee.Printable(founder.Name))
		}
	}
	var contributors []string
	for _, c := range g.Contributors {
		contributors = append(contributors, committee.Printable(c.Operator))
	}
	fmt.Fprintf(w, "founders\tdrawn by the random values of %s\n", strings.Join(contributors, ", "))
	fmt.Fprintf(w, "committee\t%d dealers, of which %d may be faulty, drawn anew every %v\n", n, n.Faulty(), time.Duration(g.RoundSeconds)*time.Second)
	fmt.Fprintf(w, "pools\t%d nodes, %s\n", len(nodes), layout)
	fmt.Fprintf(w, "archives\told trades may be gone once %d operators lose theirs, or %d beside %d faulty seats\n",
		archivesToLose(g.Pools, 0), archivesToLose(g.Pools, n.Faulty()), n.Faulty())
	fmt.Fprintf(w, "authority\tany %d of these keys\n", g.Authority.Threshold)
	for _, key := range g.Authority.Keys {
		fmt.Fprintf(w, "\t%s\n", genesis.HolderKey.Format(key))
	}
	for _, grant := range g.Grants {
		fmt.Fprintf(w, "grant\t%v\n", grant)
	}
	reviewAudit(w, g)
	if p := g.Predecessor; p != nil {
		fmt.Fprintf(w, "follows\tledger %v, which must seal no block after %s\n", p.Ledger, p.Ended().Format(time.RFC3339))
		fmt.Fprintf(w, "members\tthose of that ledger's roster %v\n", p.Roster)
	}
	for _, gateway := range g.Gateways {
		fmt.Fprintf(w, "gateway\t%v\n", gateway)
	}

	owned, reach := make(map[string]int), make(map[string]quorum.Seats)
	for seat, pool := range g.Pools {
		for _, node := range pool {
			owned[node.Operator]++
			reach[node.Operator] |= 1 << seat
		}
	}
	fmt.Fprintln(w, "\nOPERATOR\tNODES\tSEATS AT MOST\tFOUNDERS\tDESCRIPTOR")
	for _, name := range slices.Sorted(maps.Keys(owned)) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\n", committee.Printable(name), owned[name], reach[name].Len(),
			cmp.Or(strings.Join(founders[name], " "), "-"), cmp.Or(vouched[name], "not checked"))
	}
	reviewSites(w, &g.Registry)
	return w.Flush()
}

// archivesToLose returns a number of operators below which no loss of archives leaves too few seats to rebuild
// an old trade, beside some faulty seats. A seat's columns are gone once all of its pool's operators have lost theirs.
// So each of those answers for an equal part of the seat, and the worst case takes the operators with the most.
func archivesToLose(pools [][]committee.Node, faulty int) (operators int) {
	parts := make(map[string]float64)
	for _, pool := range pools {
		sharing := make(map[string]bool)
		for _, node := range pool {
			sharing[node.Operator] = true
		}
		for operator := range sharing {
			parts[operator] += 1 / float64(len(sharing))
		}
	}
	const rounding = 1e-6
	left := float64(len(pools) - faulty)
	for _, seats := range slices.Backward(slices.Sorted(maps.Values(parts))) {
		if left < float64(quorum.Size(len(pools)).Faulty())+rounding {
			break
		}
		left -= seats
		operators++
	}
	return operators
}
