//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/config"
)

// A watchedLedger is a real cluster with an office.
type watchedLedger struct {
	*devnet.Cluster
	t      *testing.T
	office devnet.Process
	seed   devnet.Seed
	ledger *client.Ledger
}

func newWatchedLedger(t *testing.T, dealers, members, watchersPerProcess int) *watchedLedger {
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: dealers, Gateways: 1, Members: members, Office: true, OneRoster: true})
	check(t, err)
	t.Cleanup(func() {
		cluster.Down()
		cluster.Close()
	})
	l := &watchedLedger{Cluster: cluster, t: t, office: cluster.Offices()[0]}
	settings, err := config.LoadOffice(cluster.ConfigPath(l.office))
	check(t, err)
	settings.WatchersPerProcess = watchersPerProcess
	check(t, os.Remove(cluster.ConfigPath(l.office)))
	check(t, config.Write(cluster.ConfigPath(l.office), *settings))
	cluster.Command = []string{"sealed"}
	check(t, cluster.Up(t.Context()))
	check(t, cluster.WaitOffices(t.Context(), l.office))
	l.seed, err = cluster.Seed()
	check(t, err)
	roster, err := client.LoadRoster(cluster.RosterPath(), cluster.Genesis)
	check(t, err)
	l.ledger, err = client.Connect(cluster.Genesis, client.Options{Roster: roster})
	check(t, err)
	t.Cleanup(l.ledger.Close)
	return l
}

func (l *watchedLedger) member(number int) *client.Member {
	return l.ledger.Member(l.seed.Keys(devnet.MemberName(number)))
}

// dialWatch returns a watch that the office has admitted.
func (l *watchedLedger) dialWatch(member int) (*tls.Conn, error) {
	settings := pin.Client(func(key client.PublicKey) bool { return key == l.office.Key })
	settings.Certificates = []tls.Certificate{pin.Certificate(l.seed.Keys(devnet.MemberName(member)).Signer())}
	settings.NextProtos = []string{officeapi.WatchProtocol}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	}
	conn, err := pin.Dialer(dial).Dial(l.t.Context(), l.office.Address, settings)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(l.t.Context(), func() { conn.NetConn().Close() })
	if _, err := conn.Write(officeapi.AppendFrame(nil, &officeapi.Watch{Ledger: l.Genesis.ID(), Epoch: 1})); err != nil {
		return nil, err
	}
	first, err := officeapi.ReadFromOffice(conn)
	if refusal, refused := first.(*officeapi.Refusal); refused {
		err = refusal.Err()
	}
	return conn, err
}

func TestAnOfficesWorkerPushesTradesAndTheTimeOfAnIdleLedgerAndDiesWithIt(t *testing.T) {
	t.Parallel()
	l := newWatchedLedger(t, 4, 2, 1)
	deadline := time.Now().Add(3 * time.Minute)
	watches := make([]*tls.Conn, 2) // each process has room for one
	for member := range watches {
		var err error
		for watches[member], err = l.dialWatch(member); err != nil && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
			watches[member], err = l.dialWatch(member)
		}
		check(t, err)
		watches[member].SetDeadline(deadline)
	}
	awaitAll := func(wanted func(officeapi.Message) bool) {
		t.Helper()
		for _, conn := range watches {
			for found := false; !found; {
				frame, err := officeapi.ReadFromOffice(conn)
				check(t, err)
				found = wanted(frame)
			}
		}
	}

	receipt, err := l.member(0).Submit(t.Context(), l.member(1).Address(), []byte("a trade"))
	check(t, err)
	awaitAll(func(frame officeapi.Message) bool {
		record, ok := frame.(*officeapi.Record)
		return ok && record.ID == receipt.ID && len(record.Proof) > 0
	})

	lapse := uint64(time.Now().Add(500 * time.Millisecond).UnixMilli())
	_, err = watches[1].Write(officeapi.AppendFrame(nil, &officeapi.Ping{TimeMs: lapse}))
	check(t, err)
	_, err = watches[0].Write(officeapi.AppendFrame(nil, &officeapi.Ping{TimeMs: lapse}))
	check(t, err)
	awaitAll(func(frame officeapi.Message) bool {
		pong, ok := frame.(*officeapi.Pong)
		return ok && pong.TimeMs >= lapse && pong.Position == receipt.Position
	})

	check(t, l.Kill(l.office))
	for _, conn := range watches {
		for err = nil; err == nil; {
			_, err = officeapi.ReadFromOffice(conn)
		}
		if os.IsTimeout(err) {
			t.Error("a watch outlives its office")
		}
	}
}
