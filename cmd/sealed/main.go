// Sealed runs and uses a ledger whose nodes order and keep trades without
// reading them.
package main

import (
	"context"
	"fmt"
	"os"

	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/ops/cli"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/internal/service/daemon"
)

type commands struct {
	Version cli.VersionFlag `help:"Print the release, its commit, and the versions of the protocol that it supports."`
	cli.DetailedExit

	Submit    submitCommand    `cmd:"" group:"Members" help:"Save a file as a trade, and print its receipt."`
	Key       keyCommand       `cmd:"" group:"Members" help:"Print a new dated key for an order."`
	Withdraw  withdrawCommand  `cmd:"" group:"Members" help:"Give an order up, so that its key can never get a trade that binds."`
	Outbox    outboxCommands   `cmd:"" group:"Members" help:"List or finish the orders that have no answer yet."`
	Read      readCommand      `cmd:"" group:"Members" help:"Rebuild a trade, and print its bytes."`
	Lookup    lookupCommand    `cmd:"" group:"Members" help:"Print the receipt of a saved trade."`
	Find      findCommand      `cmd:"" group:"Members" help:"List the member's own trades: position, ID and time."`
	Settle    settleCommand    `cmd:"" group:"Members" help:"Print every trade that a grant covers, in order."`
	Merge     mergeCommand     `cmd:"" group:"Members" help:"Join the files of a settlement that ran in shards."`
	Deal      dealCommands     `cmd:"" group:"Members" help:"Offer, accept, cancel or void a deal that both parties sign."`
	Inbox     inboxCommand     `cmd:"" group:"Members" help:"List the member's own trades, decoded, by way of the office."`
	Statement statementCommand `cmd:"" group:"Members" help:"Print what each member bought and sold in a month."`
	Prove     proveCommand     `cmd:"" group:"Members" help:"Print a disclosure, which shows anyone what one trade said."`
	Member    memberCommands   `cmd:"" group:"Members" help:"Make a member's key, card and grant key, or upgrade its profile."`

	Verify    verifyCommand    `cmd:"" group:"Anyone" help:"Check a receipt or a disclosure, with no network."`
	Anchor    anchorCommand    `cmd:"" group:"Anyone" help:"Write the list of the ledger's committees, against which receipts can be checked."`
	Deposit   depositCommand   `cmd:"" group:"Anyone" help:"Write the public file from which operators can recover the vault key."`
	Log       logCommand       `cmd:"" group:"Anyone" help:"Print one node's order of saved trades."`
	Audit     auditCommand     `cmd:"" group:"Anyone" help:"Check one node's whole ledger, draws and handovers from genesis."`
	Decrees   decreesCommand   `cmd:"" group:"Anyone" help:"List what genesis and every decree since have done, such as who ever held a grant."`
	Handovers handoversCommand `cmd:"" group:"Anyone" help:"Check and print every committee from genesis on, each by the seal of the one before."`
	Committee committeeCommand `cmd:"" group:"Anyone" help:"Fetch one committee with its proof from genesis."`
	Evidence  evidenceCommand  `cmd:"" group:"Anyone" help:"Check and print the proof that a dealer signed twice."`
	Status    statusCommand    `cmd:"" group:"Anyone" help:"Say how the ledger, a node or a gateway stands."`
	Console   consoleCommand   `cmd:"" group:"Anyone" help:"Show the ledger's health in a browser."`
	Share     shareCommands    `cmd:"" group:"Anyone" help:"Split a trade, or check a share."`
	Risk      riskCommand      `cmd:"" group:"Anyone" help:"Print the chance of drawing a bad committee."`

	Node     nodeCommand      `cmd:"" group:"Operators" help:"Run a ledger node."`
	Gateway  gatewayCommand   `cmd:"" group:"Operators" help:"Run a gateway."`
	Office   officeCommand    `cmd:"" group:"Operators" help:"Run the settlement office."`
	Operator operatorCommands `cmd:"" group:"Operators" help:"Make an operator's keys, config files and descriptor."`
	Genesis  genesisCommands  `cmd:"" group:"Operators" help:"Assemble genesis, or check it."`
	MayStop  mayStopCommand   `cmd:"" group:"Operators" help:"Say whether some nodes or gateways can be stopped now, while saving goes on."`
	Salvage  salvageCommand   `cmd:"" group:"Operators" help:"Print every trade of a ledger that has lost its vault key, from the deposit and what is left of its history."`
	Mend     mendCommand      `cmd:"" group:"Operators" help:"Rebuild blocks and manifests that are damaged on every node."`

	Authority authorityCommands `cmd:"" group:"The authority" help:"Propose, sign and apply the authority's decisions."`

	Demo demoCommand `cmd:"" group:"A cluster on this machine" help:"Start a cluster, put it through its paces, and clean up."`
	Dev  devCommands `cmd:"" group:"A cluster on this machine" help:"Run a whole cluster on this machine."`
}

const description = `A ledger whose nodes order and keep trades without reading them.

For example:

  sealed dev up --dir run --dealers 4
  sealed submit --profile run/members/m0 --to m1 trade.txt`

func main() {
	watchers.RunIfWorker()
	if len(os.Args) == 2 && os.Args[1] == daemon.EraserArgument {
		if err := daemon.RunEraser(); err != nil {
			fmt.Fprintln(os.Stderr, "sealed:", err)
			os.Exit(1)
		}
		return
	}
	// This comes before any signal is caught, since the new program would not know of it.
	if len(os.Args) > 1 && os.Args[1] == "node" {
		if err := wipe.Enable(); err != nil {
			fmt.Fprintln(os.Stderr, "sealed:", err)
		}
	}
	os.Exit(cli.Run("sealed", description, new(commands)))
}

type nodeCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The node's TOML file."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	return daemon.Main(ctx, daemon.RunNode, c.Config)
}

type gatewayCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The gateway's TOML file."`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	return daemon.Main(ctx, daemon.RunGateway, c.Config)
}
