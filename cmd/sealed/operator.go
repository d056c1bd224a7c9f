package main

import (
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/internal/config"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/setup"
	"tidewater.example/sealed/internal/sign"
)

type operatorCommands struct {
	Init       operatorInit `cmd:"" help:"Make an operator's key and descriptor."`
	AddNode    addNode      `cmd:"" help:"Make a node's key and config file, and list it in the descriptor."`
	AddGateway addGateway   `cmd:"" help:"Make a gateway's key and config file, and list it in the descriptor."`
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
	Name    string `required:"" placeholder:"NAME" help:"A name that nothing else on the ledger has."`
	Address string `required:"" placeholder:"HOST:PORT" help:"Where others reach it."`
	Listen  string `placeholder:"HOST:PORT" help:"Where it listens. The default is the port of its address."`
	Monitor string `placeholder:"HOST:PORT" help:"Where it serves metrics and health checks."`
}

func (f *processFlags) add(role setup.Role) error {
	_, err := f.Dir.Add(role, setup.Settings{Name: f.Name, Address: f.Address, Listen: f.Listen, Monitor: f.Monitor})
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

type genesisCommands struct {
	Assemble genesisAssemble `cmd:"" help:"Make genesis from the operators' descriptors, and print its ID."`
	Check    genesisCheck    `cmd:"" help:"Check genesis against descriptors, and show what it says."`
}

type genesisAssemble struct {
	Name        string           `required:"" placeholder:"NAME" help:"The ledger's name."`
	Dealers     int              `default:"64" help:"Seats on the committee."`
	Round       time.Duration    `default:"15m" help:"How long a committee sits."`
	Authority   []sign.PublicKey `required:"" placeholder:"KEY" help:"The public key of a holder of the authority. Repeat it for each."`
	Threshold   int              `required:"" placeholder:"K" help:"How many holders must sign."`
	Grant       []group.Encoded  `placeholder:"KEY" help:"A grant key that may read every trade, such as the settlement office's."`
	Out         string           `required:"" placeholder:"FILE" help:"The genesis file to make."`
	Descriptors []string         `arg:"" name:"descriptor" help:"One for each operator, in any order."`
}

func (c *genesisAssemble) Run() error {
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
	}
	g, err := setup.Assemble(setup.Terms{
		Name: c.Name, Seats: quorum.Size(c.Dealers), Round: c.Round, Grants: c.Grant,
		Authority: genesis.Authority{Threshold: c.Threshold, Keys: c.Authority},
	}, descriptors)
	if err != nil {
		return err
	}
	if err := config.Create(c.Out, g.JSON(), 0o644); err != nil {
		return err
	}
	fmt.Println(g.ID())
	return nil
}

type genesisCheck struct {
	genesisFlag
	Descriptors []string `arg:"" optional:"" name:"descriptor" help:"Your own, and any others that you have."`
}

func (c *genesisCheck) Run() error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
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
