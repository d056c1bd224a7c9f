package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A basis is what a save goes by: a sealed header, and a roster that covers the one that it names.
//
// For the roster's sake, the header need not be fresh. A split names the number of that roster, and the ledger counts
// it only in a block with the same number. So an old header costs a retry, and never a wrong trade.
type basis struct {
	header  *ledger.Header
	roster  *Roster // may be nil if the header names none
	version uint32  // of the latest committee known
}

// number is that of the roster in force.
func (b basis) number() uint64 { return b.header.Roster.Number }

// holds returns the card with this very address, if that is in force.
func (b basis) holds(a Address) (Card, bool) {
	card, listed := b.roster.ByKey(a.Sign)
	return card, listed && card.Address == a && b.admitted(card) && !b.retired(card)
}

func (b basis) admitted(c Card) bool { return b.number() > 0 && c.Since <= b.number() }
func (b basis) retired(c Card) bool  { return c.Retired() && c.Until <= b.number() }

// checkVersion refuses a ledger that takes only the first form of a trade.
func (b basis) checkVersion() error {
	if b.version >= committee.KeyedVersion {
		return nil
	}
	return code.OldLedger.Errorf("the ledger runs version %d of the protocol, and this build saves only from version %d on; "+
		"save with the earlier build until that says too_old, or have the authority allow version %[2]d", b.version, committee.KeyedVersion)
}

// newestHeader holds the latest header that a Ledger has had from a proof of the tip, a new receipt or a refused split.
type newestHeader struct{ atomic.Pointer[ledger.Header] }

// note takes a header that is verified, and confirmed if its seal does not suffice.
func (n *newestHeader) note(h *ledger.Header) {
	for {
		held := n.Load()
		// The epoch counts first, since the stolen keys of an old one can seal any height.
		if held != nil && cmp.Or(cmp.Compare(h.Epoch, held.Epoch), cmp.Compare(h.Height, held.Height)) <= 0 {
			return
		}
		if n.CompareAndSwap(held, new(*h)) {
			return
		}
	}
}

// outdates reports whether a header has named a later roster than that of this number.
func (n *newestHeader) outdates(roster uint64) bool {
	h := n.Load()
	return h != nil && h.Roster.Number > roster
}

// savedDespite returns the receipt of an ID in place of a gateway's error, if that error says that the ledger is
// unavailable and the trade is saved already. The ID is nil for a trade that no earlier call can have sent.
func (m *Member) savedDespite(ctx context.Context, g *gateway, id *ID, err error) (*Receipt, error) {
	if id == nil || code.Of(err) != code.Unavailable {
		return nil, err
	}
	if receipt, _ := m.confirmedAt(ctx, g, *id); receipt != nil {
		return receipt, nil
	}
	return nil, err
}

// basisAt fetches the roster that a header names, if the one at hand is too old.
func (m *Member) basisAt(ctx context.Context, h *ledger.Header) (basis, error) {
	b := basis{header: h, version: m.ledger.verifier.Latest().Version}
	var err error
	b.roster, err = m.rosterAt(ctx, h)
	if err != nil && ctx.Err() != nil { // one silent gateway is enough for that, and a repeat mends it
		err = code.Unavailable.Errorf("the call ended before the roster in force had come, so save the trade again (%v)", err)
	}
	return b, err
}

// errNewRoster ends a save whose split names a roster that a verified header shows to have been replaced.
var errNewRoster = code.StaleRoster.Errorf("the roster has changed; split the trade again")

// heedRefusal takes the sealed header with which a gateway has refused a split of this roster as stale.
// It returns errNewRoster only if the refusal is proven, so that a gateway's word alone sends nothing again.
func (m *Member) heedRefusal(ctx context.Context, g *gateway, roster uint64, encoded []byte) error {
	l := m.ledger
	var sealed ledger.SealedHeader
	if err := wire.Unmarshal(encoded, &sealed); err != nil {
		return code.BadBlock.Errorf("the header that shows a new roster: %v", err)
	}
	h, since := &sealed.Header, l.verifier.Pin().Epoch
	if h.Roster.Number <= roster {
		return code.BadBlock.Errorf("the gateway calls roster %d stale, and shows no later one", roster)
	}
	err := l.knowing(ctx, g, m.credential, func() error { return l.verifier.Header(h, &sealed.Seal) })
	if err == nil && !l.verifier.SawClosing(h) {
		err = m.confirm(ctx, g, h, since)
	}
	if err != nil {
		return err
	}
	l.newest.note(h)
	if !l.newest.outdates(roster) {
		return code.BadBlock.Errorf("block %d names a later roster than a block after it does", h.Height)
	}
	return errNewRoster
}

// unconfirmedAsOutage makes the lack of a quorum an outage like any other, for a call that saves.
func unconfirmedAsOutage(err error) error {
	if errors.Is(err, code.Unconfirmed) {
		return code.Unavailable.Errorf("no quorum of dealers answers (%v)", err)
	}
	return err
}
