package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

const thiefSeed = 13

// heirs returns a succession by which the authority of genesis hands over to a new key.
func (g *grid) heirs() (genesis.Succession, *sign.PrivateKey) {
	heir := sign.NewKey()
	s := genesis.Succession{{To: genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{heir.Public()}}, Legacy: ledger.LegacyOf(g.inForce.Ref(), nil)}}
	s[0].Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, s.Digest(g.Genesis.ID()))}
	return s, heir
}

func (g *grid) signedBy(s genesis.Succession, key *sign.PrivateKey, r *client.Roster) *client.Roster {
	r.Succession, r.Endorsements = s, []genesis.Endorsement{genesis.Endorse(key, r.Digest())}
	g.must(r.Verify(g.Genesis))
	return r
}

// retireAuthority replaces the authority, whose heir then gives bob new keys. It returns rosters
// that claim to descend from that one, and by which the retired key gives bob's trades to a thief.
func (g *grid) retireAuthority() (forged []*client.Roster) {
	fork, forker := g.heirs()
	var heir *sign.PrivateKey
	g.Succession, heir = g.heirs()
	g.Handover()
	inForce := g.signedBy(g.Succession, heir, g.withNewKeys("bob", newBob))
	g.Decree(&ledger.Decree{Act: ledger.ChangeMembers, Roster: inForce.Ref()})
	g.good.roster.Store(inForce)
	forge := func() *client.Roster {
		r := g.withNewKeys("bob", thiefSeed)
		r.Number, r.Earlier = r.Number+1, append(slices.Clone(r.Earlier), inForce.Digest())
		return r
	}
	forged = []*client.Roster{g.signedBy(nil, readtest.Authority, forge()), g.signedBy(fork, forker, forge())}
	g.inForce = inForce
	return forged
}

// retiredKeysMisleadNobody has send trade with bob from a profile, in a new process each time, while retired keys sign rosters.
func retiredKeysMisleadNobody(t *testing.T, send func(g *grid, profile string) (client.ID, error)) {
	t.Parallel()
	g := newGrid(t)
	forged := g.retireAuthority()
	bob, _ := g.start(g.install(newBob))
	reachesBob := func(profile string) {
		t.Helper()
		id, err := send(g, profile)
		if err == nil {
			_, err = bob.Read(within(t, ample), id)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, r := range forged {
		g.bad.roster.Store(r)
		g.good.roster.Store(r)
		served := g.install(1)
		if _, err := send(g, served); !errors.Is(err, client.ErrStaleRoster) {
			t.Errorf("when every gateway serves the retired key's roster: %v", err)
		}
		g.good.roster.Store(g.inForce)
		reachesBob(served)

		g.must(r.Save(filepath.Join(served, "roster")))
		if _, err := send(g, served); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("when that roster is put in a profile that has followed the ledger: %v", err)
		}
		newcomer := g.install(1)
		g.must(r.Save(filepath.Join(newcomer, "roster")))
		reachesBob(newcomer)
	}
}

// unorderedHeirsMisleadNobody is retiredKeysMisleadNobody for a transfer that the holders signed, and then let lapse.
func unorderedHeirsMisleadNobody(t *testing.T, send func(g *grid, profile string) (client.ID, error)) {
	t.Parallel()
	g := newGrid(t)
	lapsed, heir := g.heirs()
	twin := g.signedBy(lapsed, heir, g.withNewKeys("bob", newBob))
	g.replaceKeys("bob", newBob)
	if twin.Ref() != g.inForce.Ref() {
		t.Fatal("the heir has not signed the very roster that is in force")
	}
	forged := g.withNewKeys("bob", thiefSeed)
	forged.Cards[len(forged.Cards)-1].Since-- // as if the thief's key were in force already
	forged.Cards[len(forged.Cards)-2].Name = "nobody"
	g.signedBy(lapsed, heir, forged)
	bob, _ := g.start(g.install(newBob))

	// A member that kept the twin would trust the heir after its next start, and nobody else.
	for _, r := range []*client.Roster{forged, twin} {
		g.bad.roster.Store(r)
		g.good.roster.Store(r)
		profile := g.install(1)
		if id, err := send(g, profile); !errors.Is(err, client.ErrStaleRoster) {
			_, unread := bob.Read(within(t, ample), id)
			t.Errorf("the member takes the heir's roster %d: %v; bob's read: %v", r.Number, err, unread)
			continue
		}
		g.good.roster.Store(g.inForce)
		id, err := send(g, profile)
		g.must(err)
		_, err = bob.Read(within(t, ample), id)
		g.must(err)
	}
}

func TestRetiredKeysOfTheAuthorityMisleadNoMember(t *testing.T) {
	retiredKeysMisleadNobody(t, sendToBob(t))
}

func TestHeirsOfAnUnorderedTransferMisleadNoMember(t *testing.T) {
	unorderedHeirsMisleadNobody(t, sendToBob(t))
}

func sendToBob(t *testing.T) func(g *grid, profile string) (client.ID, error) {
	return func(g *grid, profile string) (client.ID, error) {
		m, err := client.Open(profile)
		if err != nil {
			return client.ID{}, err
		}
		defer m.Close()
		limit := ample
		if g.good.roster.Load() != g.inForce {
			limit = 20 * patience
		}
		// The tip is proven first, so that a busy machine cannot end the short call before it has come to the roster.
		if _, err := m.Lookup(within(t, ample), client.ID{1}); !errors.Is(err, client.ErrUnknownID) {
			return client.ID{}, err
		}
		if _, err := m.RosterFor(within(t, limit), &client.Trade{Roster: g.inForce.Ref()}); err != nil {
			return client.ID{}, err
		}
		to, err := m.Resolve(within(t, ample), "bob")
		if err != nil {
			return client.ID{}, err
		}
		receipt, err := m.Submit(within(t, ample), to, body)
		if err != nil {
			return client.ID{}, err
		}
		return receipt.ID, nil
	}
}

// Retired keys can sign any cards under an old number, so only a block or the transfer vouches for a roster of theirs.
func TestOldRostersStayValidButNoneCanBeRewritten(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	rewritten := g.withNewKeys("ann", newAnn)
	rewritten.Cards[1].Address = addressOf(thiefSeed)
	g.signedBy(nil, readtest.Authority, rewritten)
	g.replaceKeys("ann", newAnn)
	g.replaceKeys("ann", newAnn+10)
	last := g.inForce
	g.retireAuthority()

	oldTrade := &client.Trade{Roster: g.first.Ref()}
	for _, held := range []*client.Roster{g.first, last, rewritten} {
		g.bad.roster.Store(rewritten)
		m := g.connect(t, client.Options{Roster: held}).Member(readtest.Author).Via("bad")
		if _, err := m.Lookup(within(t, ample), client.ID{1}); !errors.Is(err, client.ErrUnknownID) {
			t.Fatal(err)
		}
		r, err := m.RosterFor(within(t, ample), oldTrade)
		g.must(err)
		if card, _ := r.Holder("bob", 1); card.Address != counterparty || (r == held) != (held != rewritten) {
			t.Errorf("a member with roster %d judges by roster %d, in which bob is %v", held.Number, r.Number, card.Address)
		}
	}

	path := filepath.Join(t.TempDir(), "anchor")
	g.must(os.WriteFile(path, (&ledger.AnchorFile{Ledger: g.Genesis.ID(), Succession: g.Succession}).Encode(), 0o600))
	anchor, err := client.LoadAnchor(path, g.Genesis)
	g.must(err, anchor.CheckRoster(g.first, oldTrade), anchor.CheckRoster(last, oldTrade), anchor.CheckRoster(g.inForce, oldTrade))
	if anchor.CheckRoster(rewritten, oldTrade) == nil || anchor.CheckRoster(g.signedBy(nil, readtest.Authority, g.withNewKeys("bob", thiefSeed)), oldTrade) == nil {
		t.Error("with no network, retired keys pass off a roster")
	}
}
