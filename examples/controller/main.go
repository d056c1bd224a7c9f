// Controller sells a building's surplus for one quarter of an hour. Killed at
// any moment and run again, it saves the sale once.
//
//	go run ./examples/controller -profile run/members/m0 -to m1 -wh 42000 -price 72500
package main

import (
	"context"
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
	sale := energy.Trade{}
	profile := flag.String("profile", "", "the seller's profile")
	buyer := flag.String("to", "", "the buyer's name on the roster")
	flag.Uint64Var(&sale.AmountWh, "wh", 1000, "the amount")
	flag.Int64Var(&sale.Price, "price", 70_000, "millionths of the currency for a kWh")
	flag.TextVar(&sale.Start, "start", time.Now().Truncate(interval).Add(interval), "when delivery starts")
	if err := flags.Parse(flag.CommandLine, os.Args[1:]); err != nil {
		log.Fatal(err)
	}
	sale.End = sale.Start.Add(interval)
	if err := sell(*profile, *buyer, sale); err != nil {
		log.Fatal(err)
	}
}

func sell(profile, buyer string, sale energy.Trade) error {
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
	_, err = outbox.Flush(ctx) // whatever the last run left in doubt
	if err != nil {
		log.Print(err) // those trades stay in the outbox, and need not hold up this one
	}

	body := func(from, to client.Address) ([]byte, error) {
		sale.Seller, sale.Buyer = from.Sign, to.Sign
		return sale.MarshalBinary()
	}
	// The reference is one that a restarted controller comes up with again.
	receipt, err := outbox.SubmitTo(ctx, fmt.Sprint(buyer, "/", sale.Start.Unix()), buyer, body)
	if err != nil {
		return err
	}
	fmt.Printf("Sold %d Wh to %s: trade %v, at position %d.\n", sale.AmountWh, buyer, receipt.ID, receipt.Position)
	return nil
}
