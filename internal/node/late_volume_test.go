package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// runAlone runs a node with changed settings, and returns what stops it.
func (c *cluster) runAlone(p devnet.Process, change func(*node.Config)) (stop func() error) {
	links, err := peer.New(sign.NewKey(), peer.Options{Listen: p.Address})
	ok(c.t, err)
	settings := c.nodeConfig(p)
	settings.Network, settings.Log = links, slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("at", p.Name)
	change(&settings)
	ctx, cancel := context.WithCancel(c.ctx)
	done := make(chan error, 1)
	go func() { done <- node.Run(ctx, settings) }()
	stop = sync.OnceValue(func() error {
		defer links.Close()
		cancel()
		return <-done
	})
	c.t.Cleanup(func() { _ = stop() })
	return stop
}

// Two dealers of four start with a mistyped dir. Nothing can be decided without them, so no abstention could end by itself.
func TestAStartOnTheWrongFolderCostsOnlyTimeAndLeavesNoShare(t *testing.T) {
	c := newCluster(t, 4, 4).up().quiet()
	mistaken := c.Nodes()[:2]
	var strays []retiree
	for _, p := range mistaken {
		strays = append(strays, c.retiree(p))
	}
	c.stop(mistaken...)
	typo := func(p devnet.Process) string { return c.DataDir(p) + "-typo" }
	hasShare := func(r retiree) bool {
		data, _ := os.ReadFile(filepath.Join(typo(r.Process), fmt.Sprint(keyring.Prefix, "-", r.epoch)))
		return strings.Contains(string(data), string(r.storageKey))
	}
	var stops []func() error
	for _, p := range mistaken {
		stops = append(stops, c.runAlone(p, func(settings *node.Config) { settings.Dir = typo(p) }))
	}
	for _, r := range strays {
		c.until(r.Process, "began a record in the wrong folder", func(*remote.StatusReply) bool {
			_, err := os.Stat(filepath.Join(typo(r.Process), node.EngineDir, fmt.Sprint("record-", r.epoch)))
			return err == nil && hasShare(r)
		})
	}
	for _, stop := range stops {
		ok(t, stop())
	}

	c.start(mistaken...)
	c.save(1)
	strays[0].retire()
	for _, r := range strays {
		r.loses("share in the wrong folder", func() bool { return hasShare(r) })
	}
}

// The true data folders have no record of the new epoch, which looks just like the loss of one.
func TestDealersThatReturnToTheirTrueFoldersAfterAHandoverVote(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 957, `abstains on its true folder`, func(t *testing.T) { t.Run("cluster", returnsAfterAHandover) })
}

func returnsAfterAHandover(t *testing.T) {
	c := newCluster(t, 4, 4).up().quiet()
	p := c.Nodes()[0]
	r := c.retiree(p)
	c.stop(p)
	stop := c.runAlone(p, func(settings *node.Config) { settings.Dir = c.DataDir(p) + "-typo" })
	c.until(p, "voted on the wrong folder", func(s *remote.StatusReply) bool { return s.Voting })
	r.retire()
	c.until(p, "voted in the next epoch", func(s *remote.StatusReply) bool { return s.Voting && s.Epoch > r.epoch })
	ok(t, stop())
	c.stop(c.Nodes()[1]) // so that no block can end an abstention

	c.start(p)
	c.until(p, "voted on its true folder", func(s *remote.StatusReply) bool {
		if slices.Contains(c.Remote(p).Refusals(c.ctx), permit.Vote.Refusal(permit.Abstaining)) {
			t.Fatal("it abstains on its true folder")
		}
		return s.Voting
	})
}

// A vote that only a stand-in for the watermark has recorded would be forgotten by the next start without the data's volume.
func TestADealerSignsNothingWhileItsKeyFolderIsAway(t *testing.T) {
	c := newCluster(t, 4, 4).up().quiet()
	p := c.Nodes()[0]
	c.stop(p)
	standIn := filepath.Join(t.TempDir(), "key")
	signed := func() uint64 { return signing.SignedHeight(disk.OS, filepath.Join(c.DataDir(p), node.EngineDir)) }
	before := signed()
	stop := c.runAlone(p, func(settings *node.Config) { settings.KeyFile, settings.Dir = standIn, t.TempDir() })
	c.until(p, "began a watermark with neither folder", func(*remote.StatusReply) bool { return true })
	ok(t, stop())
	for range 2 {
		stop := c.runAlone(p, func(settings *node.Config) { settings.KeyFile = standIn })
		var caughtUpAt uint64
		c.until(p, "caught up", func(s *remote.StatusReply) bool {
			caughtUpAt = s.Height
			return s.CaughtUp
		})
		for range 4 { // which outlasts an abstention
			c.save(1)
		}
		c.until(p, "followed", func(s *remote.StatusReply) bool {
			if s.Voting || !s.Behind {
				t.Fatalf("at height %d it votes: %v; and its height counts: %v", s.Height, s.Voting, !s.Behind)
			}
			return s.Height >= caughtUpAt+4
		})
		c.until(p, "said why", func(*remote.StatusReply) bool {
			return slices.Contains(c.Remote(p).Refusals(c.ctx), permit.Vote.Refusal(permit.Keyless))
		})
		ok(t, stop())
	}
	if signed() != before {
		t.Errorf("it has signed at height %d, and its true watermark knows only of %d", signed(), before)
	}

	c.stop(c.Nodes()[1])
	c.start(p)
	c.save(1) // which needs its vote at once
}

func TestConsentDoesNotMakeAStandInTheWatermark(t *testing.T) {
	c := newCluster(t, 4, 4).up().quiet()
	p := c.Nodes()[0]
	c.stop(p)
	engine := filepath.Join(c.DataDir(p), node.EngineDir)
	for height := range signing.SignedHeight(disk.OS, engine) + 20 { // one of these follows its tip
		ok(t, os.WriteFile(filepath.Join(engine, fmt.Sprint("vote-anyway-at-", height)), nil, 0o600))
	}
	c.runAlone(p, func(settings *node.Config) { settings.KeyFile = filepath.Join(t.TempDir(), "key") })
	c.until(p, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp })
	c.until(p, "refused to vote", func(s *remote.StatusReply) bool {
		if s.Voting || !s.Behind {
			t.Fatalf("it votes: %v; and its height counts: %v", s.Voting, !s.Behind)
		}
		return slices.Contains(c.Remote(p).Refusals(c.ctx), permit.Vote.Refusal(permit.Keyless))
	})
}

// Earlier builds confirmed the watermarks that they began in a bare mount point, and one may still lie there.
func TestADealerSignsNothingBesideAStandInThatAnEarlierBuildConfirmed(t *testing.T) {
	c := newCluster(t, 4, 4).up().quiet()
	p := c.Nodes()[0]
	c.stop(p)
	standIn := filepath.Join(t.TempDir(), "key")
	f, err := watermark.Open(disk.OS, standIn, c.Genesis.ID(), p.Key, watermark.Mark{Height: 1, Epochs: 1})
	ok(t, err)
	f.Close()

	c.runAlone(p, func(settings *node.Config) { settings.KeyFile = standIn })
	c.until(p, "said why it does not vote", func(s *remote.StatusReply) bool {
		if s.CaughtUp && !s.Behind {
			t.Fatalf("its height of %d counts, so it trusts the stand-in", s.Height)
		}
		return s.CaughtUp && slices.Contains(c.Remote(p).Refusals(c.ctx), permit.Vote.Refusal(permit.Keyless))
	})
}

// The node loses power just after its epoch has closed, and its next start gets no further than a certain file.
func TestAStartErasesBeforeItDoesAnythingElse(t *testing.T) {
	errPower := errors.New("the power has failed")
	for name, start := range map[string]struct {
		failsAt          string
		seatedAgain      bool // the watermark shows the next epoch
		secretsRemain    bool
		keptTipIsDamaged bool
	}{
		"by the kept tip":  {failsAt: node.HistoryDir},
		"by the watermark": {failsAt: node.HistoryDir, seatedAgain: true, secretsRemain: true, keptTipIsDamaged: true},
		"by the history":   {failsAt: "key" + disk.DraftSuffix, secretsRemain: true, keptTipIsDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 4)
			victim := c.Nodes()[0]
			r := c.up().retiree(victim)
			secretsPath := filepath.Join(c.DataDir(victim), fmt.Sprint(keyring.Prefix, "-", r.epoch))
			secrets, err := os.ReadFile(secretsPath)
			ok(t, err)
			mark, err := os.ReadFile(c.markPath(victim))
			ok(t, err)
			r.retire()
			c.until(victim, "voted again", func(s *remote.StatusReply) bool { return s.Voting })
			closing := c.closingBlock(victim, r.epoch)
			c.stop(c.Processes...) // so that nobody can prove anything to it

			ok(t, os.MkdirAll(filepath.Join(c.DataDir(victim), node.KeySharesDir, fmt.Sprint("epoch-", r.epoch)), 0o700))
			if start.secretsRemain {
				ok(t, os.WriteFile(secretsPath, secrets, 0o600))
			}
			if !start.seatedAgain {
				ok(t, os.WriteFile(c.markPath(victim), mark, 0o600))
			}
			if start.keptTipIsDamaged {
				ok(t, os.WriteFile(c.KeyPath(victim)+".tip.mark", nil, 0o600))
			} else {
				f, err := watermark.Open(disk.OS, c.KeyPath(victim), c.Genesis.ID(), victim.Key, watermark.Mark{})
				ok(t, err)
				ok(t, f.SetTip(closing.Header.Height, wire.Marshal(closing)))
				f.Close()
			}

			failing := disktest.Intercept(disk.OS, func(_, path string, do func() error) error {
				if strings.Contains(strings.TrimPrefix(path, c.Dir), start.failsAt) {
					return errPower
				}
				return do()
			})
			err = c.runAlone(victim, func(settings *node.Config) { settings.FS, settings.KeyFS = failing, failing })()
			if err == nil || !strings.Contains(err.Error(), errPower.Error()) {
				t.Fatalf("the start ended with %v", err)
			}
			if r.hasSecrets() || r.hasKeyShares() {
				t.Errorf("it keeps the old secrets: %v; and key shares: %v", r.hasSecrets(), r.hasKeyShares())
			}
		})
	}
}

func (c *cluster) closingBlock(p devnet.Process, epoch uint64) *ledger.Block {
	for height := uint64(1); ; height++ {
		b, err := c.Remote(p).Block(c.ctx, height)
		ok(c.t, err)
		if b.Header.Epoch == epoch && b.Header.Closes() {
			return b
		}
	}
}
