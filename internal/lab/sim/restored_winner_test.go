//go:build !race

package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// backUp stops a process and copies its disk. restore stops it again, and puts the copy back.
func backUp(p *Process) (restore func()) {
	p.Crash()
	copied := p.image.files.Tear(0, 0)
	return func() {
		p.Crash()
		p.image = image{files: copied}
	}
}

func headerAt(t *testing.T, p *Process, height uint64) ledger.Header {
	reply, err := p.Probe().Blocks(t.Context(), remote.BlocksRequest{Height: height, Limit: 1})
	must(t, err)
	return reply.Blocks[0].Header
}

// A late winner is restored from a backup of all its files but the watermark. Its key file then says that it has never
// voted. The one liar goes back as far, and the two meet the dealer that has missed their blocks.
func TestAWinnerRestoredWithoutItsWatermarkHelpsNoLiarToFork(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		winner := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return !p.Status().Dealer })]
		restoreWinner := backUp(winner)
		mate := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p != winner && p.Seat == winner.Seat })]
		for mate.Status().Dealer {
			r.draw(mate)
		}
		must(t, r.save(time.Minute))
		time.Sleep(2 * time.Minute) // the rekeys that follow a draw
		var dealers []*Process
		for _, p := range nodes {
			if p.Status().Dealer {
				dealers = append(dealers, p)
			} else {
				p.Crash()
			}
		}
		liar, witness, absent := dealers[0], dealers[1], dealers[2]
		shared := absent.Status().Height
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == absent.IP || to == absent.IP })
		restoreLiar := backUp(liar)
		liar.Start()
		winner.Start()
		must(t, r.save(time.Minute))
		var sealed []ledger.Header
		for height := shared + 1; height <= r.trades[len(r.trades)-1].receipt.Height; height++ {
			r.require("the witness's block", func() bool { return witness.Status().Height >= height })
			sealed = append(sealed, headerAt(t, witness, height))
		}

		witness.Crash()
		c.Gateways[0].Crash()
		restoreLiar()
		restoreWinner()
		winner.Tamper(func(files disk.FS) { must(t, files.Remove(r.KeyPath(winner.Process)+watermark.Suffix)) })
		heal()
		liar.Start()
		winner.Start()
		time.Sleep(time.Minute)
		if absent.Status().Height > shared && headerAt(t, absent, shared+1) != sealed[0] {
			t.Fatalf("block %d is sealed twice, and the receipt of block %d is void\n%s", shared+1, sealed[len(sealed)-1].Height, r.describe())
		}

		witness.Start()
		r.require("the true blocks", func() bool { return winner.Status().Height >= sealed[len(sealed)-1].Height })
		for _, want := range sealed {
			if headerAt(t, winner, want.Height) != want {
				t.Errorf("the winner has another block %d", want.Height)
			}
		}
	})
}

// A winner votes for a while, and goes back to before the closing block without its watermark. It then hears only from
// dealers that lack that block, and later from one that has the first few of the new epoch. Copies of their disks play them.
func TestAWinnerThatLostItsWatermarkDoesNotTakeTheOldCommitteesWordForTheNewEpoch(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		winner, others := nodes[0], nodes[1:]
		r.earnANotice()
		r.callRound()
		r.require("the notice", func() bool {
			return !slices.ContainsFunc(nodes, func(p *Process) bool { return p.Status().Progress.Phase != handover.Notice })
		})
		old := winner.Status().Epoch
		backUpAll := func(ps []*Process) (restore func()) {
			var restores []func()
			for _, p := range ps {
				restores = append(restores, backUp(p))
			}
			return func() {
				for _, restore := range restores {
					restore()
				}
			}
		}
		runOn := func() {
			startAll(nodes)
			r.require("the new epoch", func() bool { s := winner.Status(); return s.Voting && s.TipEpoch > old })
			for range 3 {
				must(t, r.save(time.Minute))
			}
		}
		beforeClosing := backUpAll(nodes)
		runOn()
		earlyInTheEpoch := backUpAll(others[:1])
		backUpAll(nodes)
		runOn()
		current := backUpAll(others)

		beforeClosing()
		winner.Tamper(func(files disk.FS) { must(t, files.Remove(r.KeyPath(winner.Process)+watermark.Suffix)) })
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return from != winner.IP && to != winner.IP })
		startAll(nodes)
		r.require("the winner's survey", func() bool { return winner.Status().CaughtUp })
		earlyInTheEpoch()
		others[0].Start()
		r.require("the closing block", func() bool { return winner.Status().TipEpoch > old })
		if r.within(time.Minute, func() bool { return winner.Status().Voting }) {
			t.Fatalf("the winner votes again at heights at which it has voted\n%s", r.describe())
		}

		current()
		heal()
		startAll(others)
		r.require("the winner's vote", func() bool { return winner.Status().Voting })
		others[0].Crash()
		r.mustResume()
	})
}
