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
	mathrand "math/rand/v2"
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

// few is how often a feature is timed if it covers the ledger, and many if it concerns one trade.
const few, many = 3, 7

var june = time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)

// A cluster is the folder of one that `sealed dev up` started.
type cluster string

func (c cluster) profile(name string) string        { return filepath.Join(string(c), "members", name) }
func (c cluster) member(name string) *client.Member { return must(client.Open(c.profile(name))) }
func (c cluster) outbox(name string) *client.Outbox {
	return must(c.member(name).Outbox(filepath.Join(c.profile(name), "outbox")))
}
func (c cluster) office(name string) *office.Client {
	return must(office.Open(c.member(name), c.profile(name)))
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
				makeDeal(ctx, seller, buyer, terms("m2", "m3", i))
			} else {
				_, err = sender.Submit(ctx, to, random(1+i*7919%3000))
			}
			return err
		})
	}
	check(sending.Wait())
}

// makeDeal makes a deal as the guide does, under dated keys.
func makeDeal(ctx context.Context, maker *client.Member, taker *client.Outbox, t deal.Terms) client.ID {
	offer := must(deal.ProposeOnce(ctx, maker, maker.NewKey(), t))
	receipt, _, err := deal.AcceptUnder(ctx, taker, offer, taker.Member().NewKey())
	check(err)
	return receipt.ID
}

func terms(seller, buyer string, i int) deal.Terms {
	start := june.Add(time.Duration(i%2800) * 15 * time.Minute)
	return deal.Terms{Seller: seller, Buyer: buyer, Price: 72500, AmountWh: uint64(1 + i), Start: start, End: start.Add(time.Hour)}
}

// once times what is done with one trade of so many bytes.
func (c cluster) once(ctx context.Context, size int) {
	author, outbox, body := c.member("m0"), c.outbox("m1"), random(size)
	var receipt *client.Receipt
	timed("submit", many, func() { receipt = must(author.Submit(ctx, must(author.Resolve(ctx, "m1")), body)) })
	timed("read", many, func() { expect(bytes.Equal(must(outbox.Member().Read(ctx, receipt.ID)).Body, body)) })
	timed("lookup", many, func() { expect(must(author.Lookup(ctx, receipt.ID)).Position == receipt.Position) })
	shown := must(receipt.MarshalJSON())
	timed("verify", many, func() { expect(must(client.VerifyReceipt(author.Ledger().Genesis(), shown)).ID == receipt.ID) })
	timed("prove", many, func() { must(author.Prove(ctx, receipt.ID)) })
	trade := func() client.ID { return makeDeal(ctx, author, outbox, terms("m0", "m1", 0)) }
	timed("deal", many, func() { trade() })
	news, stop := iter.Pull2(c.office("m0").Watch(office.Cursor{}).Follow(ctx))
	defer stop()
	hear := func(id client.ID) {
		for {
			n, err, _ := news()
			if slices.ContainsFunc(must(n, err).Items, func(item *office.Item) bool { return item.ID == id }) {
				return
			}
		}
	}
	hear(trade()) // the watch is now open, and has caught up
	timed("deal and hear", many, func() { hear(trade()) })
}

// catchUp counts the trades that a new watch gives before it is current.
func catchUp(ctx context.Context, inbox *office.Client) (n int) {
	for news, err := range inbox.Watch(office.Cursor{}).Follow(ctx) {
		if n += len(must(news, err).Items); news.Current {
			break
		}
	}
	return n
}

// lines counts those of June's statement, which is one member's or else everybody's.
func lines(ctx context.Context, books *office.Client, name string) (n int) {
	period := office.Days(june, 1, 0, time.UTC)
	period.Member = name
	must(books.Statement(ctx, period, func(*office.Line) error { n++; return nil }))
	return n
}

// scan times what is done with the whole ledger, after fill has saved n trades.
func (c cluster) scan(ctx context.Context, n int) {
	party, settlement, deals := c.member("m2"), c.member("settlement"), (n+9)/10
	timed("find", few, func() { expect(count(party.Find(ctx, 1, false)) == deals) })
	timed("settle", few, func() { expect(count(settlement.Settle(ctx, 1, false)) >= n) })
	inbox, books := c.office("m2"), c.office("settlement")
	timed("inbox", few, func() { expect(count(inbox.Inbox(ctx, office.Query{})) == deals) })
	timed("catch up", few, func() { expect(catchUp(ctx, inbox) == deals) })
	timed("own statement", many, func() { expect(lines(ctx, inbox, "m2") == 1) })
	timed("statement", many, func() { expect(lines(ctx, books, "") == 4) })
}

// timed prints the median of some runs, in milliseconds. Each follows a random pause, so that they do not fall in step with the ledger's beat.
func timed(feature string, runs int, run func()) {
	times := make([]time.Duration, runs)
	for i := range times {
		time.Sleep(mathrand.N(100 * time.Millisecond))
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
