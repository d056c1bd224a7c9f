package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

// The seeds of the keys that replace those of ann and bob.
const newAnn, newBob = 11, 12

// A grid is a site whose ledger names rosters. The first lists ann and bob.
type grid struct {
	*site
	t              *testing.T
	first, inForce *client.Roster
}

func newGrid(t *testing.T) *grid { return gridOn(t, newSite(t, 4)) }

// newEarlierGrid returns one whose trades have the first form, until it rises.
func newEarlierGrid(t *testing.T) *grid { return gridOn(t, siteOn(t, readtest.AtSecondVersion(t, 4))) }

// rise begins version 4.
func (g *grid) rise() {
	g.Protocol = committee.KeyedVersion
	g.Handover()
}

// gridOn orders the first roster on a site.
func gridOn(t *testing.T, s *site) *grid {
	g := &grid{site: s, t: t}
	g.first = &client.Roster{
		Ledger: g.Genesis.ID(), Number: 1, Gateways: []client.Gateway{g.bad.Gateway, g.good.Gateway},
		Cards: []client.Card{{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty}},
	}
	g.enact(g.first)
	return g
}

func (g *grid) must(errs ...error) {
	g.t.Helper()
	if err := errors.Join(errs...); err != nil {
		g.t.Fatal(err)
	}
}

// endorse signs a roster, and has both gateways serve it.
func (g *grid) endorse(r *client.Roster) {
	r.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, r.Digest())}
	g.must(r.Verify(g.Genesis))
	g.bad.roster.Store(r)
	g.good.roster.Store(r)
}

func (g *grid) enact(r *client.Roster) {
	g.endorse(r)
	g.Decree(&ledger.Decree{Act: ledger.ChangeMembers, Roster: r.Ref()})
	g.inForce = r
}

// withNewKeys returns the unsigned roster that follows the one in force, and gives a member the keys of a seed.
func (g *grid) withNewKeys(name string, seed byte) *client.Roster {
	before := g.inForce
	r := &client.Roster{
		Ledger: before.Ledger, Number: before.Number + 1, Earlier: append(slices.Clone(before.Earlier), before.Digest()),
		Cards: slices.Clone(before.Cards), Gateways: before.Gateways, Pin: new(g.Verifier.Pin()),
	}
	for i := range r.Cards {
		if c := &r.Cards[i]; c.Name == name && !c.Retired() {
			c.Until = r.Number
		}
	}
	r.Cards = append(r.Cards, client.Card{Name: name, Address: addressOf(seed), Since: r.Number})
	return r
}

func (g *grid) replaceKeys(name string, seed byte) { g.enact(g.withNewKeys(name, seed)) }

func addressOf(seed byte) client.Address { return client.NewKeys([32]byte{seed}).Address() }

// install makes a profile that has the first roster, which nobody updates.
func (g *grid) install(seed byte) string {
	dir := g.t.TempDir()
	_, err := profiles.Create(dir, [32]byte{seed}, "genesis", "roster")
	g.must(err, g.first.Save(filepath.Join(dir, "roster")), os.WriteFile(filepath.Join(dir, "genesis"), g.Genesis.JSON(), 0o600))
	return dir
}

// start opens a profile and its outbox, as a new process.
func (g *grid) start(profile string) (*client.Member, *client.Outbox) {
	m, err := client.Open(profile)
	g.must(err)
	g.t.Cleanup(m.Close)
	o, err := m.Outbox(filepath.Join(profile, "outbox"))
	g.must(err)
	return m.Via("bad"), o
}

// calls counts those of a procedure at both gateways.
func (g *grid) calls(procedure string) int { return g.bad.count(procedure) + g.good.count(procedure) }

// leavePending has a trade with bob stay in a profile's outbox. It is saved only if reaches is set.
func (g *grid) leavePending(profile string, reaches bool) client.ID {
	ctx, giveUp := context.WithCancel(within(g.t, ample))
	defer giveUp()
	fail := func() error {
		giveUp()
		return client.ErrUnavailable
	}
	v := vice{gate: func(context.Context, string) error { return fail() }}
	if reaches {
		v = vice{receipt: func([]byte) ([]byte, error) { return nil, fail() }}
	}
	g.bad.set(v)
	g.good.set(v)
	defer g.bad.set(vice{})
	defer g.good.set(vice{})
	_, o := g.start(profile)
	_, err := o.Submit(ctx, "order", counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	if !ok {
		g.t.Fatal(err)
	}
	return pending.ID
}

// hideNewBlocks has the bad gateway answer as if the ledger ended where it does now.
// It has f dealers' word for that, and the honest ones' word for an earlier challenge.
func (g *grid) hideNewBlocks() {
	height := uint64(len(g.Blocks()))
	stale := g.Tip(height, g.Vouching(), attest.NewChallenge())
	g.bad.set(vice{registry: height, tip: func(challenge digest.Hash) (*attest.TipProof, error) {
		if challenge[0]%2 == 0 {
			return stale, nil
		}
		return g.Tip(height, 1, challenge), nil
	}})
}

func TestANameResolvesToTheKeysInForce(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	running, _ := g.start(profile)
	resolves := func(m *client.Member, want client.Address) {
		t.Helper()
		if got, err := m.Resolve(within(t, ample), "bob"); err != nil || got != want {
			t.Fatalf("bob's trades would go to %v, and not to %v: %v", got, want, err)
		}
	}
	resolves(running, counterparty)

	g.hideNewBlocks()
	g.replaceKeys("bob", newBob)
	resolves(running, addressOf(newBob))

	g.bad.roster.Store(nil)
	g.good.roster.Store(nil)
	restarted, _ := g.start(profile)
	resolves(restarted, addressOf(newBob))

	g.must(os.WriteFile(filepath.Join(profile, "fetched-roster.json"), []byte("damaged"), 0o600))
	forgetful, _ := g.start(profile)
	if to, err := forgetful.Resolve(within(t, 10*patience), "bob"); err == nil {
		t.Errorf("with no roster that is in force, bob's trades would go to %v", to)
	}

	// The holders signed this one, and the ledger never ordered it.
	g.endorse(g.withNewKeys("bob", 13))
	resolves(forgetful, addressOf(newBob))
}

func TestATradeWhosePartyIsRetiredInFlightIsNotSaved(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]byte{"ann": newAnn, "bob": newBob} {
		g := newGrid(t)
		o := g.outboxAt(t, t.TempDir(), g.bad)
		m, other := o.Member(), g.outboxAt(t, t.TempDir(), g.good).Member()
		ctx := within(t, ample)
		var both, inFlight sync.WaitGroup
		inFlight.Add(2)
		retire := sync.OnceFunc(func() {
			inFlight.Wait()
			g.replaceKeys(name, seed)
		})
		for _, gateway := range []*fake{g.bad, g.good} {
			arrive := sync.OnceFunc(inFlight.Done)
			gateway.set(beforeSubmit(func() error {
				arrive()
				retire()
				return nil
			}))
		}
		both.Go(func() {
			if r, err := other.Submit(ctx, counterparty, body); r != nil || !errors.Is(err, client.ErrUnknownMember) {
				t.Errorf("after %s's keys were retired, Submit gives %v", name, err)
			}
		})
		for range 2 {
			if r, err := o.Submit(ctx, "order", counterparty, body); r != nil || !errors.Is(err, client.ErrUnknownMember) {
				t.Errorf("after %s's keys were retired, the outbox gives %v", name, err)
			}
		}
		both.Wait()
		if r, err := m.Submit(ctx, counterparty, body); r != nil || !errors.Is(err, client.ErrUnknownMember) {
			t.Errorf("a member that knows of %s's new keys sent a trade with the old ones: %v", name, err)
		}
		if g.end() > 0 {
			t.Errorf("a trade was saved with %s's old keys", name)
		}
	}
}

func TestATradeThatBindsNobodyIsReported(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	for keys, to := range map[*client.Keys]client.Address{readtest.Author: addressOf(99), readtest.Stranger: counterparty} {
		if r, err := g.as(keys).Submit(within(t, ample), to, body); r == nil || !errors.Is(err, client.ErrUnknownMember) {
			t.Errorf("a trade with a party that was never admitted gives %v", err)
		}
	}
}

func TestFlushSendsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	for _, saved := range []bool{false, true} {
		g := newGrid(t)
		profile := g.install(1)
		id := g.leavePending(profile, saved)
		g.replaceKeys("bob", newBob)
		_, o := g.start(profile)
		receipts, err := o.Flush(within(t, ample))
		if saved && (err != nil || len(receipts) != 1 || receipts[0].ID != id) {
			t.Errorf("a trade that was saved in time: %v, %v", receipts, err)
		}
		if _, absent := g.Receipt(id); !saved && (absent == nil || !errors.Is(err, client.ErrUnknownMember)) {
			t.Errorf("Flush gave %d receipts for a trade to a retired key, and the error %v", len(receipts), err)
		}
	}
}

// The holders signed a roster whose decree then expired or was cancelled. The roster
// tells the truth about earlier blocks, but its newest cards were never admitted.
func TestARosterThatWasNeverOrderedResolvesNoName(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.replaceKeys("bob", newBob)
	g.endorse(g.withNewKeys("bakery", 13))
	m, _ := g.start(g.install(1))
	if address, err := m.Resolve(within(t, ample), "bakery"); !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("the bakery's trades would go to %v: %v", address, err)
	}
	if address, err := m.Resolve(within(t, ample), "bob"); err != nil || address != addressOf(newBob) {
		t.Errorf("by the roster that the block names: %v, %v", address, err)
	}
}

// replaceKeysOf gives ann or bob new keys, and has ann's profile keep her old ones.
func (g *grid) replaceKeysOf(name, annsProfile string) {
	if name == "bob" {
		g.replaceKeys(name, newBob)
		return
	}
	p, err := profiles.Load(annsProfile)
	g.must(err)
	g.must(p.ReplaceKey([32]byte{newAnn}))
	g.replaceKeys(name, newAnn)
}

// namingBoth is a body that holds the keys of both parties, as an energy trade does.
func namingBoth(from, to client.Address) ([]byte, error) {
	return slices.Concat(from.Sign[:], to.Sign[:]), nil
}

func TestAReferenceOutlastsTheKeysOfEitherParty(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ann", "bob"} {
		g := newGrid(t)
		profile, ctx := g.install(1), within(t, ample)
		_, o := g.start(profile)
		byName, err := o.SubmitTo(ctx, "by name", "bob", namingBoth)
		g.must(err)
		byAddress, err := o.Submit(ctx, "by address", counterparty, body)
		g.must(err)

		g.replaceKeysOf(name, profile)
		m, o := g.start(profile)
		if r, err := o.SubmitTo(ctx, "by name", "bob", namingBoth); err != nil || r.ID != byName.ID {
			t.Errorf("by name, after %s's new keys: %v", name, err)
		}
		bob, err := m.Resolve(ctx, "bob")
		g.must(err)
		if r, err := o.Submit(ctx, "by address", bob, body); err != nil || r.ID != byAddress.ID {
			t.Errorf("by address, after %s's new keys: %v", name, err)
		}
		if _, err := o.SubmitTo(ctx, "by name", "ann", namingBoth); !errors.Is(err, client.ErrReplayed) {
			t.Errorf("with another counterparty: %v", err)
		}
	}
}

// A trade that is in doubt when keys change is either found saved, or made once with the new keys.
func TestATradeInDoubtBindsOnceAcrossNewKeys(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ann", "bob"} {
		for _, saved := range []bool{false, true} {
			g := newGrid(t)
			profile := g.install(1)
			old := g.leavePending(profile, saved)
			g.replaceKeysOf(name, profile)
			var retries sync.WaitGroup
			for range 4 {
				m, o := g.start(profile)
				retries.Go(func() {
					r, err := o.SubmitTo(within(t, ample), "order", "bob", func(_, _ client.Address) ([]byte, error) { return body, nil })
					var trade *client.Trade
					if err == nil {
						trade, err = m.ReadReceipt(within(t, ample), r)
					}
					oldKeys := err == nil && trade.Author == readtest.Author.Address().Sign && trade.To == counterparty
					if err != nil || r.Position != 1 || oldKeys != saved || saved && r.ID != old {
						t.Errorf("after %s's new keys, with the first trade saved: %v: %v", name, saved, err)
					}
				})
			}
			retries.Wait()
		}
	}
}

func TestAMemberReadsTheTradesOfItsFormerKeys(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	drafts, _ := g.Trade(1, 100)
	for _, seed := range []byte{1, 2} {
		profile := g.install(seed)
		p, err := profiles.Load(profile)
		g.must(err)
		g.must(p.ReplaceKey([32]byte{10 + seed}))
		m, _ := g.start(profile)
		if _, err := m.Read(within(t, ample), drafts[0].ID()); err != nil {
			t.Error(err)
		}
		found := 0
		for _, err := range m.Find(within(t, ample), 1, false) {
			g.must(err)
			found++
		}
		if found != 1 {
			t.Errorf("it finds %d trades", found)
		}
	}
}

// Only a quorum can say which roster is in force, but a trade that is saved needs none for its receipt.
func TestAKeptDraftThatIsSavedNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	id := g.leavePending(profile, true)
	g.Handover()
	g.Break(readtest.Faults{Down: 0b11})
	_, o := g.start(profile)
	if receipts, err := o.Flush(within(t, ample)); err != nil || len(receipts) != 1 || receipts[0].ID != id {
		t.Error(receipts, err)
	}
}

func TestOneGatewayCannotKeepANameFromResolving(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.replaceKeys("bob", newBob)
	g.bad.roster.Store(g.first)
	vices := []vice{{}, hung, {tip: func(digest.Hash) (*attest.TipProof, error) { return new(attest.TipProof), nil }}}
	for _, lie := range []error{client.ErrTooOld, client.ErrUnknownMember, client.ErrStaleRoster, client.ErrUnconfirmed, client.ErrOverloaded} {
		vices = append(vices, refusing(lie))
	}
	for i, v := range vices {
		g.bad.set(v)
		m := g.connect(t, client.Options{Roster: g.first}).Member(readtest.Author).Via("bad")
		if to, err := m.Resolve(within(t, ample), "bob"); err != nil || to != addressOf(newBob) {
			t.Errorf("vice %d: %v, %v", i, to, err)
		}
	}
}

// bare opens an outbox as a process that was given no roster.
func (g *grid) bare(dir string) (*client.Member, *client.Outbox) {
	m := g.connect(g.t, client.Options{}).Member(readtest.Author)
	o, err := m.Outbox(dir)
	g.must(err)
	return m, o
}

// Such a process can trade by name, since it fetches the roster. So it must be as careful after a restart.
func TestAProcessWithNoRosterIsHeldToTheOneInForce(t *testing.T) {
	t.Parallel()
	g, dir, ctx := newGrid(t), t.TempDir(), within(t, ample)
	_, o := g.bare(dir)
	first, err := o.SubmitTo(ctx, "by name", "bob", namingBoth)
	g.must(err)
	_, o = g.bare(dir)
	if r, err := o.SubmitTo(ctx, "by name", "bob", namingBoth); err != nil || r.ID != first.ID {
		t.Errorf("the same call after a restart: %v", err)
	}

	profile := g.install(1)
	id := g.leavePending(profile, false)
	g.replaceKeys("bob", newBob)
	_, o = g.bare(filepath.Join(profile, "outbox"))
	_, err = o.Flush(ctx)
	if _, absent := g.Receipt(id); absent == nil || !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("Flush sent a trade to a retired key, with the error %v", err)
	}
	m, _ := g.bare(dir)
	if _, err := m.Submit(ctx, counterparty, body); !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("for a trade that binds nobody, Submit gives %v", err)
	}
}

// A gateway holds a split back until the counterparty's keys are retired and a retry has made the trade anew.
// If the first caller were told that its trade binds nobody, it would make it a second time.
func TestAReferenceThatPassedToANewDraftIsNotCalledVoid(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, ctx := g.install(1), within(t, ample)
	held, release := make(chan struct{}), make(chan struct{})
	arrived := sync.OnceFunc(func() { close(held) })
	g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure == submits {
			arrived()
			<-release
		}
		return nil
	}})
	through := func(gateway *fake) *client.Outbox {
		l, err := client.Connect(g.Genesis, client.Options{Roster: g.first, Gateways: []client.Gateway{gateway.Gateway}})
		g.must(err)
		t.Cleanup(l.Close)
		o, err := l.Member(readtest.Author).Outbox(filepath.Join(profile, "outbox"))
		g.must(err)
		return o
	}
	var late *client.Receipt
	var lateErr error
	var first sync.WaitGroup
	slow := through(g.bad)
	first.Go(func() { late, lateErr = slow.SubmitTo(ctx, "order", "bob", namingBoth) })
	<-held
	g.replaceKeys("bob", newBob)
	binding, err := through(g.good).SubmitTo(ctx, "order", "bob", namingBoth)
	close(release)
	first.Wait()
	g.must(err)
	if lateErr != nil || late.ID != binding.ID {
		t.Errorf("the reference has a trade that binds, and its first caller is told: %v", lateErr)
	}
}

// No block follows the handover, so every honest proof is by a header of the epoch before.
func TestAnHonestMemberIsServedJustAfterAHandover(t *testing.T) {
	t.Parallel()
	for _, start := range []string{"no roster", "a checkpoint", "a checkpoint and a later pin"} {
		for _, quorum := range []bool{true, false} {
			g := newGrid(t)
			profile, ctx := g.install(1), within(t, ample)
			id := g.leavePending(profile, true)
			o := client.Options{Patience: ample}
			if start != "no roster" {
				o.Checkpoint = filepath.Join(t.TempDir(), "checkpoint")
				l := g.connect(t, o)
				_, err := l.Member(readtest.Author).End(ctx)
				g.must(err)
				l.Close()
			}
			g.Handover()
			g.Handover()
			g.replaceKeys("bob", newBob)
			if start == "a checkpoint and a later pin" {
				o.Roster = g.inForce
			}
			g.Handover()
			g.Grant(readtest.Stranger, 1)
			g.Handover()
			if !quorum {
				g.Break(readtest.Faults{Down: 0b11})
			}

			l := g.connect(t, o)
			m := l.Member(readtest.Author)
			outbox, err := m.Outbox(filepath.Join(profile, "outbox"))
			g.must(err)
			if receipts, err := outbox.Flush(ctx); err != nil || len(receipts) != 1 || receipts[0].ID != id {
				t.Errorf("with %s, and quorum = %v, Flush gave %v: %v", start, quorum, receipts, err)
			}
			var settled []uint64
			for trade, err := range l.Member(readtest.Stranger).Settle(ctx, 1, true) {
				g.must(err)
				settled = append(settled, trade.Position)
				break
			}
			if !slices.Equal(settled, []uint64{1}) {
				t.Errorf("with %s, and quorum = %v, Settle gave %v", start, quorum, settled)
			}
			if quorum {
				if to, err := m.Resolve(ctx, "bob"); err != nil || to != addressOf(newBob) {
					t.Errorf("with %s, Resolve gave %v: %v", start, to, err)
				}
			}
		}
	}
}
