package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/storage/profiles"
)

// unsaved GATEWAY PROFILE TO FILE submits a trade through one gateway of genesis alone, and demands
// that it is not saved in 2 s. The submit command would leave a removed gateway for the others.
func unsaved(ts *testscript.TestScript, _ bool, args []string) {
	m := through(ts, args[0], args[1])
	defer m.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	to, _ := m.Ledger().Roster().ByName(args[2])
	_, err := m.Submit(ctx, to.Address, []byte(ts.ReadFile(args[3])))
	if _, pending := errors.AsType[*client.PendingError](err); !pending {
		ts.Fatalf("the trade was not left unsaved: %v", err)
	}
}

// unread GATEWAY PROFILE ID reads a trade through one gateway of genesis alone, and demands that it is not served within 2 s.
func unread(ts *testscript.TestScript, _ bool, args []string) {
	m := through(ts, args[0], args[1])
	defer m.Close()
	id, err := client.ParseID(args[2])
	ts.Check(err)

	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if _, err := m.Read(ctx, id); !errors.Is(err, client.ErrUnavailable) {
		ts.Fatalf("the read ended with %v", err)
	}
}

// through opens a profile's member with one gateway of genesis.
func through(ts *testscript.TestScript, gateway, profile string) *client.Member {
	p, err := profiles.Load(ts.MkAbs(profile))
	ts.Check(err)
	g, err := client.LoadGenesis(p.Genesis)
	ts.Check(err)
	roster, err := client.LoadRoster(p.Roster, g)
	ts.Check(err)
	i := slices.IndexFunc(g.Gateways, func(g client.Gateway) bool { return g.Name == gateway })
	l, err := client.Connect(g, client.Options{Roster: roster, Gateways: g.Gateways[i : i+1]})
	ts.Check(err)
	return l.Member(p.Keys)
}
