package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/profiles"
)

// WithFirstCard returns a copy of m that takes the owner's word that no key without a time, from before the card with this
// signing key, will come again. Such keys then skip the earlier cards. If the word is false, that order is saved twice.
//
// That spares each such order a proof of absence for each retired card, and lets a member that has lost a key use them again.
// It is off because only the owner can give that word. Dated keys need none. See journal/order-keys.md.
func (m *Member) WithFirstCard(key PublicKey) *Member {
	settled := *m
	settled.firstCard = key
	return &settled
}

// SetFirstCard proves that the member's key is in force, and writes it into the profile as first_card, which
// [Open] passes to WithFirstCard from then on. Every order from before that key must have had its answer.
func (m *Member) SetFirstCard(ctx context.Context) (PublicKey, error) {
	if m.profile == "" {
		return PublicKey{}, code.BadConfig.Errorf("the member was not opened from a profile; use WithFirstCard")
	}
	b, err := m.provenBasis(ctx)
	if err != nil {
		return PublicKey{}, err
	}
	card, inForce := b.holds(m.Address())
	if !inForce {
		return PublicKey{}, code.UnknownMember.Errorf("this profile's key is not on the roster in force; set first_card once the authority has admitted it")
	}
	return card.Sign, profiles.SetFirstCard(m.profile, card.Sign)
}

// NeedsUpgrade reports whether Place would fail with ErrNeedsUpgrade: the member was admitted before version 4
// of the protocol, and has no list of old references. On an earlier ledger the error is ErrOldLedger.
func (m *Member) NeedsUpgrade(ctx context.Context) (bool, error) {
	b, err := m.provenBasis(ctx)
	if err != nil {
		return false, err
	}
	own, err := mayOrder(b, m.Address(), orderKey{})
	if err != nil {
		return false, err
	}
	if _, _, listed, err := m.oldTrade(""); listed || err != nil {
		return false, err
	}
	return m.predatesKeys(ctx, b, own)
}

func (m *Member) provenBasis(ctx context.Context) (basis, error) {
	tip, err := m.freshTip(ctx)
	if err != nil {
		return basis{}, err
	}
	return m.basisAt(ctx, tip)
}

// predatesKeys reports whether the first block under the member's oldest card is from before version 4. It
// searches only a ledger that was founded before that version, and only once.
func (m *Member) predatesKeys(ctx context.Context, b basis, own Card) (bool, error) {
	if m.ledger.founding >= committee.KeyedVersion {
		return false, nil
	}
	oldest := own
	if earlier := m.cardsBefore(b.roster, own); len(earlier) > 0 {
		oldest = earlier[0]
	}
	never := func(time.Time) bool { return false }
	start, err := m.startOf(ctx, max(oldest.Since, 1), b.header, never) // the first roster's cards have a Since of 0
	return err == nil && start.Version < committee.KeyedVersion, err
}

// earlierCards remembers the cards that a member had before its own, since finding them reads the whole roster.
type earlierCards struct {
	mu    sync.Mutex
	since uint64 // of the member's own card when they were found
	cards []Card
}

// cardsBefore returns the cards that the member had before its own, which is in force under a roster that r covers.
// They never change. The caller must not change them either.
func (m *Member) cardsBefore(r *Roster, own Card) []Card {
	e := m.earlier
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.since != own.Since {
		e.since, e.cards = own.Since, r.CardsBefore(own)
	}
	return e.cards
}

// dateRetirements gives retired cards the times that a key needs. A key with no time needs none.
// A dated one needs them back to the first card that cannot have saved it, so the older ones are left out. Any
// block that shows this of that card will do, since its retirement is no later.
func (m *Member) dateRetirements(ctx context.Context, b basis, cards []Card, key orderKey) ([]retiredCard, error) {
	retired := make([]retiredCard, len(cards))
	for i, card := range slices.Backward(cards) {
		retired[i].Card = card
		if !key.dated {
			continue
		}
		start, err := m.startOf(ctx, card.Until, b.header, func(t time.Time) bool { return !retiredCard{card, t}.mayHaveSaved(key) })
		if err != nil {
			return nil, err
		}
		retired[i].retiredAt = start.Time()
		if !retired[i].mayHaveSaved(key) {
			return retired[i:], nil
		}
	}
	return retired, nil
}

// pastLostCards returns the time of a key that is ripe now, and that no lost card can have saved. It makes
// no call, so it returns zero for a member that has lost none by the roster at hand.
func (m *Member) pastLostCards(now time.Time) time.Time {
	r := m.ledger.Roster()
	own, _ := r.ByKey(m.Address().Sign)
	retiredBy := now
	for _, card := range slices.Backward(r.CardsBefore(own)) {
		start, known := m.ledger.starts.get(card.Until)
		if t := start.Time().Add(time.Second); known && t.Before(retiredBy) { // a key's time has whole seconds
			retiredBy = t
		}
		if m.keysOf(card.Sign) == nil {
			return retiredBy.Add(KeyLead)
		}
	}
	return time.Time{}
}

// rosterStarts remembers the first block under some rosters, by their numbers. Those are facts of the ledger, which stay true.
type rosterStarts struct {
	searching *semaphore.Weighted // lets one call search for all
	load      func()              // reads the file, the first time that it is called
	known     sync.Map
}

func (l *Ledger) openRosterStarts() {
	l.starts.searching = semaphore.NewWeighted(1)
	l.starts.load = sync.OnceFunc(func() {
		for _, start := range profiles.ReadRosterStarts(l.options.RosterStarts, l.ID()) {
			l.starts.known.Store(start.Roster, start)
		}
	})
}

func (r *rosterStarts) get(number uint64) (profiles.RosterStart, bool) {
	r.load()
	start, ok := r.known.Load(number)
	if !ok {
		return profiles.RosterStart{}, false
	}
	return start.(profiles.RosterStart), true
}

// startOf describes the first block under a roster or a later one, given some such block. It may stop at any such block
// whose time is early enough for the caller. Otherwise it is exact, because copies of a profile must ask the same cards.
func (m *Member) startOf(ctx context.Context, roster uint64, late *ledger.Header, earlyEnough func(time.Time) bool) (profiles.RosterStart, error) {
	l := m.ledger
	known := func() (profiles.RosterStart, bool) {
		start, ok := l.starts.get(roster)
		return start, ok && (start.Exact || earlyEnough(start.Time()))
	}
	if start, ok := known(); ok {
		return start, nil
	}
	if l.starts.searching.Acquire(ctx, 1) != nil {
		return profiles.RosterStart{}, failover.OutOfTime(ctx, "before the member's cards were dated")
	}
	defer l.starts.searching.Release(1)
	if start, ok := known(); ok {
		return start, nil
	}
	start, err := m.searchStart(ctx, roster, late, earlyEnough)
	if err != nil {
		return start, err
	}
	l.starts.known.Store(roster, start)
	if path := l.options.RosterStarts; path != "" {
		_ = profiles.AddRosterStart(path, l.ID(), start) // a full disk is no reason to hold up a trade
	}
	return start, nil
}

// searchStart is startOf with no cache. It goes back in steps that double, and then
// bisects, so that a new order needs no old block, which may be in an archive that is down.
func (m *Member) searchStart(ctx context.Context, roster uint64, late *ledger.Header, earlyEnough func(time.Time) bool) (profiles.RosterStart, error) {
	for early, step := uint64(0), uint64(1); late.Height-early > 1; step = min(2*step, late.Height) {
		if earlyEnough(blockTime(late)) {
			return profiles.RosterStart{Roster: roster, TimeMs: late.TimeMs}, nil
		}
		h, err := m.headerAt(ctx, late.Height-min(step, (late.Height-early)/2))
		switch {
		case err != nil:
			return profiles.RosterStart{}, err
		case h.Roster.Number >= roster:
			late = h
		default:
			early = h.Height
		}
	}
	version, err := m.versionOf(ctx, late.Epoch)
	return profiles.RosterStart{Roster: roster, TimeMs: late.TimeMs, Version: version, Exact: true}, err
}

// versionOf returns the version of the protocol in an epoch.
func (m *Member) versionOf(ctx context.Context, epoch uint64) (uint32, error) {
	l := m.ledger
	return anyGateway(ctx, m, listing, func(ctx context.Context, g *gateway) (version uint32, err error) {
		err = l.knowing(ctx, g, m.credential, func() error {
			c, err := l.verifier.Committee(epoch)
			if err == nil {
				version = c.Version
			}
			return err
		})
		return version, err
	})
}
