package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/profiles"
)

// These commands serve the transcripts settlement.txt and damaged-files.txt.

// sell SELLER BUYER WH [READER] saves a sale between two profiles. With READER, the
// trade pairs the buyer's signing key with that profile's read key.
func sell(ts *testscript.TestScript, _ bool, args []string) {
	address := func(profile string) client.Address {
		p, err := profiles.Load(ts.MkAbs(profile))
		ts.Check(err)
		return p.Keys.Address()
	}
	seller, err := client.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer seller.Close()
	to := address(args[1])
	if len(args) > 3 {
		to.Read = address(args[3]).Read
	}
	amount, err := strconv.ParseUint(args[2], 10, 64)
	ts.Check(err)
	noon := time.Date(2027, time.June, 1, 12, 0, 0, 0, time.UTC)
	sale := energy.Trade{Seller: seller.Address().Sign, Buyer: to.Sign, Price: 70_000, AmountWh: amount, Start: noon, End: noon.Add(time.Hour)}
	body, err := sale.MarshalBinary()
	ts.Check(err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()

	// The SDK refuses to send a trade that would bind nobody, so this splits it as a careless client would.
	cluster, err := devnet.Open(ts.MkAbs("run"))
	ts.Check(err)
	defer cluster.Close()
	inForce, err := client.LoadRoster(cluster.RosterPath(), cluster.Genesis)
	ts.Check(err)
	draft, err := share.NewDraft(seller.Keys(), cluster.Genesis.ID(), to, body, time.Now(), rand.Reader)
	ts.Check(err)
	sitting := cluster.Committee(ctx)
	splitter, err := share.NewSplitter(ledger.NewVerifier(cluster.Genesis).Scope(sitting.Epoch), sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
	ts.Check(err)
	split := splitter.Under(inForce.Number).Split(draft)
	for _, err = seller.SaveSplit(ctx, split); errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil; _, err = seller.SaveSplit(ctx, split) {
		time.Sleep(50 * time.Millisecond) // the gateway has just been started
	}
	ts.Check(err)
}

// awaitLines FILE COUNT waits until a file has so many whole lines.
func awaitLines(ts *testscript.TestScript, _ bool, args []string) {
	want, err := strconv.Atoi(args[1])
	ts.Check(err)
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		text, _ := os.ReadFile(ts.MkAbs(args[0]))
		if bytes.Count(text, []byte("\n")) >= want {
			return
		}
	}
	ts.Fatalf("%s never had %d lines", args[0], want)
}

// flip GLOB MARK OFFSET flips one bit at an offset after the first MARK in a file. It
// picks a bit that leaves a hexadecimal digit one, so that only a checksum can notice.
// The good content is kept in the file "good".
func flip(ts *testscript.TestScript, _ bool, args []string) {
	paths, _ := filepath.Glob(ts.MkAbs(args[0]))
	if len(paths) != 1 {
		ts.Fatalf("%s matches %v", args[0], paths)
	}
	data := []byte(ts.ReadFile(paths[0]))
	ts.Check(os.WriteFile(ts.MkAbs("good"), data, 0o600))
	offset, err := strconv.Atoi(args[2])
	ts.Check(err)
	at := bytes.Index(data, []byte(args[1])) + len(args[1]) + offset
	if data[at] == 'a' || data[at] == 'f' {
		data[at] ^= 2
	} else {
		data[at] ^= 1
	}
	ts.Check(os.WriteFile(paths[0], data, 0o600))
	ts.Setenv("DAMAGED", paths[0])
}

// submit-by-address PROFILE COUNTERPARTY REFERENCE FILE is sealed submit for a controller that has
// resolved the name already. So its trade reaches a gateway even while no quorum answers.
func submitByAddress() {
	must := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	profile, name, reference, file := os.Args[1], os.Args[2], os.Args[3], os.Args[4]
	body, err := os.ReadFile(file)
	must(err)
	m, err := client.Open(profile)
	must(err)
	outbox, err := m.Outbox(filepath.Join(profile, "outbox"))
	must(err)
	card, _ := m.Ledger().Roster().ByName(name)
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	// A process sends nothing before a quorum has shown it which roster is in force.
	_, _, err = m.RosterInForce(ctx)
	must(err)
	must(os.WriteFile("checked", nil, 0o600))
	for _, err = os.Stat("checked"); err == nil && ctx.Err() == nil; _, err = os.Stat("checked") { // until the script removes it
		time.Sleep(10 * time.Millisecond)
	}
	_, err = outbox.Submit(ctx, reference, card.Address, body)
	must(err)
}
