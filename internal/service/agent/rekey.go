package agent

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/storage/profiles"
)

// ErrKeyReplaced ends Serve once the ledger has admitted a key that was put into the profile while the agent ran. Open the profile again.
var ErrKeyReplaced = errors.New("the profile's new key is in force")

// awaitNewKey returns ErrKeyReplaced, or nil when the context ends. Until then the member goes on trading with the key that
// the agent started with. The ledger is asked only while the profile has another one.
func (a *Agent) awaitNewKey(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(resumeEvery):
		}
		p, err := profiles.Load(a.options.Profile)
		if err == nil && p.Keys.Address() != a.member.Address() && a.outOfUse(ctx, p.Keys.Address().Sign) {
			return ErrKeyReplaced
		}
	}
}

// outOfUse reports whether the roster has the agent's key no longer, or has the next.
func (a *Agent) outOfUse(ctx context.Context, next client.PublicKey) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _, err := a.member.RosterInForce(ctx)
	_, admitted := a.Roster().ByKey(next)
	return admitted || errors.Is(err, client.ErrUnknownMember)
}
