package consensus

import (
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/order"
)

var keepIn = flag.String("keep", "", "a folder for the blocks and files of a committee in which CometBFT has hidden a seal")

// CometBFT's log listens for a signal, and the first call for that must come from outside simulated time.
func TestMain(m *testing.M) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	signal.Stop(hangUps)
	m.Run()
}

// hideASeal has CometBFT seal block 3 at seat 0 alone, and stops all dealers.
func hideASeal(t *testing.T) *cluster {
	c := newCluster(t, 4, true)
	startComet(c.dealers...)
	c.reach(2, 5*time.Second)
	c.locked(func() {
		c.passes = func(from, to int, message []byte) bool {
			kind := order.KindOf(message)
			return to == 0 || kind == "proposal" || kind == "prevote"
		}
	})
	c.want(3)
	time.Sleep(time.Second)
	for _, d := range c.dealers {
		d.losePower()
		if (d.height == 3) != (d.seat == 0) {
			t.Fatalf("seat %d is at height %d", d.seat, d.height)
		}
	}
	c.locked(func() { c.passes = nil })
	return c
}

func TestAHiddenSealOfCometBFTsHoldsThroughTheUpgrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hideASeal(t)
		if *keepIn != "" {
			c.keepBlocks()
			for _, d := range c.dealers {
				d.keepFiles()
			}
		}
		start(c.dealers[1:]...)
		c.reach(6, 10*time.Second)
		start(c.dealers[0])
		c.dealers[1].losePower()
		c.reach(9, 10*time.Second)
	})
}

func TestAnOldSealReachesDealersThatLackIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hideASeal(t)
		start(c.dealers[:2]...) // too few to make a seal
		c.reach(3, 5*time.Second)
	})
}

func TestAnIdleLedgerUpgradesWithADealerAbsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, true)
		startComet(c.dealers...)
		c.reach(3, 5*time.Second)
		for _, d := range c.dealers[1:] {
			d.losePower()
			start(d)
		}
		c.dealers[0].losePower()
		c.reach(6, 2*time.Second)
	})
}

func TestCometBFTAbstainsOnFilesThatWereUpgraded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := hideASeal(t).dealers[1]
		start(d)
		d.losePower()
		startComet(d)
		if !d.running().Abstaining() {
			t.Error("it votes")
		}
	})
}

func (c *cluster) keepBlocks() {
	for _, b := range c.blocks {
		must(c.t, os.WriteFile(filepath.Join(*keepIn, fmt.Sprint("block-", b.Height)), wire.Marshal(new(stored(&b).Sealed)), 0o644))
	}
}

func (d *dealer) keepFiles() {
	must(d.t, os.Mkdir(filepath.Join(*keepIn, fmt.Sprint(d.seat)), 0o755))
	for _, dir := range []string{"/", d.dir} {
		names, err := d.disk.List(dir)
		must(d.t, err)
		for _, name := range names {
			file, err := d.disk.Open(filepath.Join(dir, name))
			must(d.t, err)
			if content, err := io.ReadAll(file); err == nil { // and otherwise it is a folder
				must(d.t, os.WriteFile(filepath.Join(*keepIn, fmt.Sprint(d.seat), name), content, 0o644))
			}
			must(d.t, file.Close())
		}
	}
}
