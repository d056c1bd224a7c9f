package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// cometCluster returns four dealers on the files that the CometBFT engine left, in the last commit that had it.
// All of them precommitted block 3, seat 0 alone saw its seal, and then all lost power.
func cometCluster(t *testing.T) *cluster {
	c := newCluster(t, 4)
	read := func(path string) []byte {
		data, err := os.ReadFile(path)
		must(t, err)
		return data
	}
	for height := uint64(1); height <= 3; height++ {
		var sealed ibft.Proven
		must(t, wire.Unmarshal(read(fmt.Sprint("testdata/comet/block-", height)), &sealed))
		c.blocks = append(c.blocks, Decided{height, sealed.Block.Header, sealed.Block.Body, sealed.Seal()})
	}
	for _, d := range c.dealers {
		d.disk, d.height = disktest.NewMem(), 2
		paths, err := filepath.Glob(fmt.Sprintf("testdata/comet/%d/*", d.seat))
		must(t, errors.Join(err, disk.MakeDir(d.disk, d.dir)))
		for _, path := range paths {
			dir, name := d.dir, filepath.Base(path)
			if strings.HasPrefix(name, "key") {
				dir = "/"
			}
			must(t, disk.ReplaceRaw(d.disk, filepath.Join(dir, name), read(path)))
		}
	}
	c.dealers[0].height = 3
	return c
}

func TestAHiddenSealOfCometBFTsHoldsThroughTheUpgrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := cometCluster(t)
		start(c.dealers[1:]...)
		c.reach(6, 10*time.Second)
		start(c.dealers[0])
		c.dealers[1].losePower()
		c.reach(9, 10*time.Second)
	})
}

func TestAnOldSealReachesDealersThatLackIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := cometCluster(t)
		start(c.dealers[:2]...) // too few to make a seal
		c.reach(3, 5*time.Second)
	})
}

// The dealer with the seal stays away. The other three lose power at the same write of their first start.
func TestAHiddenSealHoldsWhenPowerFailsAtEachWriteOfTheUpgrade(t *testing.T) {
	for changes, more := 0, true; more; changes++ {
		bubble.Test(t, func(t *testing.T) {
			c := cometCluster(t)
			for _, d := range c.dealers[1:] {
				fsys, killed := disktest.KillAfter(d.disk, changes)
				mark, err := watermark.Open(fsys, keyFile, c.chain.Ledger, d.key.Public(), watermark.Mark{})
				if err == nil {
					_, _, err = signing.Open(signing.Config{FS: fsys, Dir: d.dir, Mirror: mark, Chain: c.chain, Key: d.key.Public(), Log: slog.New(slog.DiscardHandler)}, 3)
				}
				more = killed()
				if err != nil && !more {
					t.Fatal(err)
				}
				d.losePower()
			}
			start(c.dealers[1:]...)
			c.reach(5, 10*time.Second)
		})
	}
}
