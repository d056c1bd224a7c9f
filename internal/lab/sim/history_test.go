//go:build !race

package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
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

// heldIn opens a copy of a node's history, and returns its tip and whether it holds a block that closes an epoch.
func heldIn(t *testing.T, files *disktest.Mem, dir string, closing uint64) (tip uint64, held bool) {
	history, err := store.Open(files.Tear(100, 0), filepath.Join(dir, node.HistoryDir))
	must(t, err)
	defer history.Close()
	_, err = history.HeldBlock(closing)
	return history.Tip().Header.Height, err == nil
}

// A dealer misses a handover, and loses power while it stores the blocks that it then fetches, just before their
// sync. The pages of the closing block survive and one before them does not, so it resumes from its own log.
func TestADealerThatResumesOverItsClosingBlockDestroysItsSecrets(t *testing.T) {
	t.Parallel()
	for name, torn := range map[string]bool{"no page is lost": false, "an earlier page is lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: 4, Pool: 3}, func(t *testing.T, c *Cluster) {
				rig, nodes := newHandoverRig(t, c), c.Nodes()
				tries := 0
				for range 40 {
					must(t, rig.save(2*time.Minute))
					dealers := slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return !p.Status().Dealer })
					victim, witness := dealers[0], dealers[1]
					epoch, dir := victim.Status().Epoch, c.DataDir(victim.Process)
					heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == victim.IP || to == victim.IP })
					rig.callRound()
					rig.require("the next committee's first block", func() bool { return witness.Status().TipEpoch > epoch })
					closing := witness.Status().Height
					for ; ; closing-- {
						b, err := witness.Probe().Block(t.Context(), closing)
						must(t, err)
						if b.Header.Closes() {
							break
						}
					}

					// The power fails at the first change to the disk after the closing block is written.
					r, left := victim.running.Load(), make(chan *disktest.Mem, 1)
					var look func()
					look = func() {
						if _, written := heldIn(t, r.disk.files, dir, closing); !written {
							r.disk.after(1, look)
							return
						}
						files := r.disk.files.Tear(100, 0)
						for seed := uint64(0); torn && seed < 50; seed++ {
							files = r.disk.files.Tear(80, seed)
							if tip, held := heldIn(t, files, dir, closing); held && tip < closing {
								break
							}
						}
						r.powerOff(0)
						left <- files
					}
					r.disk.after(1, look)
					heal()
					files := <-left
					victim.Crash()
					victim.image.files = files
					tip, held := heldIn(t, files, dir, closing)
					victim.Start()
					rig.require("the return of "+victim.Name, func() bool {
						return !slices.ContainsFunc(nodes, func(p *Process) bool {
							s := p.Status()
							return s.Epoch <= epoch || s.TipEpoch != s.Epoch || !s.CaughtUp || s.Dealer && !(s.Voting && s.Vault && s.Dealing)
						})
					})
					if !held || torn == (tip == closing) || victim.Status().Dealer {
						continue // if it was drawn again, a refresh follows, which ends every earlier term
					}
					time.Sleep(2 * time.Minute)
					_, onDisk := victim.running.Load().disk.Stat(filepath.Join(dir, node.KeySharesDir, fmt.Sprint("epoch-", epoch)))
					_, answer := victim.Probe().Read(t.Context(), wire.Marshal(&read.Query{Epoch: epoch, Height: 1, Trades: []int{0}}))
					if onDisk == nil || code.Of(answer) != code.StaleEpoch {
						t.Errorf("two minutes after %s took up block %d, which closed epoch %d, its key shares are on its disk: %v; its keys are in use: %v",
							victim.Name, closing, epoch, onDisk == nil, code.Of(answer) != code.StaleEpoch)
					}
					// Now and then an ordinary pull brings the closing block before the node gets to it in its log.
					tries++
					if t.Failed() || !torn || tries == 4 {
						return
					}
				}
				t.Fatal("the power never failed at the right moment")
			})
		})
	}
}
