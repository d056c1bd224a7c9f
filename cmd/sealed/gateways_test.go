package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/member"
)

// unsaved GATEWAY PROFILE TO FILE submits a trade through one gateway of genesis alone, and demands
// that it is not saved in 2 s. The submit command would leave a removed gateway for the others.
func unsaved(ts *testscript.TestScript, _ bool, args []string) {
	p, err := member.LoadProfile(ts.MkAbs(args[1]))
	ts.Check(err)
	g, err := client.LoadGenesis(p.Genesis)
	ts.Check(err)
	roster, err := client.LoadRoster(p.Roster, g)
	ts.Check(err)
	i := slices.IndexFunc(g.Gateways, func(g client.Gateway) bool { return g.Name == args[0] })
	l, err := client.Connect(g, client.Options{Roster: roster, Gateways: g.Gateways[i : i+1]})
	ts.Check(err)
	defer l.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	to, _ := roster.ByName(args[2])
	_, err = l.Member(p.Keys).Submit(ctx, to.Address, []byte(ts.ReadFile(args[3])))
	if _, pending := errors.AsType[*client.PendingError](err); !pending {
		ts.Fatalf("the trade was not left unsaved: %v", err)
	}
}
