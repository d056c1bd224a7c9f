package client_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// An oldGrid is a grid whose ledger begins at version 2, with a profile of ann's that an earlier build has used.
type oldGrid struct {
	*grid
	profile string
	drafted int
}

func newOldGrid(t *testing.T) *oldGrid {
	w := readtest.AtSecondVersion(t, 4)
	g := &grid{site: &site{World: w, bad: newFake(t, w, "bad"), good: newFake(t, w, "good")}, t: t}
	g.ledger = g.connect(t, client.Options{})
	g.first = &client.Roster{
		Ledger: g.Genesis.ID(), Number: 1, Gateways: []client.Gateway{g.bad.Gateway, g.good.Gateway},
		Cards: []client.Card{{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty}},
	}
	g.enact(g.first)
	return &oldGrid{grid: g, profile: g.install(1)}
}

// oldDraft returns a draft to bob, as an outbox made it for a reference. Its body is the reference.
func (g *oldGrid) oldDraft(reference string) *share.Draft {
	g.drafted++
	origin := sharetest.Origin{Mark: oldrefs.MarkOf(reference), Order: digest.Hash{byte(g.drafted)}}
	return sharetest.MarkedDraft(readtest.Author, g.Genesis.ID(), counterparty, []byte(reference), origin)
}

// unmarkedDraft is oldDraft for release 8315baf.
func (g *oldGrid) unmarkedDraft(reference string) *share.Draft {
	return sharetest.FirstDraft(readtest.Author, g.Genesis.ID(), counterparty, []byte(reference), time.Now())
}

func (g *oldGrid) saveOld(d *share.Draft) client.ID {
	_, err := g.Save(0, g.Splitter().Split(d))
	g.must(err)
	return d.ID()
}

// writeSlip leaves a slip in an outbox as every earlier build did, with a draft unless that is nil.
func (g *oldGrid) writeSlip(outbox, reference string, id client.ID, d *share.Draft) string {
	var draft []byte
	if d != nil {
		draft = wire.Marshal(d)
	}
	var summary digest.Hash
	name, checksum := digest.Sum(digest.OutboxName, []byte(reference)), digest.Sum(digest.OutboxSlip, id[:], summary[:], draft)
	path := filepath.Join(outbox, hex.EncodeToString(name[:])+".slip")
	content := slices.Concat([]byte{2}, id[:], summary[:], []byte{byte(min(len(draft), 1))}, draft, checksum[:])
	g.must(os.MkdirAll(outbox, 0o700), os.WriteFile(path, content, 0o600))
	return path
}

func (g *oldGrid) ownOutbox() string { return filepath.Join(g.profile, "outbox") }

func (g *oldGrid) switchToKeys() {
	g.Protocol = committee.KeyedVersion
	g.Handover()
}

// upgrade runs the step in a new process.
func (g *oldGrid) upgrade(options client.UpgradeOptions) (*client.UpgradeReport, error) {
	m, _ := g.start(g.profile)
	return m.Upgrade(within(g.t, ample), options)
}

func (g *oldGrid) mustUpgrade(options client.UpgradeOptions) *client.UpgradeReport {
	g.t.Helper()
	report, err := g.upgrade(options)
	g.must(err)
	return report
}

// stops requires the step to ask for a flag, and to leave the member unable to save.
func (g *oldGrid) stops(flag string, options client.UpgradeOptions) {
	g.t.Helper()
	if _, err := g.upgrade(options); !errors.Is(err, client.ErrNeedsUpgrade) || !strings.Contains(err.Error(), flag) {
		g.t.Fatalf("the step should ask for %s, and gave %v", flag, err)
	}
	g.refuses("new", client.ErrNeedsUpgrade)
}

// order places, in a new process, the order whose body is its reference.
func (g *oldGrid) order(reference string) (*client.Receipt, bool, error) {
	m, _ := g.start(g.profile)
	body := func(_, _ client.Address) ([]byte, error) { return []byte(reference), nil }
	return m.Place(within(g.t, ample), client.Order{Reference: reference, To: "bob", Body: body})
}

func (g *oldGrid) repeats(reference string, want client.ID) {
	g.t.Helper()
	if r, repeated, err := g.order(reference); err != nil || !repeated || r.ID != want {
		g.t.Errorf("%q has trade %v, and its repeat gave %v, %v, %v", reference, want, r, repeated, err)
	}
}

func (g *oldGrid) savesAnew(reference string) {
	g.t.Helper()
	if _, repeated, err := g.order(reference); err != nil || repeated {
		g.t.Errorf("%q has no trade, and gave %v, %v", reference, repeated, err)
	}
}

func (g *oldGrid) refuses(reference string, want error) {
	g.t.Helper()
	if _, _, err := g.order(reference); !errors.Is(err, want) {
		g.t.Errorf("%q gave %v, want %v", reference, err, want)
	}
}

func TestAnUpgradeFindsEveryOldReference(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	lostSlip, unmarked, elsewhere := g.saveOld(g.oldDraft("lost slip")), g.saveOld(g.unmarkedDraft("unmarked")), g.saveOld(g.unmarkedDraft("elsewhere"))
	g.saveOld(g.unmarkedDraft("no reference"))
	unseen, unsent, second := g.oldDraft("unseen"), g.oldDraft("unsent"), t.TempDir()
	g.writeSlip(g.ownOutbox(), "unmarked", unmarked, nil)
	g.writeSlip(g.ownOutbox(), "unseen", g.saveOld(unseen), unseen)
	g.writeSlip(g.ownOutbox(), "expired offer", client.ID{}, nil)
	unsentSlip := g.writeSlip(g.ownOutbox(), "unsent", unsent.ID(), unsent)
	g.writeSlip(second, "elsewhere", elsewhere, nil)
	g.must(os.WriteFile(filepath.Join(g.profile, "outboxes"), fmt.Appendf(nil, "\n%q\n\"/torn\n%q", "/gone", second), 0o600))

	if _, err := g.upgrade(client.UpgradeOptions{}); !errors.Is(err, client.ErrOldLedger) {
		t.Fatalf("before version 4 the step gave %v", err)
	}
	last := g.saveOld(g.oldDraft("last\r\n"))
	g.switchToKeys()
	g.refuses("lost slip", client.ErrNeedsUpgrade)

	want := client.UnsentOrder{Slip: unsentSlip, To: "bob", Body: []byte("unsent")}
	for run := range 2 {
		report := g.mustUpgrade(client.UpgradeOptions{})
		if report.Searched != (run == 0) || report.References != 5 || run == 0 && report.Unnamed != 1 || fmt.Sprint(report.Unsent) != fmt.Sprint([]client.UnsentOrder{want}) {
			t.Errorf("run %d reports %+v", run, report)
		}
	}
	g.must(os.RemoveAll(g.ownOutbox()), os.RemoveAll(second))
	for reference, id := range map[string]client.ID{"lost slip": lostSlip, "unmarked": unmarked, "elsewhere": elsewhere, "unseen": unseen.ID(), "last\r\n": last} {
		g.repeats(reference, id)
	}
	g.refuses("last", client.ErrReplayed) // the same key, with another body
	g.savesAnew("unsent")
}

func TestAnUpgradeFromAPositionGoesBySlipsAndCanBeWidened(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	lost, kept, apart, late := g.saveOld(g.oldDraft("lost")), g.saveOld(g.unmarkedDraft("kept")), g.saveOld(g.unmarkedDraft("apart")), g.saveOld(g.oldDraft("late"))
	second := t.TempDir()
	g.writeSlip(g.ownOutbox(), "kept", kept, nil)
	g.writeSlip(second, "apart", apart, nil)
	g.switchToKeys()
	for _, wrong := range []client.UpgradeOptions{{From: 6}, {Outboxes: []string{second + "-typo"}}} {
		if _, err := g.upgrade(wrong); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("%+v gave %v", wrong, err)
		}
	}
	running, _ := g.start(g.profile)
	for i, options := range []client.UpgradeOptions{{From: 4}, {Outboxes: []string{second}}, {From: 1}} {
		if report := g.mustUpgrade(options); report.References != 2+i {
			t.Errorf("%+v reports %+v", options, report)
		}
		if report, err := running.Upgrade(within(t, ample), client.UpgradeOptions{}); err != nil || report.References != 2+i {
			t.Errorf("a process that was running has %+v, %v", report, err)
		}
		g.must(os.RemoveAll(g.ownOutbox()))
	}
	for reference, id := range map[string]client.ID{"lost": lost, "kept": kept, "apart": apart, "late": late} {
		g.repeats(reference, id)
	}
}

func TestAnUpgradeStopsForAReferenceThatWasUsedTwice(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.oldDraft("freed"))
	latest := g.saveOld(g.oldDraft("freed"))
	g.saveOld(g.oldDraft("in flight"))
	again := g.oldDraft("in flight")
	g.writeSlip(g.ownOutbox(), "in flight", again.ID(), again)
	g.switchToKeys()
	g.stops("--accept-reused", client.UpgradeOptions{AcceptWrittenOff: true, AcceptDamaged: true})
	if report := g.mustUpgrade(client.UpgradeOptions{AcceptReused: true}); len(report.Unsent) != 1 || !report.Unsent[0].Taken {
		t.Errorf("it reports %+v", report)
	}
	g.repeats("freed", latest)
}

func TestAnUpgradeStopsForADamagedSlip(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	found, unsent := g.saveOld(g.oldDraft("found")), g.oldDraft("unsent")
	for _, path := range []string{g.writeSlip(g.ownOutbox(), "found", found, nil), g.writeSlip(g.ownOutbox(), "unsent", unsent.ID(), unsent)} {
		content, err := os.ReadFile(path)
		content[10] ^= 1
		g.must(err, os.WriteFile(path, content, 0o600))
	}
	g.switchToKeys()
	g.stops("--accept-damaged", client.UpgradeOptions{AcceptReused: true, AcceptWrittenOff: true})
	g.mustUpgrade(client.UpgradeOptions{AcceptDamaged: true})
	g.repeats("found", found)
	g.savesAnew("unsent")
}

func TestAnUpgradeStopsForATradeThatIsWrittenOff(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		g := newOldGrid(t)
		lost := g.saveOld(g.oldDraft("lost"))
		g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
		g.switchToKeys()
		setBoth := func(v vice) {
			g.bad.set(v)
			g.good.set(v)
		}
		setBoth(vice{relays: func(q *read.Query) quorum.Seats {
			if q.Secret == read.Confirmation {
				return 0b1111
			}
			return 1
		}})
		g.stops("--accept-written-off", client.UpgradeOptions{AcceptReused: true, AcceptDamaged: true})
		if returns {
			setBoth(vice{})
			g.mustUpgrade(client.UpgradeOptions{})
			g.repeats("lost", lost)
		} else {
			g.writeSlip(g.ownOutbox(), "lost", lost, nil)
			g.mustUpgrade(client.UpgradeOptions{AcceptWrittenOff: true})
			g.refuses("lost", client.ErrWrittenOff)
		}
	}
}

func TestAKeyThatIsFoundAgainNeedsAnotherUpgrade(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	slipped, searched := g.saveOld(g.oldDraft("slipped")), g.saveOld(g.oldDraft("searched"))
	g.replaceKeys("ann", newAnn)
	g.saveOld(g.oldDraft("late")) // by the retired key, so it binds nobody
	lostKey := filepath.Join(g.profile, "key")
	g.profile = g.install(newAnn)
	g.writeSlip(g.ownOutbox(), "slipped", slipped, nil)
	g.switchToKeys()
	if report := g.mustUpgrade(client.UpgradeOptions{}); report.References != 1 || !slices.Equal(report.LostKeys, []client.PublicKey{readtest.Author.Address().Sign}) {
		t.Errorf("it reports %+v", report)
	}
	g.refuses("slipped", client.ErrLostKey)
	g.refuses("searched", client.ErrLostKey)

	g.must(os.Mkdir(filepath.Join(g.profile, "former"), 0o700), os.Rename(lostKey, filepath.Join(g.profile, "former", "old.key")))
	g.refuses("searched", client.ErrNeedsUpgrade)
	g.mustUpgrade(client.UpgradeOptions{})
	g.repeats("slipped", slipped)
	g.repeats("searched", searched)
	g.refuses("late", client.ErrEnded)
}

func TestAnUpgradeLeavesOutWhatIsAnothers(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	bobs := func() *share.Draft {
		return sharetest.FirstDraft(readtest.Counterparty, g.Genesis.ID(), readtest.Author.Address(), []byte("bob's"), time.Now())
	}
	unsent := bobs()
	g.writeSlip(g.ownOutbox(), "saved by bob", g.saveOld(bobs()), nil)
	g.writeSlip(g.ownOutbox(), "drafted by bob", unsent.ID(), unsent)
	g.writeSlip(g.ownOutbox(), "of another ledger", client.ID{9}, nil)
	g.switchToKeys()
	if report := g.mustUpgrade(client.UpgradeOptions{}); report.References != 0 || report.ForeignSlips != 3 || len(report.Unsent) != 0 {
		t.Errorf("it reports %+v", report)
	}
	g.savesAnew("saved by bob")

	// Ann's list says nothing of bob's references.
	list := filepath.Join(g.profile, oldrefs.File)
	g.profile = g.install(2)
	g.must(os.Rename(list, filepath.Join(g.profile, oldrefs.File)))
	g.refuses("new", client.ErrBadConfig)
	g.must(os.Truncate(filepath.Join(g.profile, oldrefs.File), 20))
	g.refuses("new", client.ErrDamaged)
}

// The step is cut short at each of its calls in turn, and goes on in a new process.
func TestAnUpgradeGoesOnAfterBeingStoppedAnywhere(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	saved := make(map[string]client.ID)
	for i := range 6 {
		reference := fmt.Sprint("order-", i)
		saved[reference] = g.saveOld(g.oldDraft(reference))
	}
	g.switchToKeys()
	cuts := 0
	for done := false; !done; cuts++ {
		ctx, stop := context.WithCancel(within(t, ample))
		var calls atomic.Int64
		allowed := int64(cuts)
		cutting := vice{gate: func(context.Context, string) error {
			if calls.Add(1) > allowed {
				stop()
			}
			return ctx.Err()
		}}
		g.bad.set(cutting)
		g.good.set(cutting)
		m, _ := g.start(g.profile)
		_, err := m.Upgrade(ctx, client.UpgradeOptions{})
		if done = err == nil; !done && ctx.Err() == nil {
			t.Fatal(err)
		}
		stop()
	}
	g.bad.set(vice{})
	g.good.set(vice{})
	if cuts < 5 {
		t.Errorf("it was stopped only %d times", cuts)
	}
	for reference, id := range saved {
		g.repeats(reference, id)
	}
	if left, _ := filepath.Glob(filepath.Join(g.profile, oldrefs.File+"?*")); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
}

func TestAnUpgradeThatHasStoppedReadsNothingTwice(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.oldDraft("freed"))
	g.saveOld(g.oldDraft("freed"))
	g.switchToKeys()
	g.stops("--accept-reused", client.UpgradeOptions{})
	g.Trade(1, 10)
	if !slices.ContainsFunc(g.Queries(), readsATrade) {
		t.Fatal("the first run read nothing")
	}
	g.mustUpgrade(client.UpgradeOptions{AcceptReused: true})
	if slices.ContainsFunc(g.Queries(), readsATrade) {
		t.Error("the second run read a trade again")
	}
}

// All members upgrade in the same hour, and would otherwise read the whole ledger between them.
func TestAnUpgradeReadsNoTradeThatASlipSettles(t *testing.T) {
	t.Parallel()
	for _, from := range []uint64{1, 3} {
		g := newOldGrid(t)
		first, second := g.saveOld(g.oldDraft("first")), g.saveOld(g.oldDraft("second"))
		g.writeSlip(g.ownOutbox(), "first", first, nil)
		g.writeSlip(g.ownOutbox(), "second", second, nil)
		g.switchToKeys()
		g.mustUpgrade(client.UpgradeOptions{From: from})
		if slices.ContainsFunc(g.Queries(), readsATrade) || g.calls(api.GatewayServiceLookupProcedure) > 0 {
			t.Errorf("from position %d, it asked for a trade", from)
		}
		g.repeats("first", first)
		if !slices.ContainsFunc(g.Queries(), readsATrade) || g.calls(api.GatewayServiceLookupProcedure) == 0 {
			t.Error("the test does not see the repeat's calls")
		}
	}
}

func TestAnUpgradeJudgesSlipsThatDisagree(t *testing.T) {
	t.Parallel()
	for _, from := range []uint64{1, 3} {
		g := newOldGrid(t)
		binding, second := g.saveOld(g.oldDraft("order")), t.TempDir()
		toNobody := sharetest.FirstDraft(readtest.Author, g.Genesis.ID(), addressOf(99), []byte("order"), time.Now())
		g.writeSlip(g.ownOutbox(), "order", g.saveOld(toNobody), nil)
		g.writeSlip(second, "order", binding, nil)
		g.switchToKeys()
		g.mustUpgrade(client.UpgradeOptions{From: from, Outboxes: []string{second}})
		g.repeats("order", binding)
	}
}

func readsATrade(q read.Query) bool { return q.Secret != read.Confirmation }

func TestUpgradesThatRaceLoseNoOutbox(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	second, apart := t.TempDir(), g.saveOld(g.unmarkedDraft("apart"))
	g.writeSlip(second, "apart", apart, nil)
	g.switchToKeys()
	var racing sync.WaitGroup
	for _, outboxes := range [][]string{nil, {second}, nil, nil} {
		m, _ := g.start(g.profile)
		racing.Go(func() {
			if _, err := m.Upgrade(within(t, ample), client.UpgradeOptions{Outboxes: outboxes}); err != nil {
				t.Error(err)
			}
		})
	}
	racing.Wait()
	g.repeats("apart", apart)
}

func TestAMemberWithNoProfileUpgradesIntoAFileOrIntoMemory(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.oldDraft("old"))
	g.switchToKeys()
	ctx, path := within(t, ample), filepath.Join(t.TempDir(), "list")
	for _, m := range []*client.Member{g.as(readtest.Author), g.as(readtest.Author).WithOldReferences(path)} {
		report, err := m.Via("good").Upgrade(ctx, client.UpgradeOptions{})
		if needs, unknown := m.NeedsUpgrade(ctx); err != nil || unknown != nil || needs || report.References != 1 {
			t.Errorf("it reports %+v and %v, and then needs it: %v, %v", report, err, needs, unknown)
		}
	}
	for want, m := range map[bool]*client.Member{true: g.as(readtest.Author), false: g.as(readtest.Author).WithOldReferences(path)} {
		if needs, err := m.NeedsUpgrade(ctx); err != nil || needs != want {
			t.Errorf("after a restart it needs the step: %v, %v; want %v", needs, err, want)
		}
	}
}
