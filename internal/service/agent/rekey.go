package agent

// A member's keys never change, so the agent is opened again when its profile has others. This file decides when, and keeps
// callers from getting, until then, a final error or a signature that is due only to the old profile.

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/profiles"
)

// ErrProfileChanged ends Serve once the profile has a new key that is in force, another first_card, or other former keys. Open it again.
var ErrProfileChanged = errors.New("the profile has changed")

var errChangingProfile = client.ErrUnavailable.Errorf("the agent is taking up the change to its profile; repeat the request")

// leastProfileGap is the least time between two looks at the profile that refusals have prompted, each of which may ask the ledger.
const leastProfileGap = 500 * time.Millisecond

// credentials are what a member takes from its profile once, when it is opened.
type credentials struct {
	key       client.PublicKey
	firstCard client.PublicKey
	former    []client.PublicKey
}

func credentialsOf(p *profiles.Profile) credentials {
	c := credentials{key: p.Keys.Address().Sign, firstCard: p.FirstCard}
	for _, keys := range p.Former {
		if key := keys.Address().Sign; key != c.key { // replace-key files the old key before it writes the new
			c.former = append(c.former, key)
		}
	}
	return c
}

// A profileChange says how a profile differs from the one that the agent opened.
type profileChange int

const (
	unchanged   profileChange = iota
	newKey                    // it takes effect once the ledger has the decree
	newSettings               // first_card or the former keys, which take effect at once
)

func (opened credentials) changeTo(now credentials) profileChange {
	switch {
	case now.key != opened.key:
		return newKey
	case now.firstCard != opened.firstCard || !slices.Equal(now.former, opened.former):
		return newSettings
	}
	return unchanged
}

// readProfile returns how the profile has changed, and its keys. One that cannot be read, as in the middle of an edit, counts as unchanged.
func (a *Agent) readProfile() (profileChange, *client.Keys) {
	p, err := profiles.Load(a.options.Profile)
	if err != nil {
		return unchanged, nil
	}
	return a.opened.changeTo(credentialsOf(p)), p.Keys
}

// awaitNewProfile returns ErrProfileChanged, or nil when the context ends. The ledger is asked only while the profile has another key.
func (a *Agent) awaitNewProfile(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.profileDue:
		case <-time.After(resumeEvery):
		}
		change, keys := a.readProfile()
		if change == newSettings || change == newKey && a.replacedBy(ctx, keys) {
			return ErrProfileChanged
		}
		retry.Sleep(ctx, leastProfileGap)
	}
}

// hurryNewProfile has awaitNewProfile look now.
func (a *Agent) hurryNewProfile() {
	select {
	case a.profileDue <- struct{}{}:
	default:
	}
}

// replacedBy reports whether the agent's key is out of use, or the next one is in force. A retired key gets no
// verdict while any gateway is down, since that one might still serve it, so then the next key asks.
func (a *Agent) replacedBy(ctx context.Context, next *client.Keys) bool {
	err := proveInForce(ctx, a.member, leastLookup)
	if err == nil || errors.Is(err, client.ErrUnknownMember) {
		return err != nil
	}
	return proveInForce(ctx, a.member.Ledger().Member(next), callTimeout) == nil
}

// proveInForce returns nil if a quorum says that the member's key is in force, and ErrUnknownMember if it is not.
func proveInForce(ctx context.Context, m *client.Member, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	roster, inForce, err := m.RosterInForce(ctx)
	if err != nil || inForce.Number == 0 { // no decree has named a roster, so none has retired a key
		return err
	}
	card, _ := roster.ByKey(m.Address().Sign)
	if holder, ok := roster.Holder(card.Name, inForce.Number); !ok || holder.Address != m.Address() {
		return client.ErrUnknownMember.Errorf("this member's key is not on the roster in force")
	}
	return nil
}

// checkSigningKey keeps an offer from being given out under a retired key, since nobody could accept it.
// It asks the ledger only if something says that the key may be retired.
func (a *Agent) checkSigningKey(ctx context.Context) error {
	change, _ := a.readProfile()
	card, _ := a.Roster().ByKey(a.member.Address().Sign)
	refused := errors.Is(a.censusFault(), client.ErrUnknownMember) || a.queue.blockedBy() != nil
	if change != newKey && !card.Retired() && !refused {
		return nil
	}
	return proveInForce(ctx, a.member, callTimeout)
}

// unlessProfileChanged has a caller repeat a request whose error the new profile may cure, and hurries the change.
func (a *Agent) unlessProfileChanged(ctx context.Context, p *Problem) *Problem {
	curable := []client.Code{client.ErrUnknownMember, client.ErrBadConfig, client.ErrLostKey}
	if p.SavedAs != nil || !slices.Contains(curable, p.Code) {
		return p
	}
	change, _ := a.readProfile()
	if change == unchanged {
		return p
	}
	// A new key may wait for its decree for days, during which a wrong name must still get its refusal.
	if change == newKey && proveInForce(ctx, a.member, leastLookup) == nil {
		return p
	}
	a.hurryNewProfile()
	return problemOf(errChangingProfile)
}

// holdForNewSettings keeps an order with no time in the queue, where the old settings would fail it for good with no caller
// there to repeat it. Orders under dated keys seldom depend on those, and are spared the reading of the profile.
func (a *Agent) holdForNewSettings(entry client.Queued) error {
	if _, dated, _ := client.KeyTime(entry.Key); dated {
		return nil
	}
	if change, _ := a.readProfile(); change != newSettings {
		return nil
	}
	a.hurryNewProfile()
	return errChangingProfile
}
