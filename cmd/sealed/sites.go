package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A siteName is refused if it is given and empty, as it is when a script's variable is not set.
type siteName string

func (s *siteName) UnmarshalText(text []byte) error {
	*s = siteName(text)
	return committee.CheckName(string(text))
}

type crowdingFlag struct {
	// AcceptCrowdedSite lets a ledger run at fewer than four sites. It is off because the loss of such a site stops
	// saving. Give it for a trial, or when there are no more sites to be had. See journal/sites-are-known.md.
	AcceptCrowdedSite bool `help:"Go on even if one site could hold a third of the seats, so that its loss would stop saving."`
}

// checkSites refuses a change that is bad for the spread of sites, and tells the user what else it should know.
func (f crowdingFlag) checkSites(before, after *genesis.Registry) error {
	if err := setup.CheckSites(before, after, f.AcceptCrowdedSite); err != nil {
		return err
	}
	for _, notice := range setup.SiteNotices(before, after) {
		fmt.Fprintln(os.Stderr, notice)
	}
	return nil
}

type operatorSetSite struct {
	folderFlag
	Site  siteName `required:"" placeholder:"SITE" help:"The place where they run. Every operator there must use the same name."`
	Names []string `arg:"" optional:"" name:"name" help:"Nodes and gateways. The default is all that name no site yet."`
}

func (c *operatorSetSite) Run() error {
	names, err := c.Dir.SetSite(string(c.Site), c.Names...)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Site %s now has %s. Publish %s again. A ledger that lists them already learns of it by `sealed authority propose set-site`.\n",
			c.Site, strings.Join(names, ", "), c.Dir.DescriptorPath())
	}
	return err
}

type proposeSetSite struct {
	proposeFlags
	Descriptor string `required:"" placeholder:"FILE" help:"The operator's descriptor, after sealed operator set-site."`
}

func (c *proposeSetSite) Run(ctx context.Context) error {
	c.crowding.AcceptCrowdedSite = true // the decree only says where the nodes are already
	return c.propose(ctx, authority.SetSites, func(p *authority.Proposal, r *genesis.Registry) (err error) {
		p.Descriptor, err = setup.LoadDescriptor(c.Descriptor)
		if err != nil {
			return err
		}
		more, err := p.Resite(r)
		if more > 0 {
			fmt.Fprintf(os.Stderr, "%d more do not fit in this decree, so propose set-site again once it is applied.\n", more)
		}
		return err
	})
}

// siteNewcomers has a proposal record its newcomers' sites, if the ledger's version allows that.
func siteNewcomers(p *authority.Proposal, s *status.Survey) {
	switch sites := p.NewcomersSites(); {
	case len(sites) == 0:
	case s.Committee.Version < ledger.SitesVersion:
		fmt.Fprintf(os.Stderr, "The ledger runs version %d of the protocol, and records sites from version %d on, so this decree leaves them out and they are not checked. "+
			"Enact set-site once the version has risen.\n", s.Committee.Version, ledger.SitesVersion)
	default:
		p.Sites = sites
	}
}
