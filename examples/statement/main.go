// Statement nets the energy trades of one delivery day into a line for each member.
//
//	go run ./examples/statement -profile run/members/settlement -day 2027-06-01
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/big"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
)

// An account is one member's day.
type account struct {
	trades           int
	soldWh, boughtWh uint64
	due              big.Rat // to the member; exact, so that all accounts add up to zero
}

type books map[string]*account

func main() {
	profile := flag.String("profile", "", "the profile of a grant holder")
	day := flag.String("day", time.Now().UTC().Format(time.DateOnly), "the day, in UTC, on which delivery starts")
	from := flag.Uint64("from", 1, "a position before which no trade is for that day")
	flag.Parse()
	if _, err := time.Parse(time.DateOnly, *day); err != nil {
		log.Fatal(err)
	}
	b, err := net(*profile, *day, *from)
	if err == nil {
		err = b.print()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func net(profile, day string, from uint64) (books, error) {
	office, err := client.Open(profile)
	if err != nil {
		return nil, err
	}
	defer office.Close()
	b, roster := make(books), office.Ledger().Roster()
	for saved, err := range office.Settle(context.Background(), from, false) {
		if err != nil {
			return nil, err
		}
		trade, err := energy.Open(saved, roster)
		if err != nil {
			log.Printf("left out position %d: %v", saved.Position, err)
			continue
		}
		if trade.Start.Format(time.DateOnly) != day {
			continue
		}
		seller, buyer, value := b.open(roster, trade.Seller), b.open(roster, trade.Buyer), big.NewRat(trade.Value(), 1e9)
		seller.soldWh += trade.AmountWh
		seller.due.Add(&seller.due, value)
		buyer.boughtWh += trade.AmountWh
		buyer.due.Sub(&buyer.due, value)
	}
	return b, nil
}

// open returns a member's account, with one more trade counted.
func (b books) open(roster *client.Roster, key client.PublicKey) *account {
	card, _ := roster.ByKey(key) // energy.Open has checked that it is there
	if b[card.Name] == nil {
		b[card.Name] = new(account)
	}
	b[card.Name].trades++
	return b[card.Name]
}

func (b books) print() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "MEMBER\tTRADES\tSOLD kWh\tBOUGHT kWh\tDUE\t")
	for _, name := range slices.Sorted(maps.Keys(b)) {
		a := b[name]
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\t%s\t\n", name, a.trades, float64(a.soldWh)/1000, float64(a.boughtWh)/1000, a.due.FloatString(4))
	}
	return table.Flush()
}
