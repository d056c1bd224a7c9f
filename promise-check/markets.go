package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// marketScenes need the market. If any of them is played, the market runs through all the other scenes too.
func (p *play) marketScenes() []scene {
	return []scene{
		{"kill-the-office", p.killTheOffice},
		{"spoil-the-office", p.spoilTheOffice},
		{"kill-everything-and-the-office", func() {
			p.strike(fault{resume: 60, plan: func(p *play) blow { return p.killing(slices.Concat(p.all, p.office)) }}, "dealing:")
		}},
		{"changing-rosters", p.changingRosters},
		{"anchor-beside-a-dead-third", p.anchorBesideADeadThird},
		{"kill-the-agent", p.killTheAgent},
		{"lose-a-site", func() { p.loseASite(true, "") }},
		{"cut-off-a-site-in-handover", func() { p.loseASite(false, "dealing:") }},
		{"replace-audit-key", p.replaceAuditKey},
		{"overload", p.overload},
		{"replace-authority", p.replaceAuthority},
		{"changing-nodes", p.changingNodes},
	}
}

// requireOffice requires that the office still runs, and answers.
func (p *play) requireOffice() {
	p.record.saw("office stays up", "P46", unless(p.office[0].up(), "it ended by itself, and is started again"))
	p.start(without(p.office, where(p.office, process.up)))
	p.market.requireBills(p.load.recent(2000), pick(p.market.traders))
}

// killTheOffice kills or pauses the office again and again, through a handover. Trades are saved while it is down.
func (p *play) killTheOffice() {
	var busy sync.WaitGroup
	e := p.aim(p.killing(p.office), "keying:", &busy)
	p.requireSaving("P46")
	p.start(p.office)
	for range 20 {
		busy.Go(p.market.askAny)
		time.Sleep(time.Duration(p.dice.IntN(1500)) * time.Millisecond)
		b := []blow{p.killing(p.office), p.killing(p.office), pausing(p.office)}[p.dice.IntN(3)]
		b.strike()
		time.Sleep(time.Duration(p.dice.IntN(300)) * time.Millisecond)
		b.undo()
	}
	p.record.end(e, nil)
	busy.Wait()
}

// spoilTheOffice starts the office on an old database, and then on an empty one, while f pools are down.
// It is asked at once, so it must hold its answers until it has caught up.
func (p *play) spoilTheOffice() {
	restore := snapshot(p.office)
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	time.Sleep(10 * time.Second)
	for _, spoil := range []func(){restore, func() { wipe(p.office) }} {
		kill(p.office)
		spoil()
		p.start(p.office)
		await(mustTimeout, p.office[0].listens)
		p.market.requireBills(1, pick(p.market.traders))
	}
	p.record.end(e, nil)
	b.undo()
}

// newcomers admits members whose profiles have the roster from before their admission.
func (p *play) newcomers(role string, count int) (members []member) {
	var all []string
	for i := range count {
		all = append(all, fmt.Sprint(namePrefix, role, "-", i))
	}
	p.admit(p.record, all)
	for _, name := range all {
		members = append(members, p.load.named(name))
	}
	return members
}

// requireDeals has each member make a deal with a trader, and take one. The judge allows neither of them to be refused.
func (p *play) requireDeals(members ...member) {
	each(len(members), members, func(m member) {
		trader := pick(p.market.traders)
		e := p.record.begin(event{Op: "newcomer's deals", Who: m.name, Must: "P53"})
		made := p.market.agree(m, trader, newTerms(m, trader)) != nil && p.market.agree(trader, m, newTerms(m, trader)) != nil
		p.record.end(e, unless(made && p.record.now()-e.Start < 2*mustTimeout.Seconds(), "they were refused, or late"))
	})
}

// changingRosters admits members, removes one and replaces another's key, in a handover, while f pools and a gateway are
// killed, cut off or paused. No file is shared, so each roster must travel. The gateway that was away must then have it too.
func (p *play) changingRosters() {
	for round, plan := range []func([]process) blow{p.killing, p.cutting, pausing} {
		p.recover()
		var handingOver sync.WaitGroup
		b := plan(append(p.pools(p.f()), p.gateways[round]))
		e := p.aim(b, "keying:", &handingOver)
		joined := p.newcomers(fmt.Sprint("newcomer", round), 8)
		p.requireDeals(joined...)

		leaver, robbed, trader := joined[0], joined[1], p.market.traders[0]
		stolen := must(deal.Propose(context.Background(), robbed.Member, newTerms(robbed, trader)))
		check(p.decree(p.record, "remove-member", leaver.name))
		profile, card := p.path("members", robbed.name), p.path("members", robbed.name, "card")
		must(sealed("member", "replace-key", "--profile", profile))
		writeFile(card, must(sealed("member", "card", "--profile", profile, "--name", robbed.name)))
		check(p.decree(p.record, "replace-key", card))
		heir := p.load.named(robbed.name)
		p.record.call(event{Op: "stolen offer", Who: trader.name, Must: "P45 P53", Want: "bad_offer"}, mustTimeout, func(ctx context.Context, _ *event) error {
			_, err := deal.Accept(ctx, p.market.outbox(trader), stolen)
			return err
		})
		p.requireDeals(heir)
		p.market.inbox(event{From: 1, Must: "P47 P53"}, heir)
		p.record.end(e, nil)
		b.undo()
		handingOver.Wait()

		lacks := func(g process) bool {
			return !bytes.Equal(must(os.ReadFile(g.file("roster.json"))), must(os.ReadFile(p.path("roster.json"))))
		}
		delivered := await(time.Minute, func() bool { return !slices.ContainsFunc(p.gateways, lacks) })
		p.record.saw("roster reaches gateways", "P53", unless(delivered, "%s lack it", names(where(p.gateways, lacks))))
		for _, out := range []member{leaver, robbed} {
			p.load.shutOut(out, trader, p.load.sample(1, 0)[0].id)
			p.market.statement(event{To: out.name, Must: "P47 P53", Want: "unknown_member"}, out)
			p.market.requireDeafness(out)
		}
		for _, m := range append(joined, heir) {
			m.Close()
		}
	}
}

// anchorBesideADeadThird signs an anchor between two handovers while f pools are down, and restarts the gateways.
// A member that has only genesis then trades, and receipts from before and after the anchor pass an anchor file.
func (p *play) anchorBesideADeadThird() {
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	p.handOver()
	p.record.saw("anchor", "P50", p.decree(p.record, "anchor"))
	p.handOver()
	kill(p.gateways)
	p.start(p.gateways)
	newcomer := p.newcomers("anchored", 1)[0]
	defer newcomer.Close()
	p.requireDeals(newcomer)

	trades := p.load.sample(10, 40)
	_, err := sealed("anchor", "--genesis", p.path("genesis.json"), "--out", p.path("anchor"))
	var anchor *client.Anchor
	if err == nil {
		anchor, err = client.LoadAnchor(p.path("anchor"), newcomer.Ledger().Genesis())
	}
	p.record.saw("anchor file", "P50", err)
	for _, t := range trades {
		p.record.call(event{Op: "lookup", Who: newcomer.name, ID: t.id, Must: "P6 P50"}, mustTimeout, func(ctx context.Context, e *event) error {
			receipt, err := newcomer.Lookup(ctx, t.id)
			if err == nil && anchor != nil {
				receipt, err = anchor.VerifyReceipt(must(receipt.MarshalJSON()))
			}
			return p.load.take(e, receipt, err)
		})
	}
	p.record.end(e, nil)
	b.undo()
}
