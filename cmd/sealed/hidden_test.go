package main

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/profiles"
)

// hide VARIABLE PROFILE MEMBER saves a sale of 5,000 kWh to a member, under its true
// address but with junk for its reader tag, and sets a variable to the trade's ID.
func hide(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	profile, err := profiles.Load(ts.MkAbs(args[1]))
	ts.Check(err)
	cheat, err := client.Open(ts.MkAbs(args[1]))
	ts.Check(err)
	defer cheat.Close()
	victim, err := cheat.Resolve(context.Background(), args[2])
	ts.Check(err)

	now, ledger := time.Now().Truncate(time.Second), cheat.Ledger().Genesis().ID()
	sale := energy.Trade{Seller: cheat.Address().Sign, Buyer: victim.Sign, Price: 900_000, AmountWh: 5_000_000, Start: now, End: now.Add(time.Hour)}
	body, err := sale.MarshalBinary()
	ts.Check(err)
	draft, err := share.NewDraft(profile.Keys, ledger, victim, body, now, rand.Reader)
	ts.Check(err)
	rand.Read(draft.Readers[1][:])
	draft.Sign(profile.Keys, ledger)
	hidden, err := cheat.Ledger().UnmarshalDraft(wire.Marshal(draft))
	ts.Check(err)

	// Save would hold back a split that does not open, so the cheat sends it by hand until it is saved.
	for {
		splitter, err := cheat.Splitter(ctx)
		ts.Check(err)
		if _, err := cheat.SaveSplit(ctx, splitter.Split(hidden)); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
		ts.Check(ctx.Err())
	}
	ts.Setenv(args[0], hidden.ID().String())
}
