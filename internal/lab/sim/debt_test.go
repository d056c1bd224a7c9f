//go:build !race

package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// In neither case does the dealer start far below its watermark. The backup lacks two blocks, and a loss of power takes the later one from the watermark.
func TestEveryLossOfHistoryIsADebt(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*handoverRig, *Process, *Backup){
		"a rollback to one block below the watermark": func(_ *handoverRig, p *Process, b *Backup) { p.Restore(b) },
		"a wipe that takes the watermark too": func(r *handoverRig, p *Process, _ *Backup) {
			p.Wipe()
			must(r.t, disk.Shred(p.image.files, r.KeyPath(p.Process)+watermark.Suffix))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSlowRepairs(t, 4, func(r *handoverRig, held *atomic.Bool) {
				p := r.Nodes()[0]
				backup := p.Backup()
				must(r.t, r.save(time.Minute))
				must(r.t, r.save(time.Minute))
				time.Sleep(5 * time.Second)
				held.Store(true)
				harm(r, p, backup)
				p.Start()
				for range 20 { // it abstains from the heights at which it may have signed
					time.Sleep(time.Second)
					must(r.t, r.save(time.Minute))
				}
				if s := p.Status(); s.Voting || !s.Owes || s.Missing == 0 {
					r.t.Errorf("it votes without its columns, or owes none\n%s", r.describe())
				}
				held.Store(false)
				r.require("its vote", func() bool { return r.save(time.Minute) == nil && p.Status().Voting })
			})
		})
	}
}

// Three disks of four are lost at once, and a trade with them. No quorum can then pay its debt, or order the write-off.
func TestAWriteOffFreesDealersThatOweALostBatch(t *testing.T) {
	t.Parallel()
	withSlowRepairs(t, 4, func(r *handoverRig, _ *atomic.Bool) {
		must(r.t, r.save(time.Minute))
		witness := r.Nodes()[3]
		r.outliveSpares(witness)
		for _, step := range []func(*Process){(*Process).Wipe, (*Process).Start} {
			for _, p := range r.Nodes()[:3] {
				step(p)
			}
		}
		r.require("the report of the loss", func() bool { return r.Nodes()[0].Status().Stuck.Count > 0 })
		for _, p := range r.Nodes()[:3] { // as the runbook says, since so many have lost the record of their votes
			engine := filepath.Join(r.DataDir(p.Process), node.EngineDir)
			consent := filepath.Join(engine, fmt.Sprint("vote-anyway-at-", witness.Status().Height+1))
			p.Tamper(func(files disk.FS) {
				must(r.t, errors.Join(disk.MakeDir(files, engine), disk.Replace(files, consent, nil)))
			})
			p.Start()
		}
		lost := r.trades[0].receipt.Position
		r.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: lost, Last: lost}}})
		must(r.t, r.save(time.Minute))
		must(r.t, r.read(r.trades[1], time.Minute))
	})
}

// outliveSpares calls draws until no dealer keeps spare columns of the trades so far.
func (r *handoverRig) outliveSpares(witness *Process) {
	for range 2 {
		r.draw(witness)
		time.Sleep(15 * time.Second)
	}
}

// A votingCount counts the lines of a log that say "voting".
type votingCount struct{ atomic.Int32 }

func (c *votingCount) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=voting ") {
		c.Add(1)
	}
	return len(line), nil
}

// A wiped dealer abstains for two blocks after its engine has started. If the next were wiped by then, no block could follow.
func TestTheNextDealerMayBeWipedOnceTheLogSaysVoting(t *testing.T) {
	t.Parallel()
	said := new(votingCount)
	log := func(*Process) *slog.Logger { return slog.New(slog.NewTextHandler(said, nil)) }
	Run(t, Options{Seats: 4, Log: log}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		for _, p := range c.Nodes() {
			before := said.Load()
			p.Wipe()
			p.Start()
			r.require("its vote", func() bool { return said.Load() > before })
		}
		if err := errors.Join(r.save(time.Minute), r.read(r.trades[0], time.Minute)); err != nil {
			t.Errorf("%v\n%s", err, r.describe())
		}
	})
}
