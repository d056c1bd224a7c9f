package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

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
	Upgrade    memberUpgrade    `cmd:"" help:"Find the references that the member used before version 4 of the protocol. Run it once, when the ledger has that version."`
	FirstCard  memberFirstCard  `cmd:"" help:"Declare that no key with no time will be repeated from before the member's present card."`
	Recover    memberRecover    `cmd:"" hidden:"" passthrough:""`
	GrantKey   memberGrantKey   `cmd:"" help:"Print the public key that a grant to the member names."`

	ExportAuditKeys memberExportAuditKeys `cmd:"" help:"Write out the audit keys that the member's grant carries, for an authority that has lost them."`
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
