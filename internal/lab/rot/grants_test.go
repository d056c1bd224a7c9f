package rot

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
)

// A stream has passed over positions 2 to 4 when new grants cover 2, 3 and 5.
func TestFollowingGoesBackForTradesThatALaterGrantCovers(t *testing.T) {
	c := newCluster(t)
	seed, err := c.Seed()
	c.must(err)
	_, key := seed.Keys("m2").GrantKey()
	var decrees uint64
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
	grant(1, 1)
	c.save(4, 300)

	var got []uint64
	for trade, err := range c.member("m2").Settle(c.within(patience), 1, true) {
		c.must(err)
		got = append(got, trade.Position)
		if trade.Position == 5 {
			break
		}
		if trade.Position == 1 {
			// The stream reads ahead meanwhile, under the first grant alone.
			c.save(1, 300)
			grant(2, 3)
			grant(5, 0)
		}
	}
	if !slices.Equal(got, []uint64{1, 2, 3, 5}) {
		t.Errorf("grants cover 1, 2, 3 and 5, and the stream gave %v", got)
	}
}
