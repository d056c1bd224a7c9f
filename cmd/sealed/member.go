package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/profiles"
)

type memberCommands struct {
	Init       memberInit       `cmd:"" help:"Make a member's key and profile."`
	Card       memberCard       `cmd:"" help:"Print the card with which the authority admits the member."`
	ReplaceKey memberReplaceKey `cmd:"" help:"Give a profile a new key. It keeps its outbox, and the old key for reading."`
	Recover    memberRecover    `cmd:"" help:"Read the references that a restored or lost outbox lacks back from the ledger, so that no retry makes a second trade."`
	GrantKey   memberGrantKey   `cmd:"" help:"Print the public key that a grant to the member names."`
}

type memberInit struct {
	profileFlag
	Genesis string `type:"path" placeholder:"FILE" help:"Where genesis is, or will be. The default is genesis.json in the profile."`
	Roster  string `type:"path" placeholder:"FILE" help:"Where the roster is, or will be. The default is roster.json in the profile."`
}

func (c *memberInit) Run() error {
	var seed [32]byte
	rand.Read(seed[:])
	_, err := profiles.Create(c.Profile, seed, cmp.Or(c.Genesis, "genesis.json"), cmp.Or(c.Roster, "roster.json"))
	if err == nil {
		fmt.Fprintf(os.Stderr, "Wrote %s. Back it up: without it the member cannot read its trades.\n", filepath.Join(c.Profile, "key"))
	}
	return err
}

type memberReplaceKey struct{ profileFlag }

func (c *memberReplaceKey) Run() error {
	p, err := profiles.Load(c.Profile)
	if err != nil {
		return err
	}
	var seed [32]byte
	rand.Read(seed[:])
	if err := p.ReplaceKey(seed); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote a new %s, and kept the old one in %s. Back up both, and have the new card admitted.\n",
		filepath.Join(c.Profile, "key"), filepath.Join(c.Profile, "former"))
	return nil
}

type memberRecover struct {
	profileFlag
	Outbox  string        `placeholder:"DIR" help:"The outbox. The default is the profile's own."`
	From    uint64        `xor:"start" placeholder:"POSITION" help:"Where to start looking. The outbox must lack no earlier trade. The default is after the latest receipt that the outbox has."`
	Timeout time.Duration `default:"1m" help:"How long to keep trying while the ledger does not answer."`

	// Complete spares the search, which fetches 140 bytes for each trade on the ledger. It is off because only the
	// user can know that the outbox has missed nothing. Turn it on for a profile that was moved, or copied before its
	// first trade. See journal/restored-outboxes.md.
	Complete bool `xor:"start" help:"Look for nothing: the member has made no trade under a reference that the outbox lacks."`
}

func (c *memberRecover) Run(ctx context.Context) error {
	return c.with(func(m *client.Member) error {
		m = m.WithTimeout(c.Timeout)
		outbox, err := m.Outbox(cmp.Or(c.Outbox, filepath.Join(c.Profile, member.OutboxFolder)))
		if err == nil && c.Complete {
			c.From, err = m.End(ctx)
		}
		if err != nil {
			return err
		}
		found, err := outbox.Recover(ctx, c.From)
		if err == nil {
			_, _, err = m.RosterInForce(ctx)
		}
		if err != nil {
			return err
		}
		state := "The outbox is up to date."
		card, _ := m.Ledger().Roster().ByKey(m.Address().Sign)
		if len(m.Ledger().Roster().AddressesOf(card.Name)) > len(m.Addresses()) {
			state = "The profile lacks a former key of this member, so a retry of that key's trades would make them again. " +
				"If you have that key, put it into the folder former, and run this again with --from 1."
		}
		unread, err := outbox.Unread()
		if err != nil {
			return err
		} else if len(unread) > 0 {
			state = "These are written off, so their references are unknown. The outbox takes no new reference until each has returned, " +
				"or you remove its file, knowing that you will not retry it:\n" + strings.Join(unread, "\n")
		}
		fmt.Fprintf(os.Stderr, "Found %d of the member's trades. %s\n", found, state)
		return nil
	})
}

type memberCard struct {
	profileFlag
	Name string `required:"" placeholder:"NAME" help:"The name by which other members will know this one."`
}

func (c *memberCard) Validate() error {
	if err := committee.CheckName(c.Name); err != nil && c.Name != "" {
		return fmt.Errorf("--name: %w", err)
	}
	return nil
}

func (c *memberCard) Run() error {
	p, err := profiles.Load(c.Profile)
	if err != nil {
		return err
	}
	g, err := genesis.Load(p.Genesis) // the card's proof holds for this ledger alone
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(config.JSON(member.SignCard(g.ID(), c.Name, p.Keys)))
	return err
}

type memberGrantKey struct{ profileFlag }

func (c *memberGrantKey) Run() error {
	p, err := profiles.Load(c.Profile)
	if err == nil {
		_, key := p.Keys.GrantKey()
		_, err = fmt.Println(genesis.GrantKey.Format(key))
	}
	return err
}
