package genesis

import (
	"bytes"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

const maxSitings = quorum.MaxSeats*MaxPool + MaxGateways

// A Siting is an operator's word on where the node or gateway with Key runs. A site is whatever
// can fail as a whole, such as a building. No draw or vote depends on it.
type Siting struct {
	Key  sign.PublicKey `json:"key"`
	Site string         `json:"site"`
}

// Sites holds the sitings of the processes that name a site, in the order of their keys.
type Sites []Siting

func (s Sites) search(key sign.PublicKey) (int, bool) {
	return slices.BinarySearchFunc(s, key, func(e Siting, key sign.PublicKey) int { return bytes.Compare(e.Key[:], key[:]) })
}

// Of returns the site of a node or gateway, or "" if it names none.
func (s Sites) Of(key sign.PublicKey) string {
	if i, found := s.search(key); found {
		return s[i].Site
	}
	return ""
}

// Seats returns the seats of a committee by the sites of their dealers. It leaves out those that name none,
// and returns nothing unless there are two sites or more.
func (s Sites) Seats(c *committee.Committee) []quorum.Seats {
	var names []string
	var sites []quorum.Seats
	for seat := range c.Seats {
		name := s.Of(c.Seats[seat].Key)
		if name == "" {
			continue
		}
		if !slices.Contains(names, name) {
			names, sites = append(names, name), append(sites, 0)
		}
		sites[slices.Index(names, name)].Add(seat)
	}
	if len(sites) < 2 {
		return nil
	}
	return sites
}

// With returns a copy of s in which later sitings replace earlier ones.
func (s Sites) With(later ...Siting) Sites {
	s = slices.Clone(s)
	for _, siting := range later {
		i, found := s.search(siting.Key)
		if found {
			s[i] = siting
		} else {
			s = slices.Insert(s, i, siting)
		}
	}
	return s
}

// Names returns the name of each site once, in order.
func (s Sites) Names() []string {
	var names []string
	for _, siting := range s {
		names = append(names, siting.Site)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Listed returns the keys of r's nodes and gateways.
func (r *Registry) Listed() map[sign.PublicKey]bool {
	listed := make(map[sign.PublicKey]bool)
	for _, node := range slices.Concat(r.Pools...) {
		listed[node.Key] = true
	}
	for _, gateway := range r.Gateways {
		listed[gateway.Key] = true
	}
	return listed
}

// Check returns the first thing wrong with s, given the keys that it may name.
func (s Sites) Check(listed map[sign.PublicKey]bool) error {
	for i, siting := range s {
		inOrder := i == 0 || bytes.Compare(s[i-1].Key[:], siting.Key[:]) < 0
		if !inOrder || !listed[siting.Key] {
			return fmt.Errorf("sites[%d].key: %v is repeated, out of order, or not of a listed node or gateway", i, siting.Key)
		}
		if err := committee.CheckName(siting.Site); err != nil {
			return fmt.Errorf("sites[%d].site: %w", i, err)
		}
	}
	return nil
}

func (s *Siting) Code(c *wire.Codec) {
	s.Key.Code(c)
	c.String(&s.Site, committee.MaxText)
}

// CodeAsExtension codes s in front of a list or a string. An empty one takes no bytes,
// so whatever names no site has the encoding and the digest that it had before sites were known.
func (s *Sites) CodeAsExtension(c *wire.Codec) {
	if !c.Extension(len(*s) > 0) {
		return
	}
	wire.List(c, (*[]Siting)(s), maxSitings)
	if len(*s) == 0 {
		c.Fail("an empty list of sites")
	}
}
