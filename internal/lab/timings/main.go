// Command timings is the Go SDK's part of tools/timings. It also makes that script's cards, and fills its ledger.
//
//	timings CLUSTER cards|fill|once|scan N
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/office"
)

var june = time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)

// A cluster is the folder of one that `sealed dev up` started.
type cluster string

func (c cluster) profile(name string) string        { return filepath.Join(string(c), "members", name) }
func (c cluster) member(name string) *client.Member { return must(client.Open(c.profile(name))) }
func (c cluster) outbox(name string) *client.Outbox {
	return must(c.member(name).Outbox(filepath.Join(c.profile(name), "outbox")))
}

func main() {
	steps := map[string]func(cluster, context.Context, int){"cards": cluster.cards, "fill": cluster.fill, "once": cluster.once, "scan": cluster.scan}
	if len(os.Args) != 4 || steps[os.Args[2]] == nil {
		log.Fatal("usage: timings CLUSTER cards|fill|once|scan N")
	}
	steps[os.Args[2]](cluster(os.Args[1]), context.Background(), must(strconv.Atoi(os.Args[3])))
}

// cards prints the cards of n new members.
func (c cluster) cards(_ context.Context, n int) {
	ledger, out := c.member("m0").Ledger().ID(), json.NewEncoder(os.Stdout)
	for i := range n {
		check(out.Encode(member.SignCard(ledger, fmt.Sprint("house-", i), client.NewKeys([32]byte(random(32))))))
	}
}

// fill saves n trades. One in ten is a deal between m2 and m3, and the others are of uneven sizes, from m4 to m5.
func (c cluster) fill(ctx context.Context, n int) {
	seller, buyer, sender := c.member("m2"), c.outbox("m3"), c.member("m4")
	to := must(sender.Resolve(ctx, "m5"))
	var sending errgroup.Group
	sending.SetLimit(500)
	for i := range n {
		sending.Go(func() (err error) {
			if i%10 == 0 {
				_, err = deal.Accept(ctx, buyer, must(deal.Propose(ctx, seller, terms("m2", "m3", i))))
			} else {
				_, err = sender.Submit(ctx, to, random(1+i*7919%3000))
			}
			return err
		})
	}
	check(sending.Wait())
}

func terms(seller, buyer string, i int) deal.Terms {
	start := june.Add(time.Duration(i%2800) * 15 * time.Minute)
	return deal.Terms{Seller: seller, Buyer: buyer, Price: 72500, AmountWh: uint64(1 + i), Start: start, End: start.Add(time.Hour)}
}

// once times what is done with one trade of so many bytes.
func (c cluster) once(ctx context.Context, size int) {
	author, outbox, body := c.member("m0"), c.outbox("m1"), random(size)
	var receipt *client.Receipt
	timed("submit", 5, func() { receipt = must(author.Submit(ctx, must(author.Resolve(ctx, "m1")), body)) })
	timed("read", 5, func() { expect(bytes.Equal(must(outbox.Member().Read(ctx, receipt.ID)).Body, body)) })
	timed("lookup", 5, func() { expect(must(author.Lookup(ctx, receipt.ID)).Position == receipt.Position) })
	shown := must(receipt.MarshalJSON())
	timed("verify", 5, func() { expect(must(client.VerifyReceipt(author.Ledger().Genesis(), shown)).ID == receipt.ID) })
	timed("prove", 5, func() { must(author.Prove(ctx, receipt.ID)) })
	timed("deal", 5, func() { must(deal.Accept(ctx, outbox, must(deal.Propose(ctx, author, terms("m0", "m1", 0))))) })
}

// scan times what is done with the whole ledger, after fill has saved n trades.
func (c cluster) scan(ctx context.Context, n int) {
	party, settlement, deals := c.member("m2"), c.member("settlement"), (n+9)/10
	timed("find", 3, func() { expect(count(party.Find(ctx, 1, false)) == deals) })
	timed("settle", 3, func() { expect(count(settlement.Settle(ctx, 1, false)) >= n) })
	inbox, books := must(office.Open(party, c.profile("m2"))), must(office.Open(settlement, c.profile("settlement")))
	timed("inbox", 3, func() { expect(count(inbox.Inbox(ctx, office.Query{})) == deals) })
	timed("statement", 3, func() {
		must(books.Statement(ctx, office.Days(june, 1, 0, time.UTC), func(*office.Line) error { return nil }))
	})
}

// timed prints the median of some runs, in milliseconds.
func timed(feature string, runs int, run func()) {
	times := make([]time.Duration, runs)
	for i := range times {
		began := time.Now()
		run()
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	fmt.Printf("%s\tGo\t%.1f\n", feature, times[runs/2].Seconds()*1000)
}

func count[T any](items iter.Seq2[T, error]) (n int) {
	for _, err := range items {
		check(err)
		n++
	}
	return n
}

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func expect(right bool) {
	if !right {
		check(errors.New("a wrong answer"))
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
