//go:build !race

package sim

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/node"
)

// startAndSave starts every process, and returns a member once it has saved a trade that every node holds.
func startAndSave(t *testing.T, c *Cluster) (*client.Member, *client.Receipt) {
	for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
		p.Start()
	}
	time.Sleep(10 * time.Second)
	seed, err := c.Seed()
	must(t, err)
	m := c.Client().Member(seed.Members(1)[0]).WithTimeout(2 * time.Minute)
	receipt, err := m.Submit(t.Context(), m.Address(), []byte("42 kWh at 7.25"))
	must(t, err)
	time.Sleep(5 * time.Second)
	return m, receipt
}

// giveHistory puts a copy of the donor's history, as it is in files, in place of a stopped node's own.
func giveHistory(t *testing.T, c *Cluster, p, donor *Process, files *disktest.Mem) {
	from, to := filepath.Join(c.DataDir(donor.Process), node.HistoryDir), filepath.Join(c.DataDir(p.Process), node.HistoryDir)
	must(t, errors.Join(p.image.files.RemoveAll(to), disk.MakeDir(p.image.files, to)))
	_, err := vfs.Clone(files, p.image.files, from, to, vfs.CloneSync)
	must(t, err)
}

// A node is started on another's history, as after a mix-up of volumes, or a copy made to spare it days of fetching.
// On another seat's it would lack nothing, and vouch at every draw for columns that it does not have.
func TestANodeRefusesTheHistoryOfAnotherSeat(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ sameSeat, successor bool }{
		"a pool mate's":                 {sameSeat: true},
		"another seat's":                {},
		"a pool mate's, to a successor": {sameSeat: true, successor: true},
		// Such a node learns its seat only as it catches up.
		"another seat's, to a successor": {successor: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			exits := make(chan error, 16)
			Run(t, Options{Seats: 4, Pool: 2, Exited: func(_ *Process, err error) { exits <- err }}, func(t *testing.T, c *Cluster) {
				_, receipt := startAndSave(t, c)
				p := nodesWhere(c, func(p *Process) bool { return !p.Status().Dealer })[0]
				donor := nodesWhere(c, func(donor *Process) bool { return donor != p && (donor.Seat == p.Seat) == tc.sameSeat })[0]
				copied := donor.running.Load().disk.files.Crash()
				p.Crash()
				if tc.successor {
					old := p
					successor, entry := c.Successor(old)
					d, err := c.Endorsed(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: entry}, donor)
					must(t, err)
					must(t, c.Post(t.Context(), d, c.Gateways[0]))
					time.Sleep(5 * time.Second)
					p = successor
				}
				giveHistory(t, c, p, donor, copied)
				p.Start()
				time.Sleep(30 * time.Second)

				if len(exits) > 0 {
					if err := <-exits; tc.sameSeat || !errors.Is(err, code.BadConfig) {
						t.Errorf("%s stopped: %v", p.Name, err)
					}
					return
				}
				block, err := p.Probe().Block(t.Context(), receipt.Height)
				must(t, err)
				columns, err := p.Probe().Columns(t.Context(), block.Body.Entries[0].Certificate.Batch)
				must(t, err)
				if s := p.Status(); columns[0].Seat != p.Seat || !s.CaughtUp {
					t.Errorf("%s of seat %d holds the column of seat %d, and says: caught up %v, missing %d", p.Name, p.Seat, columns[0].Seat, s.CaughtUp, s.Missing)
				}
			})
		})
	}
}
