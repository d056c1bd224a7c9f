package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"tidewater.example/sealed/client"
)

// These examples need the cluster of "sealed dev up --dir cluster".

func Example() {
	seller, err := client.Open("cluster/members/m0")
	if err != nil {
		log.Fatal(err)
	}
	defer seller.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	body := func(_, _ client.Address) ([]byte, error) { return []byte("40 kWh at 7 cents"), nil }
	order := client.Order{Reference: seller.NewKey(), To: "m1", Body: body}
	receipt, _, err := seller.Place(ctx, order)
	if client.IsFinal(err) {
		log.Fatalf("the key has trade %v: %v", receipt.ID, err)
	} else if err != nil {
		log.Fatalf("place the order again under the key %s: %v", order.Reference, err)
	}

	trade, err := seller.Read(ctx, receipt.ID)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d: %s\n", trade.Position, trade.Body)
}

func ExampleOutbox() {
	seller, err := client.Open("cluster/members/m0")
	if err != nil {
		log.Fatal(err)
	}
	defer seller.Close()
	outbox, err := seller.Outbox("cluster/members/m0/outbox")
	if err != nil {
		log.Fatal(err)
	}

	// However often this program is killed and run again, there is one trade.
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	buyer, err := seller.Resolve(ctx, "m1")
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := outbox.Submit(ctx, "at:2027-01-04T09:30:00Z/order-17", buyer, []byte("40 kWh at 7 cents"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipt.Position)
}

func ExampleMember_Settle() {
	office, err := client.Open("cluster/members/settlement")
	if err != nil {
		log.Fatal(err)
	}
	defer office.Close()
	for trade, err := range office.Settle(context.Background(), 1, true) {
		if err != nil {
			log.Fatal(err)
		}
		roster, err := office.RosterFor(context.Background(), trade)
		if err != nil {
			log.Fatal(err)
		}
		parties, err := trade.Parties(roster)
		if err != nil {
			log.Fatal(err)
		}
		if parties.Refusal == "" {
			fmt.Printf("%d: %s wrote %s to %s\n", trade.Position, parties.Author, trade.Body, parties.To)
		}
	}
}
