package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// A SiteReport says what the loss of one site would do.
type SiteReport struct {
	setup.Spread
	Seats int `json:"seats"` // that it holds in the sitting committee

	// StopsSavingNow says that no gateway elsewhere reaches a quorum of dealers elsewhere, or that too few of those reach
	// each other, counting only those that work. It is nil unless trades are being saved, since there is then nothing to stop.
	StopsSavingNow *bool `json:"stops_saving_now,omitempty"`
}

// A workingGateway takes trades under the roster in force.
type workingGateway struct {
	site    string
	reaches quorum.Seats
}

// judgeSites adds the sites to a report that has its verdict on saving.
func (r *LedgerReport) judgeSites(registry *genesis.Registry, sitting *committee.Committee, dealers workingDealers, gateways []workingGateway) {
	held := make(map[string]quorum.Seats)
	for seat, dealer := range sitting.Seats {
		held[registry.Sites.Of(dealer.Key)] |= 1 << seat
	}
	r.Unsited = setup.Unsited(registry)
	for _, dealer := range sitting.Seats {
		// The registry forgets the site of a dealer that was retired.
		if _, _, listed := registry.Node(dealer.Key); !listed {
			r.Unsited++
		}
	}
	for _, spread := range setup.Spreads(registry) {
		site := SiteReport{Spread: spread, Seats: held[spread.Site].Len()}
		if r.Problem == "" {
			left, needed := maps.Clone(dealers), sitting.Size().Quorum()
			maps.DeleteFunc(left, func(seat int, _ quorum.Seats) bool { return held[spread.Site].Has(seat) })
			elsewhere := slices.DeleteFunc(slices.Clone(gateways), func(g workingGateway) bool { return g.site == spread.Site })
			site.StopsSavingNow = new(left.saving(elsewhere, needed) < needed)
		}
		r.Sites = append(r.Sites, site)
	}
}

func (r *LedgerReport) printSites(w io.Writer) {
	if len(r.Sites) == 0 {
		fmt.Fprintln(w, "site loss\tunknown: no node names its site")
		return
	}
	var now, atWorst []string
	for _, s := range r.Sites {
		fmt.Fprintf(w, "site\t%s: nodes %d, gateways %d, seats %d, at most %d after a draw, from the pools %v\n", s.Site, s.Nodes, s.Gateways, s.Seats, s.SeatsAtMost, s.Pools)
		if s.StopsSavingNow != nil && *s.StopsSavingNow {
			now = append(now, s.Site)
		}
		if s.CouldStopSaving {
			atWorst = append(atWorst, s.Site)
		}
	}
	verdict := func(sites []string) string {
		switch {
		case len(sites) > 0:
			return "saving would stop without " + strings.Join(sites, ", or without ")
		case r.Unsited > 0:
			return "unknown, though no named site would stop saving"
		}
		return "saving would go on without any one site"
	}
	if r.Problem == "" {
		fmt.Fprintf(w, "site loss\tnow: %s\n", verdict(now))
	}
	fmt.Fprintf(w, "site loss\tat worst after a draw, if all else is up: %s\n", verdict(atWorst))
	if r.Unsited > 0 {
		fmt.Fprintf(w, "no site\t%d of the nodes and gateways, which those counts leave out\n", r.Unsited)
	}
}
