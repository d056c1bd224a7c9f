package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

type proveCommand struct{ idFlags }

func (c *proveCommand) Run(ctx context.Context) error {
	return c.withID(ctx, func(ctx context.Context, member *client.Member, id client.ID) error {
		disclosure, err := c.reader(member).Prove(ctx, id)
		if err == nil {
			_, err = fmt.Printf("%s\n", disclosure)
		}
		return err
	})
}

// printDisclosed prints a proven trade. Without a roster nobody can say whose its keys
// are, so it then has no names and no verdict, and its body is left undecoded.
func (c *verifyCommand) printDisclosed(g *client.Genesis, disclosure []byte) error {
	t, receipt, err := client.VerifyDisclosure(g, disclosure)
	if err != nil {
		return err
	}
	carried, err := receipt.MarshalJSON()
	if err == nil {
		receipt, err = c.verify(g, carried)
	}
	if err == nil && receipt.Unanchored {
		err = sayUnanchored(os.Stderr, "receipt")
	}
	if err != nil {
		return err
	}
	var verdict deal.Verdict
	if c.Roster == "" {
		fmt.Fprintln(os.Stderr, "The trade is proven. Give --roster to learn whose keys these are, and whether it is a deal.")
	} else {
		roster, err := c.rosterFor(g, t)
		if err != nil {
			return err
		}
		verdict, err = deal.Judge(t, roster)
		if err != nil {
			return err
		}
	}
	return json.NewEncoder(os.Stdout).Encode(deal.NewRecord(t, verdict))
}

// rosterFor loads the roster, and holds it against what the anchor says of retired keys.
func (c *verifyCommand) rosterFor(g *client.Genesis, t *client.Trade) (*client.Roster, error) {
	roster, err := client.LoadRoster(c.Roster, g)
	if err != nil || c.Anchor == "" {
		return roster, err
	}
	anchor, err := client.LoadAnchor(c.Anchor, g)
	if err != nil {
		return nil, err
	}
	return roster, anchor.CheckRoster(roster, t)
}
