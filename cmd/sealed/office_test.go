package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/office"
)

var (
	officeKills   = flag.Int("office-kills", 6, "how often each office is killed")
	officeTraders = flag.Int("office-traders", 8, "how many deals are in flight meanwhile")
)

func TestOfficesThatAreKilledUnderLoadBillEveryDealOnce(t *testing.T) {
	t.Parallel()
	databases := []string{markettest.Databases["PostgreSQL"](t), markettest.Databases["SQLite"](t), markettest.Databases["SQLite"](t)}
	const fresh = 2
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	cluster.Command = []string{"sealed"}
	check(t, cluster.Up(ctx))
	defer cluster.Down()
	members := make(map[string]*client.Member)
	for _, name := range []string{"m0", "m1", devnet.Settlement} {
		members[name], err = client.Open(cluster.ProfileDir(name))
		check(t, err)
		defer members[name].Close()
	}

	ports, release, err := devnet.ReservePorts(len(databases))
	check(t, err)
	defer release()
	var addresses, configs []string
	for i, database := range databases {
		addresses, configs = append(addresses, fmt.Sprint("127.0.0.1:", ports[i])), append(configs, filepath.Join(t.TempDir(), "office.toml"))
		check(t, config.Write(configs[i], config.Office{Profile: cluster.ProfileDir(devnet.Settlement), Database: database, Listen: addresses[i]}))
	}
	// during runs an office until do returns, and then kills it.
	during := func(i int, do func() error) error {
		cmd := exec.CommandContext(ctx, "sealed", "office", "--config", configs[i])
		cmd.Stderr = t.Output()
		if err := cmd.Start(); err != nil {
			return err
		}
		err := do()
		cmd.Process.Kill()
		cmd.Wait()
		if cmd.ProcessState.Exited() {
			return fmt.Errorf("office %d ended by itself", i)
		}
		return err
	}

	var traders, killers errgroup.Group
	var deals, soldWh atomic.Int64
	var stop atomic.Bool
	for range *officeTraders {
		traders.Go(func() (err error) {
			for err == nil && !stop.Load() {
				var wh int64
				wh, err = dealAtRandom(ctx, members["m0"], members["m1"])
				deals.Add(1)
				soldWh.Add(wh)
			}
			return err
		})
	}
	for i := range fresh {
		killers.Go(func() (err error) {
			for kill := 0; err == nil && kill < *officeKills; kill++ {
				err = during(i, func() error {
					time.Sleep(rand.N(2 * time.Second))
					return nil
				})
			}
			return err
		})
	}
	err = killers.Wait()
	stop.Store(true)
	check(t, traders.Wait())
	check(t, err)

	for i := range databases {
		check(t, during(i, func() error {
			o, lines := office.New(members[devnet.Settlement], office.Contact{Address: addresses[i]}), ""
			for {
				_, err := o.Statement(ctx, office.Days(markettest.Now, 0, 1, time.UTC), func(l *office.Line) error {
					lines += fmt.Sprintln(l.Member, l.BoughtWh, l.SoldWh)
					return nil
				})
				if client.CodeOf(err) == client.ErrUnavailable && ctx.Err() == nil { // it does not listen yet
					time.Sleep(100 * time.Millisecond)
					continue
				}
				if want := fmt.Sprintf("m0 0 %d\nm1 %[1]d 0\n", soldWh.Load()); err == nil && lines != want {
					err = fmt.Errorf("office %d bills %q, not %q", i, lines, want)
				}
				if err == nil {
					err = hearAll(ctx, members["m0"], addresses[i])
				}
				return err
			}
		}))
	}
	for _, database := range databases[:fresh] {
		t.Logf("%d deals, %d rows", deals.Load(), markettest.SameTables(t, databases[fresh], database))
	}
}

// hearAll fails unless an office proves every trade of the ledger, once and in order, to a member that is a party to them all.
func hearAll(ctx context.Context, m *client.Member, address string) error {
	var heard uint64
	for news, err := range office.New(m, office.Contact{Address: address}).Watch(office.Cursor{}).Follow(ctx) {
		if err != nil {
			return err
		}
		for _, item := range news.Items {
			heard++
			if item.Position != heard {
				return fmt.Errorf("position %d is pushed in the place of %d", item.Position, heard)
			}
		}
		if news.Current && news.Cursor.Position != heard {
			return fmt.Errorf("%d trades of %d are pushed", heard, news.Cursor.Position)
		}
		if news.Current {
			return nil
		}
	}
	return ctx.Err()
}

// dealAtRandom has m0 sell to m1. It saves some deals twice and cancels others, and returns the Wh that are owed for.
func dealAtRandom(ctx context.Context, seller, buyer *client.Member) (int64, error) {
	save := func(offer *deal.Offer, err error) error {
		if err != nil {
			return err
		}
		body, err := offer.Body()
		if err == nil {
			_, err = buyer.Submit(ctx, seller.Address(), body)
		}
		return err
	}
	terms := markettest.Terms("m0", "m1", 1+rand.Uint64N(1e6))
	terms.Expires = time.Time{}
	offer, err := deal.Propose(ctx, seller, terms)
	if err := save(offer, err); err != nil {
		return 0, err
	}
	switch rand.IntN(8) {
	case 0:
		return 0, save(deal.ProposeCancel(ctx, seller, &offer.Terms, time.Time{}))
	case 1:
		err = save(offer, nil)
	}
	return int64(terms.AmountWh), err
}
