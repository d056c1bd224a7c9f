package client_test

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// image returns the way to take a profile back to its present state, with the very same stamp.
func (g *grid) image(profile string) (restore func()) {
	image := g.backUp(profile)
	return func() {
		g.must(exec.Command("find", profile, "-type", "f", "!", "-name", "stamp", "-delete").Run())
		g.must(exec.Command("cp", "-a", image+"/.", profile).Run())
	}
}

// replayByAddress saves an order for bob's new address with the new roster at hand, and repeats it from a disk image that lacks that roster.
func replayByAddress(t *testing.T, inOutage bool) {
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.order(profile, "earlier", body)
	restore := g.image(profile)
	g.replaceKeys("bob", newBob)
	o := g.startOnLongLedger(profile)
	to, err := o.Member().Resolve(ctx, "bob")
	g.must(err)
	first, err := o.Submit(ctx, "order", to, body)
	g.must(err)
	o.Member().Close()
	restore()
	o = g.startOnLongLedger(profile)
	if inOutage {
		g.setBoth(refusing(client.ErrUnavailable))
		_, err := o.Submit(within(t, 2*time.Second), "order", to, body)
		if _, kept := errors.AsType[*client.PendingError](err); !kept {
			t.Fatalf("no draft is kept: %v", err)
		}
		g.setBoth(vice{})
	}
	again, err := o.Submit(ctx, "order", to, body)
	g.must(err)
	if again.ID != first.ID {
		t.Error("the retry made a second trade")
	}
}

func TestAnOrderByAddressHasTheSameIDInAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 661, `made a second trade`, func(t *testing.T) { replayByAddress(t, true) })
}

func TestADiskImageKnowsAnotherSpellingOnALongLedger(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 665, `made a second trade`, func(t *testing.T) {
		g := newGrid(t)
		profile, first := g.rolledBack()
		retry := client.Order{Reference: "order\r", Typed: true, To: "bob", Body: always(body)}
		again, _, err := g.startOnLongLedger(profile).SubmitOrRepeat(within(t, ample), retry)
		g.must(err)
		if again.ID != first.ID {
			t.Error("the retry made a second trade")
		}
	})
}
