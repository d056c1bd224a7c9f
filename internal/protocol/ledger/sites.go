package ledger

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// SetSites is the act that records a decree's Sites for nodes and gateways that are listed already.
const SetSites Act = 16

// SitesVersion is the first version of the protocol whose decrees may name sites.
const SitesVersion = committee.KeyedVersion

// amendSites records the decree's sites in a registry that has its other changes, and forgets those of the
// processes that have left. A crowded site is no reason to refuse, since the authority may have accepted it.
func (d *Decree) amendSites(r *genesis.Registry) error {
	listed := r.Listed()
	concerned := make(map[sign.PublicKey]bool)
	switch d.Act {
	case SetSites:
		if len(d.Sites) == 0 {
			return errors.New("it names no site")
		}
		concerned = listed
	case AdmitGateway:
		concerned[d.Gateway.Key] = true
	default:
		for _, node := range d.Newcomers() {
			concerned[node.Key] = true
		}
	}
	if err := d.Sites.Check(concerned); err != nil {
		return err
	}
	r.Sites = slices.DeleteFunc(r.Sites.With(d.Sites...), func(s genesis.Siting) bool { return !listed[s.Key] })
	return nil
}
