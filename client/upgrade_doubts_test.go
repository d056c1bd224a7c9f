package client_test

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// writeStamp says that the profile's outbox has lost nothing, and has had the receipts up to a position.
func (g *oldGrid) writeStamp(position uint64) {
	stamp := append([]byte{1}, make([]byte, 32)...)
	stamp = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(stamp, position), ^position)
	g.must(os.MkdirAll(g.ownOutbox(), 0o700), os.WriteFile(filepath.Join(g.ownOutbox(), "stamp"), stamp, 0o600))
}

func TestAReferenceThatWasFreedSwallowsNoEqualOrder(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.oldDraft("freed"))
	kept, sinceBackup := g.saveOld(g.oldDraft("kept")), g.saveOld(g.oldDraft("since the backup"))
	slip := g.writeSlip(g.ownOutbox(), "kept", kept, nil)
	g.writeStamp(2)
	g.switchToKeys()
	for _, options := range []client.UpgradeOptions{{}, {Outboxes: []string{t.TempDir()}}} {
		g.mustUpgrade(options)
		g.refuses("freed", client.ErrReplayed)
		g.repeats("kept", kept)
		g.repeats("since the backup", sinceBackup)
		g.must(os.RemoveAll(slip))
	}
}

func TestAnOldOrderWhoseReferenceIsLostIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.unmarkedDraft("order-17"))
	g.switchToKeys()
	g.mustUpgrade(client.UpgradeOptions{})
	g.refuses("order-17", client.ErrLostKey)
	g.savesAnew("order-18")
}

func TestAnOldOrderWhoseSlipAloneIsLostIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	g.saveOld(g.unmarkedDraft("lost"))
	kept := g.saveOld(g.unmarkedDraft("kept"))
	g.writeSlip(g.ownOutbox(), "kept", kept, nil)
	g.saveOld(g.unmarkedDraft("since the backup"))
	g.switchToKeys()
	g.mustUpgrade(client.UpgradeOptions{})
	g.refuses("lost", client.ErrLostKey)
	g.refuses("since the backup", client.ErrLostKey)
	g.repeats("kept", kept)
	g.savesAnew("new")
}

func TestAnOldOrderIsNotSavedAgainIfOnlyLaterSlipsAreKept(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1657, `the repeat is saved again`, func(t *testing.T) {
		g := newOldGrid(t)
		g.saveOld(g.unmarkedDraft("lost"))
		g.writeSlip(g.ownOutbox(), "kept", g.saveOld(g.oldDraft("kept")), nil)
		g.switchToKeys()
		g.mustUpgrade(client.UpgradeOptions{})
		_, o := g.start(g.profile)
		if r, err := o.Submit(within(t, ample), "lost", counterparty, []byte("lost")); err == nil && !r.Repeated {
			t.Error("the repeat is saved again")
		}
	})
}

func TestAnUpgradeFromAPositionSavesNoOldOrderAgain(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	lost := g.saveOld(g.oldDraft("lost"))
	g.switchToKeys()
	g.mustUpgrade(client.UpgradeOptions{From: 2})
	g.refuses("lost", client.ErrLostKey)
	m, _ := g.start(g.profile)
	if _, err := m.Withdraw(within(t, ample), "lost"); !errors.Is(err, client.ErrLostKey) {
		t.Errorf("its withdrawal gives %v", err)
	}
	g.savesAnew(client.NewKey())
	g.mustUpgrade(client.UpgradeOptions{From: 1})
	g.repeats("lost", lost)
	g.savesAnew("new")
}

func TestAnUpgradePastAWrittenOffTradeSavesNoOldOrderAgain(t *testing.T) {
	t.Parallel()
	g := newOldGrid(t)
	lost := g.saveOld(g.oldDraft("lost"))
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	g.switchToKeys()
	hiding := vice{relays: func(q *read.Query) quorum.Seats {
		if q.Secret == read.Confirmation {
			return 0b1111
		}
		return 1
	}}
	g.bad.set(hiding)
	g.good.set(hiding)
	g.mustUpgrade(client.UpgradeOptions{AcceptWrittenOff: true})
	g.bad.set(vice{})
	g.good.set(vice{})
	g.refuses("lost", client.ErrLostKey)
	g.mustUpgrade(client.UpgradeOptions{From: 1})
	g.repeats("lost", lost)
	g.savesAnew("new")
}

func TestAKeyInQuotesThatDoNotComeOffMakesNoSecondOrder(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	_, _, err := o.SubmitRequest(ctx, request(`PLANT\order-17`))
	g.must(err)
	if _, _, err := o.SubmitRequest(ctx, request(`"PLANT\order-17"`)); !errors.Is(err, client.ErrMalformed) || g.trades() != 1 {
		t.Errorf("in quotes the key gives %v, and the ledger has %d trades", err, g.trades())
	}
}
