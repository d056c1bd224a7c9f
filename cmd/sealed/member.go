package main

import (
	"fmt"
	"os"

	"tidewater.example/sealed/internal/ops/enroll"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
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

func (c *memberInit) Run() error { return enroll.Init(c.Profile, c.Genesis, c.Roster, os.Stderr) }

type memberReplaceKey struct{ profileFlag }

func (c *memberReplaceKey) Run() error { return enroll.ReplaceKey(c.Profile, os.Stderr) }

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

func (c *memberCard) Run() error { return enroll.Card(c.Profile, c.Name, os.Stdout) }

type memberGrantKey struct{ profileFlag }

func (c *memberGrantKey) Run() error {
	p, err := profiles.Load(c.Profile)
	if err == nil {
		_, key := p.Keys.GrantKey()
		_, err = fmt.Println(genesis.GrantKey.Format(key))
	}
	return err
}
