package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

type operatorCommands struct {
	Init        operatorInit        `cmd:"" help:"Make an operator's key and descriptor."`
	AddNode     addNode             `cmd:"" help:"Make a node's key and config file, and list it in the descriptor."`
	AddGateway  addGateway          `cmd:"" help:"Make a gateway's key and config file, and list it in the descriptor."`
	SetSite     operatorSetSite     `cmd:"" help:"Say in the descriptor at which site nodes and gateways run."`
	Reset       operatorReset       `cmd:"" help:"Give a node that is locked out a new key. It needs no network."`
	OpenDeposit operatorOpenDeposit `cmd:"" help:"Open this operator's part of the deposit, for salvage. It needs no network."`
	Reveal      operatorReveal      `cmd:"" help:"Agree to the terms, and print this operator's random value for the draw of the founders."`
	Recommit    operatorRecommit    `cmd:"" help:"Commit to a new random value, for a ceremony that starts again."`
}

type folderFlag struct {
	Dir setup.Folder `required:"" placeholder:"DIR" help:"The operator's own folder."`
}

type operatorInit struct {
	folderFlag
	Name string `required:"" placeholder:"NAME" help:"The operator's name. One utility has one, however many sites it runs."`
}

func (c *operatorInit) Run() error {
	d, err := c.Dir.Init(c.Name)
	if err == nil {
		fmt.Printf("Operator %s has key %v.\n", d.Operator, d.Key)
	}
	return err
}

type processFlags struct {
	folderFlag
	Name    string   `required:"" placeholder:"NAME" help:"A name that nothing else on the ledger has."`
	Address string   `required:"" placeholder:"HOST:PORT" help:"Where others reach it."`
	Site    siteName `placeholder:"SITE" help:"The place where it runs. Every operator there must use the same name."`
	Listen  string   `placeholder:"HOST:PORT" help:"Where it listens. The default is the port of its address."`

	// Monitor turns on metrics and health checks. [config.Process] says when to set it.
	Monitor string `placeholder:"HOST:PORT" help:"Where it serves metrics and health checks."`
}

func (f *processFlags) add(role setup.Role) error {
	_, err := f.Dir.Add(role, setup.Settings{Name: f.Name, Address: f.Address, Listen: f.Listen, Monitor: f.Monitor, Site: string(f.Site)})
	if err == nil {
		fmt.Fprintf(os.Stderr, "Wrote %s and its key. Publish %s, and nothing else.\n", f.Dir.ConfigPath(f.Name), f.Dir.DescriptorPath())
	}
	return err
}

type (
	addNode    struct{ processFlags }
	addGateway struct{ processFlags }
)

func (c *addNode) Run() error    { return c.add(setup.Node) }
func (c *addGateway) Run() error { return c.add(setup.Gateway) }

type operatorReset struct {
	folderFlag
	Config string `required:"" placeholder:"FILE" help:"The node's config file, or a copy of it."`

	// Spare gives a node that lost its key file its vote back, even if the ledger has stopped. A reset on the node's
	// own machine finds that file by itself, so give the flag only on another machine. See
	// journal/bugs/42-a-lost-key-file-halts-the-ledger.md.
	Spare string `placeholder:"FILE" help:"A copy of the file spare in the node's data folder, if that folder is on another machine."`
	Out   string `placeholder:"FILE" help:"The file to make. The default is where the node looks: the name of its key file, and .reset."`

	// LedgerTime lets a node be reset while the ledger is dated far ahead. Give it only when the node's log names a
	// time and sealed status agrees, because too late a time keeps a stolen copy of the reset useful for longer. See
	// journal/bugs/121-no-reset-on-a-ledger-dated-ahead.md.
	LedgerTime time.Time `placeholder:"TIME" help:"Count the expiry from this time, if sealed status shows that the ledger is dated far ahead."`
	After      uint64    `placeholder:"N" help:"The node's generation on the ledger, if its log names one."`
}

func (c *operatorReset) Run() error {
	node, err := config.LoadNode(c.Config)
	if err != nil {
		return err
	}
	wanted := node.Key + keyring.ResetSuffix
	out := cmp.Or(c.Out, wanted)
	spare := setup.Spare(node)
	if c.Spare != "" {
		spare, err = disk.Read(disk.OS, c.Spare)
		if err != nil {
			return code.BadConfig.Errorf("--spare: %v; copy the file again", err)
		}
	}
	if err := c.Dir.ResetAfter(c.After, node, spare, out, time.Now(), c.LedgerTime); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s. It holds the node's new key, so keep no copy. The node takes it up while it is locked out, "+
		"from %s on its own machine, and needs no restart. It expires in a day.\n", out, filepath.Base(wanted))
	if c.LedgerTime.After(time.Now()) {
		fmt.Fprintf(os.Stderr, "That holds only if the ledger's time is %s. If sealed status shows an earlier one, "+
			"a copy stays good for longer, so shred this reset and make another.\n", c.LedgerTime.UTC().Format(time.RFC3339))
	}
	if spare == nil {
		fmt.Fprintf(os.Stderr, "No %s could be read in %s, so this reset brings back no vote that the node has lost. "+
			"If the node has that file, shred this reset and make another with --spare.\n", keyring.SpareName, node.Dir)
	}
	return nil
}

type termsFlag struct {
	Terms string `required:"" placeholder:"FILE" help:"From sealed genesis assemble."`
}

type operatorReveal struct {
	folderFlag
	termsFlag
}

func (c *operatorReveal) Run() error {
	terms, err := setup.LoadTerms(c.Terms)
	if err != nil {
		return err
	}
	reveal, err := c.Dir.Reveal(terms)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(config.JSON(reveal))
	return err
}

type operatorRecommit struct{ folderFlag }

func (c *operatorRecommit) Run() error {
	err := c.Dir.Recommit()
	if err == nil {
		fmt.Fprintf(os.Stderr, "Publish %s again.\n", c.Dir.DescriptorPath())
	}
	return err
}

type genesisCommands struct {
	Assemble genesisAssemble `cmd:"" help:"Make the terms of genesis from the operators' descriptors, and print their ID."`
	Draw     genesisDraw     `cmd:"" help:"Make genesis from the terms and every operator's reveal, and print its ID."`
	Check    genesisCheck    `cmd:"" help:"Check the terms or genesis against descriptors, and show what it says."`
}

type genesisAssemble struct {
	crowdingFlag
	foundingAuditFlags
	predecessorFlags
	Name        string        `required:"" placeholder:"NAME" help:"The ledger's name."`
	Dealers     int           `default:"64" help:"Seats on the committee."`
	Round       time.Duration `default:"15m" help:"How long a committee sits."`
	Authority   []holderKey   `required:"" placeholder:"KEY" help:"The public key of a holder of the authority. Repeat it for each."`
	Threshold   int           `required:"" placeholder:"K" help:"How many holders must sign."`
	Grant       []grantKey    `placeholder:"KEY" help:"A grant key that may read every trade, such as the settlement office's."`
	Out         string        `required:"" placeholder:"FILE" help:"The file of terms to make."`
	Descriptors []string      `arg:"" name:"descriptor" help:"One for each operator, in any order."`
}

func (c *genesisAssemble) Run() error {
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
	}
	for _, d := range descriptors {
		if err := d.CheckRoles(nil); err != nil {
			return err
		}
	}
	terms, err := setup.Assemble(setup.Terms{
		Name: c.Name, Seats: quorum.Size(c.Dealers), Round: c.Round, Grants: keysAs[group.Encoded](c.Grant),
		Authority: genesis.Authority{Threshold: c.Threshold, Keys: keysAs[sign.PublicKey](c.Authority)},
	}, descriptors)
	if err != nil {
		return err
	}
	if err := c.checkSites(new(genesis.Registry), &terms.Registry); err != nil {
		return err
	}
	if err := c.addPredecessor(terms); err != nil {
		return err
	}
	if err := c.addAuditKey(terms); err != nil {
		return err
	}
	if err := config.Create(c.Out, config.JSON(terms), 0o644); err != nil {
		return err
	}
	_, err = fmt.Println(terms.TermsID())
	return err
}

type genesisDraw struct {
	termsFlag
	Out     string   `required:"" placeholder:"FILE" help:"The genesis file to make."`
	Reveals []string `arg:"" name:"reveal" help:"From sealed operator reveal: one for each operator, in any order."`
}

func (c *genesisDraw) Run() error {
	terms, err := setup.LoadTerms(c.Terms)
	if err != nil {
		return err
	}
	reveals := make([]setup.Reveal, len(c.Reveals))
	for i, path := range c.Reveals {
		if err := config.LoadJSON(path, "an operator's reveal", text.MaxDocument, &reveals[i]); err != nil {
			return err
		}
	}
	g, err := setup.Draw(terms, reveals)
	if err != nil {
		return err
	}
	if err := config.Create(c.Out, g.JSON(), 0o644); err != nil {
		return err
	}
	_, err = fmt.Println(g.ID())
	return err
}

type genesisCheck struct {
	ownPredecessorFlags
	Genesis     string   `required:"" xor:"file" placeholder:"FILE" help:"The ledger's genesis file."`
	Terms       string   `required:"" xor:"file" placeholder:"FILE" help:"The terms, before the founders are drawn."`
	AuditKey    string   `placeholder:"FILE" help:"For a holder of the authority: the file of the audit key, which the ledger must name and give to each grant."`
	Descriptors []string `arg:"" optional:"" name:"descriptor" help:"Your own, and any others that you have."`
}

func (c *genesisCheck) Run() error {
	load, path, checkPredecessor := genesis.Load, c.Genesis, c.checkPredecessor
	if c.Terms != "" {
		load, path, checkPredecessor = setup.LoadTerms, c.Terms, c.checkTerms
	}
	g, err := load(path)
	if err != nil {
		return err
	}
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
	}
	if err := checkPredecessor(g); err != nil {
		return err
	}
	if c.Terms != "" && len(g.AuditKeys) > 0 && c.AuditKey == "" && len(descriptors) == 0 {
		return code.BadConfig.Errorf("nothing of yours is given to check the terms against; an operator names its descriptor, and a holder of the authority gives --audit-key")
	}
	if c.AuditKey != "" {
		secret, err := config.LoadAuditKey(c.AuditKey)
		if err != nil {
			return err
		}
		if err := setup.CheckAuditKey(g, secret); err != nil {
			return err
		}
		if c.OldGenesis != "" {
			recordChecked(g, c.AuditKey)
		}
	}
	return setup.Review(os.Stdout, g, descriptors)
}

func loadDescriptors(paths []string) (descriptors []*setup.Descriptor, err error) {
	for _, path := range paths {
		d, err := setup.LoadDescriptor(path)
		if err != nil {
			return nil, err
		}
		descriptors = append(descriptors, d)
	}
	return descriptors, nil
}
