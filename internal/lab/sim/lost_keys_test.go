//go:build !race

package sim

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// renewFor has a dealer ask for a renewal, and waits until it has seen the epoch close.
func (r *handoverRig) renewFor(asker *Process) {
	epoch := asker.Status().Epoch
	r.ask(asker)
	r.require("the renewal", func() bool { return asker.Status().Epoch > epoch })
}

// draw has the authority call a draw, and waits until a witness has seen the next committee seal a block.
func (r *handoverRig) draw(witness *Process) {
	epoch := witness.Status().Epoch
	r.callRound()
	r.require("the next committee", func() bool { return witness.Status().TipEpoch > epoch })
}

// A sitting dealer loses its key file and nothing else, so it does not count in its committee, but it
// cannot offer. The one liar falls silent once a handover has closed. The operator then resets the node.
func loseKeyFile(t *testing.T, handOver func(r *handoverRig, liar *Process)) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, victim, liar := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		path := r.KeyPath(victim.Process)
		victim.Crash()
		must(t, disk.Shred(victim.image.files, path))
		victim.Start()
		r.require("the alarm", func() bool { s := victim.Status(); return s.LockedOut && s.Voting })
		handOver(r, liar)
		time.Sleep(5 * time.Second)
		liar.Crash()

		r.reset(victim)
		if err := r.save(time.Minute); err != nil {
			t.Errorf("ten minutes after the reset nothing is saved: %v\n%s", err, r.describe())
		}
	})
}

// reset has a node's operator reset it, and waits up to ten minutes for the alarm to end.
func (r *handoverRig) reset(victim *Process) {
	operator, err := config.LoadKey(r.OperatorFolder(victim.Process).KeyPath())
	must(r.t, err)
	now := time.Now()
	reset := ratchet.Reset(r.Genesis.ID(), victim.Key, uint64(now.Unix()), uint64(now.Add(time.Hour).UnixMilli()), operator, rand.Reader)
	spare, err := disk.Read(victim.running.Load().disk, filepath.Join(r.DataDir(victim.Process), keyring.SpareName))
	must(r.t, err)
	must(r.t, reset.Recover(r.Genesis.ID(), operator, spare))
	must(r.t, keyring.SaveKeyFile(victim.running.Load().disk, r.KeyPath(victim.Process)+keyring.ResetSuffix, reset.Marshal()))
	note := wire.Marshal(&ledger.Note{Handover: (&handover.Rekey{Note: reset.Pending.Note}).Encode()})
	for range 600 {
		for _, p := range r.Nodes() { // as a gateway relays it
			_, _ = probe{process: p}.Call(r.Context(), peer.Addr{}, remote.Post, note)
		}
		time.Sleep(time.Second)
		if s := victim.Status(); s.CaughtUp && !s.LockedOut {
			break
		}
	}
}

func TestADamagedSpareIsWrittenAgain(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		time.Sleep(time.Minute) // the rekey that follows the founding
		path := filepath.Join(r.DataDir(p.Process), keyring.SpareName)
		want, err := disk.Read(p.running.Load().disk, path)
		must(t, err)
		for _, restart := range []bool{false, true} {
			must(t, disk.ReplaceRaw(p.running.Load().disk, path, []byte("damaged")))
			if restart {
				p.Crash()
				p.Start()
			}
			r.require("the spare", func() bool {
				got, _ := disk.Read(p.running.Load().disk, path)
				return bytes.Equal(got, want)
			})
		}
	})
}

func TestAResetCuresALostKeyFileBesideASilentLiar(t *testing.T) {
	loseKeyFile(t, func(*handoverRig, *Process) {})
}

func TestARenewalTurnsNoLostKeyFileIntoAHaltForGood(t *testing.T) {
	loseKeyFile(t, (*handoverRig).renewFor)
}

func TestADrawTurnsNoLostKeyFileIntoAHaltForGood(t *testing.T) {
	loseKeyFile(t, (*handoverRig).draw)
}

// The liar asks for a renewal whenever one honest dealer is down, and in the end falls silent.
// Saving must resume within 10 s of that dealer's return.
func loseKeysToRenewals(t *testing.T, times int) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, victim, liar := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		for range times {
			r.require("the dealer's keys", func() bool { return victim.Status().Vault })
			time.Sleep(2 * time.Minute)
			epoch := liar.Status().Epoch
			victim.Crash()
			r.renewFor(liar)
			victim.Start()
			r.require("the dealer", func() bool { s := victim.Status(); return s.Epoch > epoch && s.CaughtUp })
		}
		liar.Crash()
		must(t, r.save(10*time.Second))
	})
}

// mustResume requires that a trade is saved within a minute.
func (r *handoverRig) mustResume() {
	if err := r.save(time.Minute); err != nil {
		r.t.Errorf("all honest nodes have been up for a minute, and nothing is saved: %v\n%s", err, r.describe())
	}
}

func TestSavingResumesWithinTenSecondsOfASecondLossOfKeys(t *testing.T) {
	t.Parallel()
	loseKeysToRenewals(t, 2)
}

func TestSavingResumesWithinTenSecondsOfAThirdLossOfKeys(t *testing.T) {
	t.Parallel()
	loseKeysToRenewals(t, 3)
}

// An honest dealer is down during a draw, and so has no keys. The liar falls silent when that
// dealer returns, which may be as Dealing begins in another draw, to which the liar has offered keys.
func returnWithoutKeys(t *testing.T, duringADraw bool) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, victim, liar := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		victim.Crash()
		r.draw(liar)
		if duringADraw {
			r.callRound()
			for end := time.Now().Add(time.Minute); liar.Status().Progress.Phase != handover.Dealing; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("Dealing never began\n%s", r.describe())
				}
			}
		}
		liar.Crash()
		victim.Start()
		r.mustResume()
	})
}

func TestSavingResumesWithinAMinuteOfALateWinnersReturn(t *testing.T) {
	t.Parallel()
	returnWithoutKeys(t, false)
}

func TestSavingResumesWithinAMinuteOfALateWinnersReturnDuringADraw(t *testing.T) {
	t.Parallel()
	returnWithoutKeys(t, true)
}

// Nobody lies and no disk is lost. One dealer is down, perhaps during a handover, and returns when two
// others have gone down. A threshold of honest dealers is then in reach, and each has its column.
func readWithADealerThatWasDown(t *testing.T, duringAHandover bool) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		time.Sleep(5 * time.Second)
		nodes[0].Crash()
		if duringAHandover {
			r.draw(nodes[1])
		}
		time.Sleep(time.Minute)
		nodes[2].Crash()
		nodes[3].Crash()
		nodes[0].Start()
		time.Sleep(time.Minute)
		if err := r.read(r.trades[0], time.Minute); err != nil {
			t.Errorf("two honest dealers of four are in reach, and cannot serve a trade: %v\n%s", err, r.describe())
		}
	})
}

func TestAThresholdWithADealerThatWasDownRebuildsATrade(t *testing.T) {
	t.Parallel()
	readWithADealerThatWasDown(t, false)
}

func TestAThresholdWithADealerThatMissedAHandoverRebuildsATrade(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 91, `in reach, and cannot serve a trade`, func(t *testing.T) { readWithADealerThatWasDown(t, true) })
}

// Two dealers are cut off in turns, and nobody lies. The first has missed a handover.
func moveTheCut(t *testing.T, moves int) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		cut := func(p *Process) (heal func()) {
			return c.Network.Cut(func(from, to netip.Addr) bool { return from == p.IP || to == p.IP })
		}
		heal := cut(c.Nodes()[0])
		r.renewFor(c.Nodes()[3])
		for move := 1; move <= moves; move++ {
			time.Sleep(3 * time.Second)
			heal()
			heal = cut(c.Nodes()[move%2])
			if err := r.save(10 * time.Second); err != nil {
				t.Errorf("a quorum is connected, and nothing is saved after move %d of the cut: %v", move, err)
				break
			}
		}
		heal()
	})
}

func TestSavingResumesWhenACutMovesOnce(t *testing.T) {
	t.Parallel()
	moveTheCut(t, 1)
}

func TestSavingResumesWhenACutMovesToAndFro(t *testing.T) {
	t.Parallel()
	moveTheCut(t, 6)
}
