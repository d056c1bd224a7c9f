//go:build !race

package sim

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A standbysLoss is a scene in which a standby loses files and is drawn while it is down.
// It returns, and f other dealers stop.
type standbysLoss struct {
	folder, watermark bool // what it loses
	votesFirst        bool // it takes its seat and votes, and then loses them again
	catchesUp         bool // the others stop when it has caught up, and not before it starts
}

// play runs the scene, and then the rest of a test.
func (l standbysLoss) play(t *testing.T, rest func(r *handoverRig, victim, stopped *Process)) {
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		victim := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return !p.Status().Dealer })]
		lose := func() {
			if l.folder {
				victim.Wipe()
			}
			if l.watermark {
				victim.Tamper(func(files disk.FS) { must(t, files.Remove(r.KeyPath(victim.Process)+watermark.Suffix)) })
			}
		}
		lose()
		mate := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p != victim && p.Seat == victim.Seat })]
		for mate.Status().Dealer {
			r.draw(mate)
		}
		must(t, r.save(time.Minute))
		stopped := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p.Status().Dealer })]
		if l.votesFirst {
			victim.Start()
			r.require("the winner's vote", func() bool { return victim.Status().Voting })
			must(t, r.save(time.Minute))
			lose()
		}
		if l.catchesUp {
			victim.Start()
			for end := time.Now().Add(time.Minute); !victim.Status().CaughtUp; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("the winner never caught up\n%s", r.describe())
				}
			}
			stopped.Crash()
		} else {
			stopped.Crash()
			victim.Start()
		}
		rest(r, victim, stopped)
	})
}

// afterALostWatermark plays both scenes in which the ledger must stop, since the winner cannot tell what it has signed.
func afterALostWatermark(t *testing.T, rest func(r *handoverRig, victim, stopped *Process)) {
	halted := func(r *handoverRig, victim, stopped *Process) {
		if r.save(time.Minute) == nil {
			r.t.Fatal("a dealer votes although it has lost the watermark of its votes")
		}
		rest(r, victim, stopped)
	}
	t.Run("it cannot catch up", func(t *testing.T) { standbysLoss{watermark: true, votesFirst: true}.play(t, halted) })
	t.Run("it abstains", func(t *testing.T) { standbysLoss{watermark: true, votesFirst: true, catchesUp: true}.play(t, halted) })
}

func TestSavingResumesBesideAWinnerThatLostItsWatermarkAsAStandby(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 207, `up for a minute, and nothing is saved`, func(t *testing.T) {
		for _, catchesUp := range []bool{false, true} {
			standbysLoss{watermark: true, catchesUp: catchesUp}.play(t, func(r *handoverRig, _, _ *Process) { r.mustResume() })
		}
	})
}

func TestSavingResumesBesideAWinnerThatWasWipedAsAStandby(t *testing.T) {
	t.Parallel()
	for _, catchesUp := range []bool{false, true} {
		standbysLoss{folder: true, catchesUp: catchesUp}.play(t, func(r *handoverRig, _, _ *Process) { r.mustResume() })
	}
}

func TestOneMoreDealerEndsTheHaltOfALostWatermark(t *testing.T) {
	t.Parallel()
	afterALostWatermark(t, func(r *handoverRig, victim, stopped *Process) {
		stopped.Start()
		r.mustResume()
		r.require("the winner's vote and share", func() bool { s := victim.Status(); return s.Voting && s.Vault })
	})
}

func TestConsentEndsTheHaltOfALostWatermark(t *testing.T) {
	t.Parallel()
	afterALostWatermark(t, func(r *handoverRig, victim, _ *Process) {
		consent := fmt.Sprint("vote-anyway-at-", victim.Status().Height+1)
		victim.Tamper(func(files disk.FS) {
			must(r.t, disk.ReplaceRaw(files, filepath.Join(r.DataDir(victim.Process), node.EngineDir, consent), nil))
		})
		victim.Start()
		r.mustResume()
	})
}
