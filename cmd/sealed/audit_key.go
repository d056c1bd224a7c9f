package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/profiles"
)

// An auditKey is the public half of an audit key, as an argument.
type auditKey [32]byte

func (k *auditKey) UnmarshalText(typed []byte) (err error) {
	*k, err = genesis.AuditKey.Parse(typed)
	return err
}

type auditKeyCommands struct {
	New    auditKeyNew    `cmd:"" help:"Make an audit key, and print its public half."`
	Public auditKeyPublic `cmd:"" help:"Print the public half of an audit key again."`
	Boxes  auditKeyBoxes  `cmd:"" help:"Seal an audit key to the grants of a new ledger, and print the public file that genesis assemble takes."`
}

type auditKeyNew struct {
	Out string `required:"" placeholder:"FILE" help:"The key file to make. Call it audit.key, or audit-2.key and so on, and put a copy beside each holder's key."`
}

func (c *auditKeyNew) Run() error {
	secret := share.NewAuditSecret()
	if err := config.SaveAuditKey(c.Out, secret); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s. Give each holder of the authority a copy, and none to whoever runs a node. Keep it for as long as the ledger.\n", c.Out)
	_, err := fmt.Println(genesis.AuditKey.Format(secret.Public()))
	return err
}

type auditKeyFileFlag struct {
	Key string `required:"" placeholder:"FILE" help:"The file of the audit key."`
}

type auditKeyPublic struct{ auditKeyFileFlag }

func (c *auditKeyPublic) Run() error {
	secret, err := config.LoadAuditKey(c.Key)
	if err == nil {
		_, err = fmt.Println(genesis.AuditKey.Format(secret.Public()))
	}
	return err
}

type auditKeyBoxes struct {
	auditKeyFileFlag
	Grant []grantKey `placeholder:"KEY" help:"A grant key that genesis will list. Its holder gets the audit key. Repeat it for each."`
}

func (c *auditKeyBoxes) Run() error {
	secret, err := config.LoadAuditKey(c.Key)
	if err != nil {
		return err
	}
	audit, err := setup.NewFoundingAudit(secret, keysAs[group.Encoded](c.Grant))
	if err == nil {
		_, err = os.Stdout.Write(config.JSON(audit))
	}
	return err
}

// foundingAuditFlags give a new ledger its audit key.
type foundingAuditFlags struct {
	AuditBoxes string `xor:"audit" placeholder:"FILE" help:"The ledger's audit key, from sealed authority audit-key boxes."`
	// NoAuditKey spares the authority one secret. It is off because a third of any one committee could then open
	// every trade. Turn it on only for a ledger whose trades are not secret. See journal/audit-key.md.
	NoAuditKey bool `xor:"audit" help:"Found the ledger with no audit key, so that a third of any one committee can open every trade."`
}

func (f foundingAuditFlags) addAuditKey(terms *genesis.Genesis) error {
	switch {
	case f.NoAuditKey:
		return nil
	case f.AuditBoxes == "":
		return code.BadConfig.Errorf("--audit-boxes: is missing, and without an audit key a third of any one committee can open every trade; " +
			"have a holder of the authority run `sealed authority audit-key new` and `sealed authority audit-key boxes`, or give --no-audit-key")
	}
	audit, err := setup.LoadFoundingAudit(f.AuditBoxes)
	if err != nil {
		return err
	}
	return audit.AddTo(terms)
}

// signingAuditFlags give a holder the audit keys that a proposal needs.
type signingAuditFlags struct {
	AuditKey     []string   `sep:"none" placeholder:"FILE" help:"The file of an audit key. Repeat it for each. For a grant the default is every audit*.key beside the holder's key. For set-audit-key, name the new key's file."`
	Grant        []grantKey `placeholder:"KEY" help:"For set-audit-key: the key of a grant in force, as your own sealed status lists it. Repeat it for each. The new key goes to no other."`
	LostAuditKey []auditKey `placeholder:"KEY" help:"An audit key that no holder and no grant has any more. The new grant then opens no trade that was saved under it."`
}

// keyring reads audit keys only if the plan needs them, so that a damaged file holds up no other decree.
func (f signingAuditFlags) keyring(plan *authority.Plan, act authority.Act, holderKey string) (ring authority.AuditKeyring, err error) {
	if len(plan.AuditKeys()) == 0 {
		return ring, nil
	}
	ring.Lost, ring.Grantees = keysAs[group.Encoded](f.LostAuditKey), keysAs[group.Encoded](f.Grant)
	// The holder's folder has every earlier key too, so a proposal could bring back one that was stolen.
	if len(f.AuditKey) == 0 && act != authority.SetAuditKey {
		ring.Secrets, err = config.LoadAuditKeysIn(filepath.Dir(holderKey))
		return ring, err
	}
	for _, path := range f.AuditKey {
		secret, err := config.LoadAuditKey(path)
		if err != nil {
			return ring, err
		}
		ring.Secrets = append(ring.Secrets, secret)
	}
	return ring, nil
}

type proposeSetAuditKey struct {
	proposeFlags
	Key auditKey `arg:"" help:"From sealed authority audit-key new. Each holder needs a copy of its file in order to sign."`
}

func (c *proposeSetAuditKey) Run(ctx context.Context) error {
	return c.propose(ctx, authority.SetAuditKey, func(p *authority.Proposal, r *genesis.Registry) error {
		p.AuditKey = group.Encoded(c.Key)
		p.ListBoxes(r)
		return nil
	})
}

type memberExportAuditKeys struct {
	profileFlag
	Timeout time.Duration `default:"1m" help:"How long to keep trying while the ledger does not answer."`
	Out     string        `required:"" placeholder:"DIR" help:"The folder to write a key file into for each."`
}

// granteesOf returns a profile's keys and those that it has replaced, any of which may have held a grant.
func granteesOf(profile string) ([]*share.Keys, error) {
	p, err := profiles.Load(profile)
	if err != nil {
		return nil, err
	}
	return append([]*share.Keys{p.Keys}, p.Former...), nil
}

func (c *memberExportAuditKeys) Run(ctx context.Context) error {
	return c.with(func(m *client.Member) error {
		held, lacking, failure := m.WithTimeout(c.Timeout).AuditSecrets(ctx)
		if failure != nil || len(lacking) > 0 {
			// The registry forgets the boxes of a revoked grant, and a ledger that is lost may have no gateway.
			found, all, err := c.searchDecrees(ctx)
			held = append(held, found...)
			if err == nil && len(held) > 0 {
				lacking, failure = keysAs[[32]byte](all), nil
			}
		}
		if failure == nil && len(held)+len(lacking) == 0 {
			return code.NoAuditKey.Errorf("the ledger has no audit key; see `sealed authority propose set-audit-key --help`")
		}
		if failure != nil && (len(held) > 0 || !errors.Is(failure, code.NotAuthorized)) {
			failure = fmt.Errorf("%w; so there may be other audit keys. If the ledger is lost, give this profile to `sealed salvage --profile`", failure)
		}
		return errors.Join(failure, c.exportAll(held, lacking))
	})
}

// searchDecrees asks the nodes for every box that was ever sealed to the profile. It also returns all of the ledger's audit keys.
func (c *memberExportAuditKeys) searchDecrees(ctx context.Context) (found []*share.AuditSecret, all []group.Encoded, _ error) {
	p, err := profiles.Load(c.Profile)
	if err != nil {
		return nil, nil, err
	}
	grantees, err := granteesOf(c.Profile)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	err = genesisFlag{Genesis: p.Genesis}.observe(func(o *status.Observer) error {
		found = salvage.OpenBoxes(grantees, o.Genesis.Boxes)
		s, err := o.SettledSurvey(ctx)
		if err != nil {
			return err
		}
		all = s.Registry.AuditKeys
		return o.Decrees(ctx, s.Registry.Link, func(d status.Ordered) bool {
			found = append(found, salvage.OpenBoxes(grantees, d.Boxes)...)
			return true
		})
	})
	return found, all, err
}

// exportAll writes each key once, and fails for each wanted key that is not among them.
func (c *memberExportAuditKeys) exportAll(held []*share.AuditSecret, wanted [][32]byte) error {
	if len(held) > 0 {
		if err := os.MkdirAll(c.Out, 0o700); err != nil {
			return code.BadConfig.Errorf("--out: %v; name a folder that you may write to", err)
		}
	}
	var failures []error
	done := make(map[group.Encoded]bool)
	for _, secret := range held {
		if !done[secret.Public()] {
			done[secret.Public()] = true
			failures = append(failures, c.export(secret))
		}
	}
	for _, key := range wanted {
		if !done[key] {
			done[key] = true
			failures = append(failures, code.NoAuditKey.Errorf("this member's grant carries no good copy of audit key %s; try another grant's holder", genesis.AuditKey.Format(key)))
		}
	}
	return errors.Join(failures...)
}

// export writes one key's file, unless an earlier run has.
func (c *memberExportAuditKeys) export(secret *client.AuditSecret) error {
	public, path := secret.Public(), config.AuditKeyPath(c.Out, secret)
	if kept, err := config.LoadAuditKey(path); err != nil || kept.Public() != public {
		if err := config.SaveAuditKey(path, secret); err != nil {
			return err
		}
	}
	_, err := fmt.Println(genesis.AuditKey.Format(public), path)
	return err
}
