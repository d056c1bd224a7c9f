package rot

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A stream has passed over positions 3 to 5 when new grants cover 3, 4 and 6.
func TestFollowingGoesBackForTradesThatALaterGrantCovers(t *testing.T) {
	c := newCluster(t)
	seed, err := c.Seed()
	c.must(err)
	_, key := seed.Keys("m2").GrantKey()
	decrees := uint64(1) // the first roster's
	grant := func(from, to uint64) {
		decrees++
		decree := ledger.Decree{Number: decrees, Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: from, To: to}}
		c.eventually(func() error {
			if err := c.Decree(c.within(patience), decree); err != nil || c.status(c.Nodes()[0]).Decrees == decrees {
				return err
			}
			return fmt.Errorf("decree %d is not ordered", decrees)
		})
	}
	grant(2, 2)
	c.save(5, 300)

	var got []uint64
	for trade, err := range c.member("m2").Settle(c.within(patience), 1, true) {
		c.must(err)
		got = append(got, trade.Position)
		if trade.Position == 6 {
			break
		}
		// The stream has confirmed its grants, to pass over position 1. It meets these
		// decrees only after the blocks of positions 3 to 5.
		if trade.Position == 2 {
			grant(3, 4)
			grant(6, 0)
			c.save(1, 300)
		}
	}
	if !slices.Equal(got, []uint64{2, 3, 4, 6}) {
		t.Errorf("grants cover 2, 3, 4 and 6, and the stream gave %v", got)
	}
}
