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
	catchesUp         bool // the others stop when it has caught up, and not before it starts
}

// play runs the scene, and then the rest of a test.
func (l standbysLoss) play(t *testing.T, rest func(r *handoverRig, victim, stopped *Process)) {
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		victim := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return !p.Status().Dealer })]
		if l.folder {
			victim.Wipe()
		}
		if l.watermark {
			victim.Tamper(func(files disk.FS) { must(t, files.Remove(r.KeyPath(victim.Process)+watermark.Suffix)) })
		}
		mate := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p != victim && p.Seat == victim.Seat })]
		for mate.Status().Dealer {
			r.draw(mate)
		}
		must(t, r.save(time.Minute))
		stopped := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p.Status().Dealer })]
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

// afterALostWatermark plays both scenes in which the ledger stops.
func afterALostWatermark(t *testing.T, rest func(r *handoverRig, victim, stopped *Process)) {
	t.Run("it cannot catch up", func(t *testing.T) { standbysLoss{watermark: true}.play(t, rest) })
	t.Run("it abstains", func(t *testing.T) { standbysLoss{watermark: true, catchesUp: true}.play(t, rest) })
}

func TestSavingResumesBesideAWinnerThatLostItsWatermarkAsAStandby(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 207, `up for a minute, and nothing is saved`, func(t *testing.T) {
		afterALostWatermark(t, func(r *handoverRig, _, _ *Process) { r.mustResume() })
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
		time.Sleep(time.Minute)
		stopped.Start()
		r.mustResume()
		r.require("the winner's vote and share", func() bool { s := victim.Status(); return s.Voting && s.Vault })
	})
}

func TestConsentEndsTheHaltOfALostWatermark(t *testing.T) {
	t.Parallel()
	afterALostWatermark(t, func(r *handoverRig, victim, _ *Process) {
		time.Sleep(time.Minute)
		consent := fmt.Sprint("vote-anyway-at-", victim.Status().Height+1)
		victim.Tamper(func(files disk.FS) {
			must(r.t, disk.ReplaceRaw(files, filepath.Join(r.DataDir(victim.Process), node.EngineDir, consent), nil))
		})
		victim.Start()
		r.mustResume()
	})
}
