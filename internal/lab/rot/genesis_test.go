package rot

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/config"
)

// A node has no second copy of its genesis file. So it must refuse to start, name the
// file and touch nothing, and come back whole once its operator restores the file.
func TestABitInTheGenesisFile(t *testing.T) {
	if !*fullMatrix {
		trial{allNodes: true, moment: stopped}.runOnGenesis(t)
		return
	}
	eachTrial(t, []moment{stopped, running}, func(t *testing.T, tr trial) { tr.runOnGenesis(t) })
}

func (tr trial) runOnGenesis(t *testing.T) {
	c := newAgedCluster(t)
	victims, rng := tr.victims(c), newRandom(t)
	paths, places := make([]string, len(victims)), make([]place, len(victims))
	for i, p := range victims {
		paths[i] = c.ownGenesis(p)
		places[i] = placeFor(rng, len(c.contents(paths[i])), i, len(victims))
	}
	flipAll := func() {
		for i, path := range paths {
			c.must(flipBit(path, places[i].offset, places[i].bit))
			t.Logf("flipped bit %d of byte %d in %s", places[i].bit, places[i].offset, strings.TrimPrefix(path, c.Dir))
		}
	}
	if tr.moment == running {
		flipAll()
		c.save(2, 2000)
		c.waitWhole()
		c.crash(victims)
	} else {
		c.crash(victims)
		flipAll()
	}
	for i, p := range victims {
		c.expectRefusal(p, paths[i])
	}
	c.start(c.Where(devnet.Process.IsGateway)...)
	if tr.allNodes {
		c.readBack(time.Second) // it may fail, but not lie
	} else {
		c.save(1, 2000)
		c.waitWhole()
		c.handover()
	}

	flipAll() // the operator restores the files
	c.keepRestarting()
	c.waitWhole()
	c.handover()
	c.expectSound()
}

// ownGenesis gives a node a copy of the genesis file for itself, and returns its path.
func (c *cluster) ownGenesis(p devnet.Process) string {
	settings, err := config.LoadNode(c.ConfigPath(p))
	c.must(err)
	settings.Genesis = filepath.Join(filepath.Dir(c.ConfigPath(p)), "genesis.json")
	c.must(os.WriteFile(settings.Genesis, c.contents(c.GenesisPath()), 0o644))
	c.must(os.Remove(c.ConfigPath(p)))
	c.must(config.Write(c.ConfigPath(p), *settings))
	return settings.Genesis
}

// expectRefusal starts a node with a damaged file. It must exit, name that file, and leave
// its directory as it was. It may run only if the bit meant nothing, as in the case of a hex
// digit, so that it still has its own key and its own ledger.
func (c *cluster) expectRefusal(p devnet.Process, damaged string) {
	c.t.Helper()
	before := c.inventory(p)
	c.start(p)
	var exit error
	c.eventually(func() error {
		exit = c.Exited(p)
		if s := c.status(p); exit == nil && (s == nil || s.Ledger != c.Genesis.ID()) {
			return fmt.Errorf("%s neither exits nor answers as itself", p.Name)
		}
		return nil
	})
	if exit == nil {
		c.t.Logf("%s runs: the bit in %s meant nothing", p.Name, damaged)
		return
	}
	if !strings.Contains(exit.Error(), damaged) {
		c.t.Errorf("the message does not name %s: %v", damaged, exit)
	}
	same := func(a, b keptFile) bool { return a.path == b.path && bytes.Equal(a.data, b.data) }
	if !slices.EqualFunc(before, c.inventory(p), same) {
		c.t.Errorf("%s changed its directory, though it refused to start", p.Name)
	}
}
