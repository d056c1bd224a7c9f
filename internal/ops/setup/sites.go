package setup

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// Sites returns the sitings of those of d's processes that name a site.
func (d *Descriptor) Sites() genesis.Sites {
	var named []genesis.Siting
	for _, p := range d.Processes {
		if p.Site != "" {
			named = append(named, genesis.Siting{Key: p.Key, Site: p.Site})
		}
	}
	return genesis.Sites{}.With(named...)
}

// SetSite says in the descriptor that the named processes run at a site. With no names, it says so
// of every process that has no site yet. It returns the names of those that it has set.
func (f Folder) SetSite(site string, names ...string) ([]string, error) {
	if err := committee.CheckName(site); err != nil {
		return nil, code.BadConfig.Errorf("site: %v", err)
	}
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	d, operator, err := f.load()
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		for _, p := range d.Processes {
			if p.Site == "" {
				names = append(names, p.Name)
			}
		}
	}
	if len(names) == 0 {
		return nil, code.BadConfig.Errorf("name: %s has no node or gateway without a site; name those that have moved", d.Operator)
	}
	for _, name := range names {
		i := slices.IndexFunc(d.Processes, func(p Process) bool { return p.Name == name })
		if i < 0 {
			return nil, code.BadConfig.Errorf("name: %s lists no node or gateway %q", f.DescriptorPath(), name)
		}
		d.Processes[i].Site = site
	}
	if err := checkSpelling([]string{site}, d.Sites().Names()); err != nil {
		return nil, err
	}
	return names, f.publish(d, operator)
}

var (
	leadingZeros = regexp.MustCompile(`(^|[^0-9])0+([0-9])`)
	noMarks      = strings.NewReplacer("-", "", "_", "", ".", "")
	lookAlikes   = strings.NewReplacer("0", "o", "1", "l", "i", "l", "rn", "m", "vv", "w")
)

// alike reports whether two plain names differ only in marks, leading zeros, or characters that look the same.
func alike(a, b string) bool {
	skeleton := func(name string) string { return lookAlikes.Replace(noMarks.Replace(name)) }
	unpadded := func(name string) string { return leadingZeros.ReplaceAllString(name, "$1$2") }
	return skeleton(a) == skeleton(b) || skeleton(unpadded(a)) == skeleton(unpadded(b))
}

// checkSpelling refuses a new name that is like another of all, since one site would then count as two.
func checkSpelling(fresh, all []string) error {
	for _, name := range fresh {
		for _, other := range all {
			if name != other && alike(name, other) {
				return code.BadConfig.Errorf("site: %q and %q look alike, and would count as two sites; "+
					"with `sealed operator set-site`, spell them the same if they are one place, or else give them names that clearly differ", name, other)
			}
		}
	}
	return nil
}

// CheckSites refuses a change of the registry that brings in a second spelling of a site. Unless acceptCrowded, it also refuses
// one that lets a site win more seats than may be faulty, and more than it could before. A founding has an empty registry before it.
func CheckSites(before, after *genesis.Registry, acceptCrowded bool) error {
	if err := checkSpelling(newSites(before, after), after.Sites.Names()); err != nil || acceptCrowded {
		return err
	}
	n, reached, reach := after.Size(), draw.Reach(before.Pools, before.Sites.Of), draw.Reach(after.Pools, after.Sites.Of)
	var faults []string
	for _, site := range slices.Sorted(maps.Keys(reach)) {
		if seats := reach[site].Len(); seats > max(n.Faulty(), reached[site].Len()) {
			faults = append(faults, fmt.Sprintf("%s could hold %d", site, seats))
		}
	}
	if len(faults) == 0 {
		return nil
	}
	nodes := len(slices.Concat(after.Pools...))
	remedy := fmt.Sprintf("spread the nodes over four sites or more, with at most %d of the %d at any one, and each operator's over few", n.Faulty()*(nodes/int(n)), nodes)
	if len(before.Pools) > 0 {
		remedy = "choose pools in which that site has nodes already, which `sealed status` shows, or run the new nodes at another site"
	}
	return code.BadConfig.Errorf("site: %s of the %d seats, and the loss of more than %d stops saving; %s, or give --accept-crowded-site to run that risk",
		strings.Join(faults, ", "), n, n.Faulty(), remedy)
}

func newSites(before, after *genesis.Registry) []string {
	known := before.Sites.Names()
	return slices.DeleteFunc(after.Sites.Names(), func(name string) bool { return slices.Contains(known, name) })
}

// A Spread is what a registry has at one site.
type Spread struct {
	Site        string `json:"site"`
	Nodes       int    `json:"nodes"`
	Gateways    int    `json:"gateways"`
	SeatsAtMost int    `json:"seats_at_most"` // that a draw could give it
	Pools       []int  `json:"pools"`         // the seats in whose pools it has a node

	// CouldStopSaving says that the site has every gateway, or could win more seats than may be faulty.
	CouldStopSaving bool `json:"could_stop_saving"`
}

// Spreads returns what r has at each named site, in the order of their names.
func Spreads(r *genesis.Registry) (spreads []Spread) {
	nodes, gateways := make(map[string]int), make(map[string]int)
	for _, node := range slices.Concat(r.Pools...) {
		nodes[r.Sites.Of(node.Key)]++
	}
	for _, gateway := range r.Gateways {
		gateways[r.Sites.Of(gateway.Key)]++
	}
	reach := draw.Reach(r.Pools, r.Sites.Of)
	for _, site := range r.Sites.Names() {
		s := Spread{Site: site, Nodes: nodes[site], Gateways: gateways[site], SeatsAtMost: reach[site].Len()}
		s.Pools = slices.AppendSeq([]int{}, reach[site].Each())
		s.CouldStopSaving = s.SeatsAtMost > r.Size().Faulty() || s.Gateways > 0 && s.Gateways == len(r.Gateways)
		spreads = append(spreads, s)
	}
	return spreads
}

// Unsited counts the nodes and gateways of r that name no site.
func Unsited(r *genesis.Registry) int { return len(r.Listed()) - len(r.Sites) }

// SiteNotices returns what whoever changes the registry should know about its sites, a sentence each.
func SiteNotices(before, after *genesis.Registry) (notices []string) {
	if len(after.Sites) == 0 || slices.Equal(before.Sites, after.Sites) && Unsited(after) <= Unsited(before) {
		return nil
	}
	if fresh := newSites(before, after); len(fresh) > 0 {
		named := "These sites are new: " + strings.Join(fresh, ", ")
		if known := before.Sites.Names(); len(known) > 0 {
			named += ". The ledger knows these already: " + strings.Join(known, ", ")
		}
		notices = append(notices, named+". Each name counts as a place that fails alone, so be sure that no place has two.")
	}
	for _, s := range Spreads(after) {
		if s.SeatsAtMost > after.Size().Faulty() {
			notices = append(notices, fmt.Sprintf("Site %s could hold %d of the %d seats, and its loss would then stop saving.", s.Site, s.SeatsAtMost, after.Size()))
		} else if s.CouldStopSaving {
			notices = append(notices, fmt.Sprintf("Site %s has every gateway, so its loss would stop saving.", s.Site))
		}
	}
	if unsited := Unsited(after); unsited > 0 {
		notices = append(notices, fmt.Sprintf("No site is named for %d of the nodes and gateways, so no site's count includes them.", unsited))
	}
	return notices
}

// reviewSites writes the table of sites for [Review].
func reviewSites(w io.Writer, r *genesis.Registry) {
	if len(r.Sites) == 0 {
		return
	}
	fmt.Fprintln(w, "\nSITE\tNODES\tGATEWAYS\tSEATS AT MOST\tITS LOSS")
	for _, s := range Spreads(r) {
		verdict := "is tolerated"
		if s.CouldStopSaving {
			verdict = "COULD STOP SAVING"
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\n", s.Site, s.Nodes, s.Gateways, s.SeatsAtMost, verdict)
	}
	if unsited := Unsited(r); unsited > 0 {
		fmt.Fprintf(w, "No site is named for %d of the nodes and gateways.\n", unsited)
	}
	if names := r.Sites.Names(); checkSpelling(names, names) != nil {
		fmt.Fprintln(w, "SOME OF THESE NAMES LOOK ALIKE: ask whether they are one place.")
	}
}

// SitesOf returns the sitings that d gives for some keys.
func (d *Descriptor) SitesOf(keys ...sign.PublicKey) genesis.Sites {
	return slices.DeleteFunc(d.Sites(), func(s genesis.Siting) bool { return !slices.Contains(keys, s.Key) })
}
