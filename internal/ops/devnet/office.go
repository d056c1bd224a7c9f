package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/profiles"
	"tidewater.example/sealed/office"
)

const officeName = "office"

// IsOffice reports whether p is the settlement office.
func (p Process) IsOffice() bool { return p.Name == officeName }

// All returns the nodes, the gateways, and then the office if there is one.
func (l Layout) All() []Process {
	if l.Office == nil {
		return l.Processes
	}
	return append(slices.Clone(l.Processes), *l.Office)
}

// addOffice lays out an office on two ports of this machine, and tells every profile where it is. The office's
// folder is a second profile of the member Settlement, so that what it fetches changes no profile that a person uses.
func (c *Cluster) addOffice(o Options, ports []int) error {
	seed, err := c.Seed()
	if err != nil {
		return err
	}
	at := func(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
	p := Process{Name: officeName, Seat: -1, Host: loopback, Address: at(ports[0]), Monitor: at(ports[1]), Key: seed.Keys(Settlement).Address().Sign}
	c.Office = &p
	if _, err := profiles.Create(c.file(p, ""), seed.Derive(Settlement), "../../genesis.json", o.roster()); err != nil {
		return err
	}
	err = config.Write(c.ConfigPath(p), config.Office{Profile: ".", Database: "../../data/office/books.db", Listen: p.Address, Monitor: p.Monitor})
	contact := fmt.Appendf(nil, "address = %q\n", p.Address)
	names := []string{Settlement}
	for i := range profileCount {
		names = append(names, MemberName(i))
	}
	for _, name := range names {
		err = errors.Join(err, config.Create(filepath.Join(c.ProfileDir(name), office.ContactFile), contact, 0o644))
	}
	return err
}

// OpenOffice starts the office, if the cluster has one, and returns once that has caught up with the ledger.
func (c *Cluster) OpenOffice(ctx context.Context) error {
	if c.Office == nil {
		return nil
	}
	if err := c.Start(*c.Office); err != nil {
		return err
	}
	return c.poll(ctx, []Process{*c.Office}, func() error {
		if !ready(ctx, *c.Office) {
			return errors.New("the office is not ready")
		}
		return nil
	})
}
