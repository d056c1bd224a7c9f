package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/plain"
)

func TestNoSearchRevivesAReferenceThatWasFreed(t *testing.T) {
	deleteSlips := func(g *grid, profile string) {
		slips, err := filepath.Glob(filepath.Join(profile, "outbox", "*.slip"))
		g.must(err, os.Remove(slips[0]))
	}
	for name, tradeAndFree := range map[string]func(g *grid, profile string) string{
		"the stamp lags": func(g *grid, profile string) string {
			stamp := filepath.Join(profile, "outbox", "stamp")
			unlock, err := plain.Lock(within(g.t, ample), stamp) // as by a process that saves another trade
			g.must(err)
			g.order(profile, "order", body)
			unlock()
			deleteSlips(g, profile)
			return profile
		},
		"the slip was recovered": func(g *grid, profile string) string {
			restored := g.backUp(profile)
			g.retryGives(restored, g.order(profile, "order", body))
			deleteSlips(g, restored)
			return restored
		},
		"an old stamp is copied over": func(g *grid, profile string) string {
			backup := g.backUp(profile)
			g.order(profile, "order", body)
			g.must(exec.Command("cp", "-a", backup+"/.", profile).Run())
			g.recoverOutbox(profile)
			deleteSlips(g, profile)
			return profile
		},
		"the receipt never came": func(g *grid, profile string) string {
			g.leavePending(profile, true)
			deleteSlips(g, profile)
			return profile
		},
		"a recovery from the start covers it": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			deleteSlips(g, profile)
			_, o := g.start(profile)
			_, err := o.Recover(within(g.t, ample), 1)
			g.must(err)
			return profile
		},
		"an earlier build has saved the draft": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.forgetUses(profile)
			g.order(profile, "order", body)
			deleteSlips(g, profile)
			return profile
		},
		"an earlier build has given the receipt": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.loseSlips(profile)
			return profile
		},
		"a pruned outbox is moved": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.tidy(profile)
			return g.backUp(profile)
		},
		"a pruned outbox is recovered": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.tidy(profile)
			g.recoverOutbox(profile)
			return profile
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ordersAgain := func(t *testing.T) {
				g := newGrid(t)
				_, o := g.start(tradeAndFree(g, g.install(1)))
				o.WaitUpTo(ample)
				g.answers(o, body, 2, "")
			}
			open := []string{"the receipt never came", "a recovery from the start covers it", "an earlier build has given the receipt"}
			if slices.Contains(open, name) || strings.HasPrefix(name, "a pruned outbox") {
				knownbug.Fails(t, 550, `gets position 1 and <nil>`, ordersAgain)
			} else {
				ordersAgain(t)
			}
		})
	}
}

func TestAnAcceptanceIsKnownAfterItsSlipIsDeleted(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	for _, left := range []time.Duration{-time.Minute, time.Hour} {
		offer := g.offerToAnn(time.Now().Add(left))
		first := g.saveOffer(profile, offer)
		for _, caller := range []string{"", "another"} {
			g.tidy(profile)
			if again, err := deal.AcceptAs(within(t, ample), g.startOnLongLedger(profile), offer, caller); again == nil || again.ID != first.ID || err == nil {
				t.Errorf("with %v left, the repeat is not answered as one: %v", left, err)
			}
		}
	}
}

func TestAnOutboxHasOnlyTheReferencesThatItHolds(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	_, moved := g.start(g.backUp(profile))
	for reference, want := range map[string]bool{"order": true, "new": false} {
		if drafted, saved := moved.Has(reference); drafted != want || saved != want {
			t.Errorf("%q is drafted: %t, and saved: %t", reference, drafted, saved)
		}
	}
}

func TestAnEmptyOutboxSearchesAShortLedgerHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	dir := filepath.Join(profile, "outbox")
	g.must(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
	_, o := g.start(profile)
	o.WaitUpTo(0)
	if _, err := o.SubmitTo(within(t, ample), "order", "bob", always([]byte("changed"))); !errors.Is(err, client.ErrReplayed) {
		t.Errorf("another body under the reference gives %v", err)
	}
}

func TestRemovingADamagedDraftDoesNotDoubleItsTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.leavePending(profile, true)
	slip, _ := onlySlip(t, filepath.Join(profile, "outbox"))
	g.must(os.WriteFile(slip, []byte("damaged"), 0o600))
	o := g.startOnLongLedger(profile)
	if _, err := o.Flush(within(t, ample)); err == nil {
		t.Error("the damage is not reported")
	}
	g.must(os.Remove(slip))
	g.answers(o, body, 1, "")
}

func TestASnapshotFromBeforeADraftDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, snapshot := g.install(1), filepath.Join(t.TempDir(), "snapshot")
	g.must(exec.Command("cp", "-al", profile, snapshot).Run())
	time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	g.leavePending(profile, true)
	g.answers(g.startOnLongLedger(snapshot), body, 1, "")
}

func TestDeletingAVoidTradesSlipFreesItsReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.inFlight(func() { g.replaceKeysOf("ann", profile) })
	for range 2 {
		g.answers(g.startOnLongLedger(profile), body, 1, client.ErrUnknownMember)
	}
	g.must(exec.Command("find", profile, "-name", "*.slip", "-delete").Run())
	g.answers(g.startOnLongLedger(profile), body, 3, "") // the second is the placeholder
}

func TestASecondDeviceThatIsRecoveredSwallowsNoOrder(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 559, `gets position 1 and <nil>`, func(t *testing.T) {
		g := newGrid(t)
		profile := g.install(1)
		g.order(profile, "order", body)
		_, o := g.start(restorations["the key in a new profile"](g, profile))
		g.answers(o, body, 2, "")
	})
}

func TestDeletingTheFoldersOwnSlipsFreesARecoveredReference(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 559, `gets position 1 and <nil>`, func(t *testing.T) {
		g := newGrid(t)
		profile := g.install(1)
		restored := g.backUp(profile)
		g.order(profile, "order", body)
		g.recoverOutbox(restored)
		g.must(exec.Command("find", filepath.Join(restored, "outbox"), "-maxdepth", "1", "-name", "*.slip", "-delete").Run())
		g.answers(g.startOnLongLedger(restored), body, 2, "")
	})
}

func TestAnotherOutboxsVoidTradeTakesNoReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.inFlight(func() { g.replaceKeys("bob", newBob) })
	g.answers(g.startOnLongLedger(g.install(1)), body, 1, client.ErrUnknownMember)
	other := g.install(1)
	g.answers(g.another(other, filepath.Join(other, "outbox")), []byte("another"), 2, "")
}

func TestAnAdoptedAcceptanceIsKnownAfterItsSlipIsDeleted(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	heir, offer := g.install(1), g.offerToAnn(time.Now().Add(-time.Minute))
	g.saveOffer(g.install(1), offer)
	g.recoverOutbox(heir)
	g.tidy(heir)
	if r, err := deal.Accept(within(t, ample), g.startOnLongLedger(heir), offer); r == nil {
		t.Errorf("a saved deal gives %v", err)
	}
}

func TestNoReceiptIsGivenUntilItsUseIsListed(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	full := g.startOnLongLedger(profile)
	full.ListUsesIn(t.TempDir()) // which has no stamp, so that it reads as empty and takes no more
	_, err := full.SubmitTo(within(t, ample), "order", "bob", always(body))
	if _, pending := errors.AsType[*client.PendingError](err); !pending {
		t.Fatalf("a trade that cannot be listed gives %v", err)
	}
	g.answers(g.startOnLongLedger(profile), body, 1, "")
	g.tidy(profile)
	g.answers(g.startOnLongLedger(profile), body, 2, "")
}

// moveBesideASibling moves an outbox that has seen a sibling save "order", and gives it an equal one.
func moveBesideASibling(t *testing.T, recovered bool) {
	g := newGrid(t)
	profile := g.install(1)
	g.order(g.install(1), "order", body)
	_, err := g.another(profile, filepath.Join(profile, "outbox")).SubmitTo(within(t, ample), "own", "bob", always(body))
	g.must(err)
	moved := g.backUp(profile)
	if recovered {
		g.recoverOutbox(moved)
	}
	_, o := g.start(moved)
	g.answers(o, body, 1, client.ErrReplayed)
	g.answers(o, []byte("another"), 3, "")
}

func TestAMoveAdoptsNoSiblingThatTheOutboxKnew(t *testing.T) {
	t.Parallel()
	moveBesideASibling(t, false)
}

func TestARecoveryAfterAMoveAdoptsNoLiveSibling(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 559, `gets position 1 and <nil>`, func(t *testing.T) { moveBesideASibling(t, true) })
}

// besideAnEarlierBuild returns an outbox that shows no sign of a rollback, and lacks the trade "order" of an earlier build.
func (g *grid) besideAnEarlierBuild() *client.Outbox {
	profile := g.install(1)
	o := g.another(profile, filepath.Join(profile, "outbox"))
	_, err := o.Member().SaveAsEarlierBuild(within(g.t, ample), "order", counterparty, body)
	g.must(err)
	return o
}

func TestAnEarlierBuildsTradeTakesNoOtherOutboxsReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.answers(g.besideAnEarlierBuild(), []byte("another"), 2, "")
}

func TestAnEarlierBuildsEqualTradeIsNeitherRepeatedNorPassedOff(t *testing.T) {
	t.Parallel()
	for _, forget := range []bool{false, true} {
		g, ctx := newGrid(t), within(t, ample)
		o := g.besideAnEarlierBuild()
		if r, err := o.Submit(ctx, "order", counterparty, body); r == nil || r.Position != 1 || !errors.Is(err, client.ErrReplayed) {
			t.Fatalf("the order by address gives %v", err)
		}
		g.replaceKeys("bob", newBob)
		g.answers(o, body, 1, client.ErrReplayed)
		if fate, err := o.LearnFate(ctx, client.Order{Reference: "order", To: "bob", Body: always(body)}); fate != client.Saved {
			t.Errorf("its fate is %v: %v", fate, err)
		}
		if forget {
			g.reuse(o, 2)
			continue
		}
		_, err := o.Recover(ctx, 0)
		g.must(err)
		g.answers(o, body, 1, "")
	}
}

func TestForgetMakesRoomOnAFullDisk(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	forgotten := filepath.Join(profile, "outbox", "forgotten")
	g.must(os.Symlink("/dev/full", forgotten))
	o := g.startOnLongLedger(profile)
	if err := o.Forget("order"); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("on a disk that stays full, Forget gives %v", err)
	}
	if held, _ := o.Has("order"); held {
		t.Error("the slip still takes room")
	}
	g.must(os.Remove(forgotten))
	g.answers(o, body, 2, "")
}

func TestARecoveryAdoptsAnEarlierBuildsTradeBesideAnOlderSlip(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.order(profile, "order", []byte("the day before"))
	o := g.another(profile, filepath.Join(profile, "outbox"))
	_, err := o.Member().SaveAsEarlierBuild(ctx, "order", counterparty, body)
	g.must(err)
	_, err = o.SubmitTo(ctx, "next", "bob", always(body))
	g.must(err)
	g.recoverOutbox(profile)
	g.answers(o, body, 2, "")
}

func TestAnEarlierBuildsTradeIsFoundHoweverItIsSpelled(t *testing.T) {
	t.Parallel()
	for saved, typed := range map[string]string{"a\r": "a", "a\tb": "a\tb"} {
		g, ctx := newGrid(t), within(t, ample)
		profile := g.install(1)
		o := g.another(profile, filepath.Join(profile, "outbox"))
		_, err := o.Member().SaveAsEarlierBuild(ctx, saved, counterparty, body)
		g.must(err)
		r, _, err := o.SubmitOrRepeat(ctx, client.Order{Reference: typed, Typed: true, To: "bob", Body: always(body)})
		if r == nil || r.Position != 1 || !errors.Is(err, client.ErrReplayed) {
			t.Errorf("%q is not found under %q: %v", saved, typed, err)
		}
	}
}

// A gateway may hold the draft, and the equal trade may be a sibling's, so neither a refusal nor that receipt would be true.
func TestAnEarlierBuildsDraftIsNotSentBesideItsEqualTrade(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"it arrives", "it stands", "a second trade"} {
		g, ctx := newGrid(t), within(t, ample)
		o := g.besideAnEarlierBuild()
		draft, err := o.DraftAsEarlierBuild("order", counterparty, body)
		g.must(err)
		r, advice := o.SubmitTo(ctx, "order", "bob", always(body))
		if r != nil || client.IsFinal(advice) || !errors.Is(advice, client.ErrBadConfig) {
			t.Fatalf("the retry gives %v", advice)
		}
		paths := regexp.MustCompile(`remove (.*?\.slip)`).FindAllStringSubmatch(advice.Error(), -1)
		switch outcome {
		case "it arrives":
			_, err = o.Member().Save(ctx, draft)
			g.must(err)
			g.answers(o, body, 2, "")
		case "it stands":
			g.must(os.Remove(paths[0][1]))
			g.answers(o, body, 1, client.ErrReplayed)
		default:
			g.must(os.Remove(paths[1][1]))
			g.answers(o, body, 2, "")
		}
	}
}

func TestALaterTradeOfItsReferenceHidesNoEarlierBuildsTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	o := g.besideAnEarlierBuild()
	_, err := o.Member().SaveAsEarlierBuild(within(t, ample), "order", counterparty, []byte("another"))
	g.must(err)
	g.answers(o, body, 1, client.ErrReplayed)
}

func TestDeletingTheFoldersOwnSlipsFreesAnEarlierBuildsReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	o := g.another(profile, filepath.Join(profile, "outbox"))
	_, err := o.Member().SaveAsEarlierBuild(within(t, ample), "order", counterparty, body)
	g.must(err)
	g.answers(o, body, 1, client.ErrReplayed)
	g.must(exec.Command("find", filepath.Join(profile, "outbox"), "-maxdepth", "1", "-name", "*.slip", "-delete").Run())
	g.answers(g.another(profile, filepath.Join(profile, "outbox")), body, 2, "")
}

func TestASlipThatWasDeletedBeforeTheUpgradeFreesItsReference(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 663, `gets position 1 and replayed`, func(t *testing.T) {
		g := newGrid(t)
		g.answers(g.besideAnEarlierBuild(), body, 2, "")
	})
}
