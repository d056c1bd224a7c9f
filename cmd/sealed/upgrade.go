package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

type memberUpgrade struct {
	profileFlag
	Outbox  []string      `sep:"none" placeholder:"DIR" help:"Another outbox of this member, besides those that the profile knows. Repeat the flag for each."`
	Timeout time.Duration `default:"1m" help:"How long to keep trying while the ledger does not answer. Running the command again goes on where it stopped."`

	// From spares the search of a long ledger. See client.UpgradeOptions for what it gains, and why it is off.
	From uint64 `placeholder:"POSITION" help:"Search only from here. Earlier trades are then known only by their slips, so new orders need dated keys."`

	// See client.UpgradeOptions for what these gain, why they are off, and when to turn them on.
	AcceptReused     bool `help:"Go on though references were used for several orders. Each then names its latest trade for ever."`
	AcceptWrittenOff bool `help:"Go on though trades of the member are written off. Unless slips name them all, new orders need dated keys."`
	AcceptDamaged    bool `help:"Go on though slips are damaged. Their references count as new."`
}

func (c *memberUpgrade) Run(ctx context.Context) error {
	options := client.UpgradeOptions{
		Outboxes: c.Outbox, From: c.From,
		AcceptReused: c.AcceptReused, AcceptWrittenOff: c.AcceptWrittenOff, AcceptDamaged: c.AcceptDamaged,
		Progress: sayProgress,
	}
	return c.with(func(member *client.Member) error {
		report, err := member.WithTimeout(c.Timeout).Upgrade(ctx, options)
		if err != nil {
			return err
		}
		if report.Searched {
			fmt.Fprintf(os.Stderr, "Wrote %s, which lists %d references. Back it up with the member's key.\n", filepath.Join(c.Profile, oldrefs.File), report.References)
		} else {
			fmt.Fprintln(os.Stderr, "The member needs no upgrade, or has had it.")
		}
		explainUpgrade(os.Stderr, report)
		for _, order := range report.Unsent {
			if err := json.NewEncoder(os.Stdout).Encode(order); err != nil {
				return err
			}
		}
		return nil
	})
}

func sayProgress(position, end uint64) {
	fmt.Fprintf(os.Stderr, "The search is at position %d of at most %d.\n", position, end)
}

// explainUpgrade says what a member's owner should know or do after its upgrade.
func explainUpgrade(w io.Writer, report *client.UpgradeReport) {
	for _, order := range report.Unsent {
		advice := "Submit it again under its reference, unless you have, and then delete that file."
		if order.Taken {
			advice = "Its reference belongs to another trade, so submit it under a new key if it is still wanted, and then delete that file."
		}
		fmt.Fprintf(w, "An earlier build never saved the order to %q in %s. %s\n", order.To, order.Slip, advice)
	}
	if report.Unnamed > 0 {
		fmt.Fprintf(w, "%d of the member's trades have no reference that is known, as is right for any that was saved without one. "+
			"An equal order under a key with no time is refused. If release 0.1.0 saved some through another outbox, run this again with --outbox.\n", report.Unnamed)
	}
	if report.ForeignSlips > 0 {
		fmt.Fprintf(w, "%d slips are of another member or ledger, and were left out.\n", report.ForeignSlips)
	}
	for _, key := range report.LostKeys {
		fmt.Fprintf(w, "The profile lacks the member's former key %v, so that key's trades are known only by their slips. "+
			"If you find it, put it into the folder former, and run this again.\n", key)
	}
}

// memberRecover stays so that a script which runs it learns what to do.
type memberRecover struct {
	Rest []string `arg:"" optional:""`
}

func (*memberRecover) Run() error {
	return code.BadConfig.Errorf("`sealed member recover` is gone, because the ledger now answers every repeat of a key, whatever was restored or lost. " +
		"Remove the call. A member from before version 4 of the protocol runs `sealed member upgrade` once instead")
}

type memberFirstCard struct{ outboxFlags }

func (c *memberFirstCard) Run(ctx context.Context) error {
	return c.withOutbox(ctx, func(ctx context.Context, outbox *client.Outbox) error {
		queued, err := outbox.List(ctx)
		if err != nil {
			return err
		}
		for _, q := range queued {
			if q.Failure == nil {
				return code.BadConfig.Errorf("the order with the key %q waits in the outbox, and an earlier card may have saved it. "+
					"Finish it first, with `sealed outbox flush`", q.Key)
			}
		}
		key, err := outbox.Member().SetFirstCard(ctx)
		if err == nil {
			fmt.Fprintf(os.Stderr, "Wrote first_card = '%v' into %s. Put it into every copy of the profile, and back it up. "+
				"A key with no time that an earlier card has used now counts as new.\n", key, filepath.Join(c.Profile, "profile.toml"))
		}
		return err
	})
}

// upgrade brings a cluster that an earlier release founded to the present version of the protocol. That
// takes every node, so if only some processes were named it goes no further than version 2, which takes a quorum.
func (c *devStart) upgrade(ctx context.Context, cluster *devnet.Cluster) error {
	raising, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	wanted := uint32(committee.KeyedVersion)
	if len(c.Names) > 0 {
		wanted = devnet.EscrowVersion
	}
	version, err := cluster.Raise(raising, wanted, func(from, to uint32) {
		fmt.Fprintf(os.Stderr, "This ledger is of version %d. The authority now allows version %d, and calls handovers.\n", from, to)
	})
	switch {
	case err != nil:
		return fmt.Errorf("upgrading: %w; run this command again to go on", err)
	case len(c.Names) > 0 || cluster.Genesis.Founders().Version >= committee.KeyedVersion:
		return nil
	case version < committee.KeyedVersion:
		fmt.Fprintf(os.Stderr, "This build saves trades only in version %d, which takes every node on this build. "+
			"Run `sealed dev down`, and then this command again.\n", committee.KeyedVersion)
		return nil
	}
	profiles, err := cluster.Profiles()
	for i := 0; err == nil && i < len(profiles); i++ {
		err = c.upgradeProfile(ctx, profiles[i])
	}
	return err
}

// upgradeProfile takes a member's step for it. A member that cannot take it, or needs its owner's word, holds up no other.
func (c *devStart) upgradeProfile(ctx context.Context, profile string) error {
	var report *client.UpgradeReport
	err := profileFlag{profile}.with(func(member *client.Member) (err error) {
		report, err = member.WithTimeout(c.Timeout).Upgrade(ctx, client.UpgradeOptions{Progress: sayProgress})
		return err
	})
	switch {
	case err == nil && report.Searched:
		fmt.Fprintf(os.Stderr, "Upgraded %s, which has %d old references.\n", profile, report.References)
		explainUpgrade(os.Stderr, &client.UpgradeReport{Unsent: report.Unsent, LostKeys: report.LostKeys})
	case err == nil:
	case ctx.Err() != nil || errors.Is(err, code.Unavailable) || errors.Is(err, code.Unconfirmed):
		return fmt.Errorf("upgrading %s: %w; run this command again to go on", profile, err)
	default:
		fmt.Fprintf(os.Stderr, "%s is not upgraded: %v\n", profile, err)
	}
	return nil
}
