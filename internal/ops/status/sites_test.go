package status

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

func TestWhichSitesLossWouldStopSaving(t *testing.T) {
	const all = quorum.Seats(1<<7 - 1)
	const safe, unknown = "saving would go on without any one site", "unknown, though no named site would stop saving"
	// Each letter is a site, and a dot names none. A pool's first node is its dealer. Two of seven dealers may fail.
	for _, c := range []struct {
		name, pools, gateways string
		working, reached      quorum.Seats // the first gateway reaches all, and the others those
		now, atWorst          string
	}{
		{"spread", "aa aa b b c c d", "ab", all, all, safe, safe},
		{"crowded", "a a a b c c d", "ab", all, all, "without a", "without a"},
		{"crowded by a standby", "a a ba b c c d", "ab", all, all, safe, "without a"},
		{"a dealer is down", "a a b b c c d", "ab", all &^ 1, all, "without b, or without c", safe},
		{"gateways at one site", "a a b b c c d", "ee", all, all, "without e", "without e"},
		{"the other gateway reaches little", "a a b b c c d", "ab", all, all &^ 0b100, "without a", safe},
		{"a node names no site", "a a b b c c .", "ab", all, all, unknown, unknown},
	} {
		registry, sitting, dealers := new(genesis.Registry), new(committee.Committee), make(workingDealers)
		var key sign.PublicKey
		next := func(site rune) sign.PublicKey {
			key[0]++
			if site != '.' {
				registry.Sites = registry.Sites.With(genesis.Siting{Key: key, Site: string(site)})
			}
			return key
		}
		for seat, sites := range strings.Fields(c.pools) {
			var pool []committee.Node
			for _, site := range sites {
				pool = append(pool, committee.Node{Key: next(site)})
			}
			registry.Pools, sitting.Seats = append(registry.Pools, pool), append(sitting.Seats, committee.Seat{Node: pool[0]})
			if c.working.Has(seat) {
				dealers[seat] = all
			}
		}
		var gateways []workingGateway
		for _, site := range c.gateways {
			registry.Gateways = append(registry.Gateways, genesis.Gateway{Key: next(site)})
			gateways = append(gateways, workingGateway{string(site), c.reached})
		}
		gateways[0].reaches = all
		for _, problem := range []string{"", "too few dealers"} {
			r, text := &LedgerReport{Problem: problem}, new(strings.Builder)
			r.judgeSites(registry, sitting, dealers, gateways)
			r.printSites(text)
			says := func(when, verdict string) bool {
				return strings.Contains(strings.ReplaceAll(text.String(), "saving would stop ", ""), fmt.Sprint(when, ": ", verdict, "\n"))
			}
			saving := problem == ""
			if says("now", c.now) != saving || (r.Sites[0].StopsSavingNow != nil) != saving || !says("at worst after a draw, if all else is up", c.atWorst) {
				t.Errorf("%s, with the problem %q:\n%s", c.name, problem, text)
			}
		}
	}
}

// Four dealers are at a site each. The last has links only to the first, so it needs that one to pass on its votes.
func TestTheLossOfASiteThatCarriesAnotherDealersVotesWouldStopSaving(t *testing.T) {
	registry, sitting := new(genesis.Registry), new(committee.Committee)
	for i, site := range []string{"a", "b", "c", "d"} {
		node := committee.Node{Key: sign.PublicKey{byte(i + 1)}}
		registry.Sites = registry.Sites.With(genesis.Siting{Key: node.Key, Site: site})
		registry.Pools, sitting.Seats = append(registry.Pools, []committee.Node{node}), append(sitting.Seats, committee.Seat{Node: node})
	}
	r := new(LedgerReport)
	r.judgeSites(registry, sitting, workingDealers{0: 0b1111, 1: 0b0111, 2: 0b0111, 3: 0b1001}, []workingGateway{{"a", 0b1111}, {"b", 0b1111}})
	if withoutA, withoutD := *r.Sites[0].StopsSavingNow, *r.Sites[3].StopsSavingNow; !withoutA || withoutD {
		t.Errorf("saving stops without a: %v; without d: %v", withoutA, withoutD)
	}
}
