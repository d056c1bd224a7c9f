// Controller sells a building's surplus for one quarter of an hour. Killed at
// any moment and run again, it saves the sale once.
//
//	key=$(sealed key) # keep it with the order, and give it to every run
//	go run ./examples/controller -profile run/members/m0 -key "$key" -to m1 -wh 42000 -price 72500 -start 2027-06-01T12:00:00Z
//
// With -hear it sells nothing, and prints the deals that the member hears of from the office for so long.
//
//	go run ./examples/controller -profile run/members/m0 -hear 1h
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/examples/internal/flags"
)

const interval = 15 * time.Minute

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) error {
	sale, set := energy.Trade{}, flag.NewFlagSet("controller", flag.ExitOnError)
	profile := set.String("profile", "", "the seller's profile")
	buyer := set.String("to", "", "the buyer's name on the roster")
	key := set.String("key", "", "the order's key, as 'sealed key' prints one; the default is made of the buyer and the start")
	period := set.Duration("hear", 0, "how long to follow the inbox, in place of selling")
	set.Uint64Var(&sale.AmountWh, "wh", 1000, "the amount")
	set.Int64Var(&sale.Price, "price", 70_000, "millionths of the currency for a kWh")
	set.TextVar(&sale.Start, "start", time.Time{}, "when delivery starts (required)")
	if err := flags.Parse(set, args); err != nil {
		return err
	}
	if *period > 0 {
		return hear(*profile, *period)
	}
	// Were the start read from the clock, a later run would make another sale.
	if sale.Start.IsZero() {
		return errors.New("-start is required, as in -start 2027-06-01T12:00:00Z")
	}
	sale.End = sale.Start.Add(interval)
	// The key is one that a restarted controller has again. One with no time is as safe as a dated one, but costs the ledger more.
	return sell(*profile, cmp.Or(*key, fmt.Sprint(*buyer, "/", sale.Start.Unix())), *buyer, sale)
}

func sell(profile, key, buyer string, sale energy.Trade) error {
	seller, err := client.Open(profile)
	if err != nil {
		return err
	}
	defer seller.Close()
	outbox, err := seller.Outbox(filepath.Join(profile, "outbox"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	earlier, err := outbox.Flush(ctx) // whatever the last run left in doubt
	for _, receipt := range earlier {
		log.Printf("an earlier run's trade %v is saved, at position %d", receipt.ID, receipt.Position)
	}
	if err != nil {
		log.Print(err) // those trades stay in the outbox, and need not hold up this one
	}

	body := func(from, to client.Address) ([]byte, error) {
		sale.Seller, sale.Buyer = from.Sign, to.Sign
		return sale.MarshalBinary()
	}
	receipt, err := outbox.SubmitTo(ctx, key, buyer, body)
	if err != nil {
		return err
	}
	fmt.Printf("Sold %d Wh to %s: trade %v, at position %d.\n", sale.AmountWh, buyer, receipt.ID, receipt.Position)
	return nil
}
