package planted

import "testing"

const (
	roundGo      = "internal/node/order/round.go"
	driverGo     = "internal/node/order/driver.go"
	honestRounds = "node/order.TestHonestRoundsDoNotFail"
	twoSeconds   = "node/order.TestNoLiarHoldsABatchForTwoSeconds"
)

var noRelay = edit{roundGo, "\td.relayRound(r, out)\n", ""}

// orderingFlaws each take one rule out of ordering. Its simulator must catch them all.
var orderingFlaws = []flaw{
	{"a dealer that lost its log forgets its lock", []edit{{driverGo, "id = lock.block", "_ = id"}}, "node/order.TestLocksHoldThroughCrashesBesideLiars"},
	{"locks stay hidden, and hopeless rounds end at once", []edit{
		noRelay,
		{roundGo, "case wait == machine.ForPrecommits && prevotes.agreesOnNil() && d.mayShorten(r):", "case !prevotes.mayAgreeOnBlock(d.size):"},
	}, twoSeconds},
	{"failed rounds are not relayed", []edit{noRelay}, twoSeconds},
	{"a round is not closed", []edit{{roundGo, "\td.closeRound(r, out)\n", ""}}, honestRounds},
	{"a decision is not relayed", []edit{{roundGo, "d.relayDecision(r, out)", ""}}, twoSeconds},
	{"a late decision is not announced", []edit{{roundGo, "d.announce(r, decided, now, out)", ""}}, twoSeconds},
	{"a turn is waited for again", []edit{{roundGo, "t.Number <= d.pacer.reached", "false"}}, twoSeconds},
	{"a proposer whose link is down is waited for", []edit{{roundGo, "!d.cfg.Network.Up(r.proposer)", "false"}}, twoSeconds},
	{"a silent proposer is waited for in full", []edit{{roundGo, "d.pacer.silent(r.proposer)", "false"}}, twoSeconds},
	{"a round with a polka for no block is waited out", []edit{{roundGo, "prevotes.agreesOnNil() && d.mayShorten(r)", "false"}}, twoSeconds},
	{"a slow height has its pause too", []edit{{"internal/node/order/timeouts.go", "latest := began.Add(interval)", "latest := decided"}}, twoSeconds},
	{"prevotes for no block cut short the time to check", []edit{{roundGo, "prevotes.mayAgreeOnBlock(d.size)", "false"}}, honestRounds},
	{"slow rounds stretch no wait", []edit{{"internal/node/order/timeouts.go", "slowMargin = 3", "slowMargin = 0"}}, "node/order.TestABusyCommitteeAdaptsOnce"},
	{"slow rounds stretch no wait for votes", []edit{{"internal/node/order/timeouts.go", "time.Duration(factor * float64(votes))", "votes << t.Level"}}, "node/order.TestABusyCommitteeAdaptsBesideLockers"},
	{"missed turns are forgotten at each height", []edit{
		{"internal/node/order/order.go", "h.firstTurn = e.cfg.App.Turn(e.tip.Header).AfterBlock(e.size)", "h.firstTurn.Number = e.cfg.App.Turn(e.tip.Header).Number + 1"},
	}, "node/order.TestTimeoutsGrowAcrossHeights"},
	{"turns that are missed again are not counted", []edit{{"internal/node/order/timeouts.go", "max(t.Level, p.witnessed.Level)", "t.Level"}}, "node/order.TestOldBlocksDoNotHoldTheTimeoutsDown"},
	{"the timeouts never shrink", []edit{{"internal/protocol/turn/turn.go", "max(t.Level, 1)-1, 0", "t.Level, 0"}}, "node/order.TestLiarsCannotKeepTheTimeoutsUp"},
	{"a spare copy is not synced", []edit{{"internal/node/order/spare.go", "f.open[f.free].SyncData()", "nil"}}, "node/order.TestLocksHoldThroughCrashesBesideLiars"},
	{"a lock's spare copy is written over", []edit{{"internal/node/order/spare.go", "{ f.free = 1 - f.free }", "{}"}}, "node/order.TestLocksHoldThroughCrashesBesideLiars"},
	{"a round whose date cannot pass is waited out", []edit{{roundGo, "\td.judgeDate(r)\n", ""}}, "node/order.TestManyFastClocksStallNothing"},
	{"a futile round does not wait to hear of a lock", []edit{{roundGo, "d.noLockToHearOf(r)", "true"}}, "node/order.TestFalseDoubtsAboutClocksCostNoHonestRound"},
	{"the block after a futile round is due early", []edit{{roundGo, "\t\t\td.pacer.dueAt = later(d.pacer.dueAt, r.until[i])\n", ""}}, "node/order.TestADealerThatLeavesAFutileRoundEarlyCostsNoHonestRound"},
	{"grown timeouts are spent on the dead", []edit{{"internal/node/order/gone.go", "goneLaps = 4", "goneLaps = 0"}}, "node/order.TestGrownTimeoutsAreNotSpentOnTheDead"},
	{"a header may hold any turn", []edit{{driverGo, "d.cfg.App.Turn(block.Header) == r.turn", "true"}}, "node/order.TestTimeoutsGrowAcrossHeights"},
}

func TestEveryOrderingRuleHasItsPlace(t *testing.T) {
	for _, f := range orderingFlaws {
		t.Run(f.name, func(t *testing.T) { overlay(t, f.edits) })
	}
}

func TestEveryOrderingFlawIsCaught(t *testing.T) {
	if !*long {
		t.Skip("run `make test-ordering`")
	}
	areCaught(t, orderingFlaws)
}
