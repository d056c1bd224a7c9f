package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/profiles"
	"tidewater.example/sealed/office"
)

const officeName = "office"

// IsOffice reports whether p is a settlement office.
func (p Process) IsOffice() bool { return strings.HasPrefix(p.Name, officeName) }

// IsNode reports whether p is neither a gateway nor an office.
func (p Process) IsNode() bool { return p.Seat >= 0 }

// Offices returns the office of each site, or none.
func (l Layout) Offices() []Process {
	if l.Office == nil {
		return nil
	}
	return append([]Process{*l.Office}, l.OtherOffices...)
}

// All returns the nodes, the gateways, and then any offices.
func (l Layout) All() []Process { return slices.Concat(l.Processes, l.Offices()) }

// DatabasePath returns the SQLite file of an office.
func (c *Cluster) DatabasePath(p Process) string { return filepath.Join(c.DataDir(p), databaseFile) }

const databaseFile = "books.db"

// addOffices lays out an office for each site, on two ports each, and tells every profile where the first is.
func (c *Cluster) addOffices(o Options, ports []int) error {
	var offices []Process
	for site := range o.Sites {
		p, err := c.addOffice(o, site, ports[2*site:])
		if err != nil {
			return err
		}
		offices = append(offices, p)
	}
	c.Office, c.OtherOffices = &offices[0], offices[1:]

	contact := fmt.Appendf(nil, "address = %q\n", c.Office.Address)
	names := []string{Settlement}
	for i := range profileCount {
		names = append(names, MemberName(i))
	}
	var err error
	for _, name := range names {
		err = errors.Join(err, config.Create(filepath.Join(c.ProfileDir(name), office.ContactFile), contact, 0o644))
	}
	return err
}

// addOffice lays out one office. Its folder is another profile of the member Settlement,
// so that what it fetches changes no profile that a person uses.
func (c *Cluster) addOffice(o Options, site int, ports []int) (Process, error) {
	seed, err := c.Seed()
	if err != nil {
		return Process{}, err
	}
	at := func(host string, i int) string { return net.JoinHostPort(host, strconv.Itoa(ports[i])) }
	host := o.OfficeHosts[site%len(o.OfficeHosts)]
	p := Process{Name: officeName, Seat: -1, Site: site, Host: host, Address: at(host, 0), Monitor: at(host, 1), Key: seed.Keys(Settlement).Address().Sign}
	if site > 0 {
		p.Name += strconv.Itoa(site)
	}
	if _, err := profiles.Create(c.file(p, ""), seed.Derive(Settlement), "../../genesis.json", o.roster()); err != nil {
		return p, err
	}
	return p, config.Write(c.ConfigPath(p), config.Office{
		Profile: ".", Database: "../../data/" + p.Name + "/" + databaseFile, Listen: at(p.listenHost(), 0), Monitor: at(p.listenHost(), 1),
	})
}

// OpenOffice starts the cluster's offices, if it has any, and returns once they have caught up with the ledger.
func (c *Cluster) OpenOffice(ctx context.Context) error {
	if err := c.Start(c.Offices()...); err != nil {
		return err
	}
	return c.WaitOffices(ctx, c.Offices()...)
}

// WaitOffices returns once every office has caught up with the ledger, and fails early if one of the watched processes is down.
func (c *Cluster) WaitOffices(ctx context.Context, watched ...Process) error {
	return c.poll(ctx, watched, func() error {
		for _, p := range c.Offices() {
			if !ready(ctx, p) {
				return fmt.Errorf("%s is not ready", p.Name)
			}
		}
		return nil
	})
}
