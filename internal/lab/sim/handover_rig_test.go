//go:build !race

package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A handoverRig is a founded cluster, and the trades that it has saved.
type handoverRig struct {
	*Cluster
	t      *testing.T
	member *client.Member
	trades []sentTrade
}

type sentTrade struct {
	receipt *client.Receipt
	body    []byte
}

// slowRepairs is a network on which requests for columns get no answer while held is set.
type slowRepairs struct {
	peer.Network
	held *atomic.Bool
}

func (n slowRepairs) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Columns && n.held.Load() {
		return nil, code.Unavailable.Errorf("the request timed out")
	}
	return n.Network.Call(ctx, to, m, request)
}

func newHandoverRig(t *testing.T, c *Cluster) *handoverRig {
	for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
		p.Start()
	}
	seed, err := c.Seed()
	must(t, err)
	r := &handoverRig{Cluster: c, t: t, member: c.Client().Member(seed.Members(1)[0])}
	r.require("the founding", func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(p *Process) bool {
			s := p.Status()
			return s.TipEpoch == 0 || s.Dealer != s.Vault
		})
	})
	time.Sleep(5 * time.Second)
	return r
}

func (r *handoverRig) within(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func (r *handoverRig) require(what string, holds func() bool) {
	if r.t.Helper(); !r.within(5*time.Minute, holds) {
		r.t.Fatalf("%s never came\n%s", what, r.describe())
	}
}

func (r *handoverRig) describe() (lines string) {
	for _, p := range r.Nodes() {
		s := p.Status()
		lines += fmt.Sprintf("%s: up %v, block %d of epoch %d, sitting %d, dealer %v, votes %v, vault share %v, locked out %v, lacks %d columns; %s\n",
			p.Name, p.Up(), s.Height, s.TipEpoch, s.Epoch, s.Dealer, s.Voting, s.Vault, s.LockedOut, s.Missing, s.Handover)
	}
	return lines
}

// furthest returns the node with the most blocks.
func (r *handoverRig) furthest() *Process {
	return slices.MaxFunc(r.Nodes(), func(a, b *Process) int { return int(a.Status().Height) - int(b.Status().Height) })
}

func (r *handoverRig) save(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(r.Context(), limit)
	defer cancel()
	body := fmt.Appendf(nil, "trade %d: 40 kWh at 0.21", len(r.trades))
	receipt, err := r.member.WithTimeout(limit).Submit(ctx, r.member.Address(), body)
	if err == nil {
		r.trades = append(r.trades, sentTrade{receipt, body})
	}
	return err
}

func (r *handoverRig) read(trade sentTrade, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(r.Context(), limit)
	defer cancel()
	got, err := r.member.WithTimeout(limit).ReadReceipt(ctx, trade.receipt)
	if err == nil && !bytes.Equal(got.Body, trade.body) {
		err = fmt.Errorf("it came back as %q", got.Body)
	}
	return err
}

// callRound has the authority call a draw, and waits until that is ordered.
func (r *handoverRig) callRound() { r.decree(ledger.Decree{Act: ledger.CallRound}) }

// decree has the authority issue a decree, and waits until that is ordered.
func (r *handoverRig) decree(draft ledger.Decree) {
	d, err := r.Endorsed(draft, r.furthest())
	must(r.t, err)
	for range 300 {
		go r.Post(r.Context(), d, r.Gateways[0])
		if r.within(time.Second, func() bool { return r.furthest().Status().Decrees >= d.Number }) {
			return
		}
	}
	r.t.Fatalf("the decree was never ordered\n%s", r.describe())
}

// ask posts a dealer's request for a renewal, once the ledger would open one at once.
func (r *handoverRig) ask(dealer *Process) {
	time.Sleep(handover.RenewalMs * time.Millisecond)
	file, _, err := keyring.ReadKeyFile(dealer.running.Load().disk, r.KeyPath(dealer.Process))
	must(r.t, err)
	s := dealer.Status()
	scope := handover.Scope{Ledger: r.Genesis.ID(), Epoch: s.Epoch, Attempt: s.Progress.Attempt}
	note := wire.Marshal(&ledger.Note{Handover: scope.Sign(dealer.Seat, file.Key, new(handover.Ask))})
	for _, p := range r.Nodes() {
		_, _ = probe{process: p}.Call(r.Context(), peer.Addr{}, remote.Post, note)
	}
}
