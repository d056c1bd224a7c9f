package theft

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A fuse blows at one of the writes of a round's rekeys: those of the offer's secrets, and
// then all that go to the key file's folder, for the offer's rekey and for the routine one.
type fuse struct {
	left     atomic.Int32 // it blows at the write that takes this to 0
	rekeying atomic.Bool
}

func (f *fuse) blows(keyFolder, path string) bool {
	if strings.HasSuffix(path, watermark.Suffix) {
		return false // every vote and block writes there, and no rekey does
	}
	_, inKeyring := keyring.EpochOf(filepath.Base(path))
	if strings.HasPrefix(path, keyFolder) && !inKeyring {
		f.rekeying.Store(true)
	} else if f.rekeying.Load() || !inKeyring {
		return false
	}
	return f.left.Add(-1) == 0
}

// The writes are shared out among clusters, each of which spends a round on each of its own.
func TestPowerFailsAtEveryWriteOfARekey(t *testing.T) {
	t.Parallel()
	const clusters, fewestWrites = 10, 30
	for name, struck := range map[string]int{"on one node": 1, "on all": seats} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var cuts atomic.Int32
			var running errgroup.Group
			running.SetLimit(max(1, runtime.GOMAXPROCS(0)/3))
			for first := range int32(clusters) {
				running.Go(func() error {
					t.Run(fmt.Sprint(first), func(t *testing.T) { cuts.Add(cutAtWrites(t, struck, 1+first, clusters)) })
					return nil
				})
			}
			_ = running.Wait()
			t.Logf("the power failed at %d writes", cuts.Load())
			if cuts.Load() < fewestWrites {
				t.Error("that is too few for two rekeys")
			}
		})
	}
}

func cutAtWrites(t *testing.T, struck int, first, stride int32) (cuts int32) {
	s := newSite(t, seats)
	nodes := s.Nodes()
	var armed atomic.Pointer[fuse]
	blown := make(chan struct{}, 1)
	s.beforeWrite = func(p devnet.Process, _, path string) {
		if f := armed.Load(); f != nil && p == nodes[0] && f.blows(filepath.Dir(s.KeyPath(p)), path) {
			s.cutPower(50*int(cuts%3), nodes[:struck]...)
			blown <- struct{}{}
		}
	}
	s.up().save()
	for write := first; ; write += stride {
		f, round := new(fuse), s.state.Committee.Round+1
		f.left.Store(write)
		armed.Store(f)
		s.eventually(func() error {
			s.follow(nodes...)
			switch {
			case len(blown) > 0:
				return nil
			case s.state.Decrees < round-1:
				return errors.Join(errors.New("the call is not on the ledger"), s.CallRound(s.within(patience), round-1))
			case s.state.Committee.Round < round:
				return errors.New("the round has not handed over")
			}
			return s.unsettled(nodes[0], s.Statuses(t.Context(), nodes[:1])[0])
		})
		if f.left.Swap(-1) > 0 {
			break // the round has no more writes
		}
		<-blown
		s.stop(nodes[:struck]...)
		cuts++
		s.start(nodes[:struck]...)
		s.reachRound(round, nodes...)
		s.settle(nodes...)
		s.neverAlarmed(nodes...)
	}
	s.save()
	s.readAll()
	return cuts
}

// The run that has lost its power goes on until it is stopped. Here it makes a key that its disk never
// gets, and proposes a block with that rekey. The next run must find no trace of the block, or the
// ledger would take a key that nobody holds.
func TestNothingDoneWithoutPowerReachesTheNextRun(t *testing.T) {
	t.Parallel()
	s := newSite(t, seats)
	nodes := s.Nodes()
	var armed atomic.Bool
	rekeying, cut := make(chan struct{}), make(chan struct{})
	s.beforeWrite = func(p devnet.Process, _, path string) {
		if p == nodes[0] && strings.HasPrefix(path, s.KeyPath(p)) && !strings.HasSuffix(path, watermark.Suffix) && armed.Swap(false) {
			close(rekeying)
			select {
			case <-cut:
			case <-t.Context().Done():
			}
		}
	}
	s.network = func(_ devnet.Process, n peer.Network) peer.Network { return linksUp{n} }
	s.up()
	armed.Store(true)
	s.call(nodes...)
	<-rekeying
	s.reach("taken the others' offers", func() bool {
		return strings.HasPrefix(s.state.Handover.Status().Waiting, "3 of 4") || s.state.Committee.Round > 1
	}, nodes...)
	s.reach("given the node its turn", func() bool {
		c := s.state.Committee
		turns := ibft.Turns{Seats: c.Size(), Seed: c.Seed}
		next := turns.Proposer(s.state.Tip.Turn.Number + 1)
		if c.Seats[next].Key == nodes[0].Key {
			return true
		}
		s.save()
		return false
	}, nodes...)
	s.cutPower(0, nodes...)
	close(cut)
	time.Sleep(time.Second) // for the old run to propose
	s.stop(nodes...)
	s.start(nodes...)
	s.reachRound(2, nodes[1:]...)
	s.neverAlarmed(nodes...)
	s.settle(nodes...)
}

// linksUp has a dealer wait for a proposer that it has not dialled yet, and so for a restarted one.
type linksUp struct{ peer.Network }

func (n linksUp) Up(to peer.Addr) bool {
	n.Network.Up(to) // which dials
	return true
}

// Each old dealer loses power as it finishes its erasure, and then every other node does.
// Nothing that the next committee needs may have been in memory only.
func TestAllDealersLosePowerJustAfterErasing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3*seats)
	var lastFile atomic.Pointer[string]
	var blackout sync.WaitGroup
	s.beforeWrite = func(p devnet.Process, op, path string) {
		if name := lastFile.Load(); name != nil && op == "remove" && filepath.Base(path) == *name {
			blackout.Done()
			blackout.Wait() // it does no more with its secrets, but still serves the closing block
			s.cutPower(0, s.Nodes()...)
		}
	}
	s.up().save()
	old, epoch := s.dealers(), s.state.Committee.Epoch
	blackout.Add(len(old))
	lastFile.Store(new(keyring.TwinPath("key", epoch)))
	s.call(s.Nodes()...)
	blackout.Wait()
	s.cutPower(0, s.Nodes()...)
	s.stop(s.Nodes()...)
	lastFile.Store(nil)
	for _, p := range old {
		if secretsIn(s.Keyring(s.diskOf(p), p), epoch) != nil {
			t.Errorf("the erasure by %s was not durable", p.Name)
		}
	}
	s.start(s.Nodes()...)
	s.reachRound(2, s.Nodes()...)
	s.settle(s.Nodes()...)
	s.save()
	s.readAll()
	s.neverAlarmed(s.Nodes()...)
}

// A reset file that outlives its use holds a key that is never erased, and is in the way of
// the next one, since the tool overwrites nothing.
func TestPowerFailsWhileAResetIsTakenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, seats+1)
	var left atomic.Int32
	var victim atomic.Pointer[devnet.Process]
	blown := make(chan struct{}, 1)
	s.beforeWrite = func(p devnet.Process, _, path string) {
		if v := victim.Load(); v != nil && p == *v && strings.HasPrefix(path, filepath.Dir(s.KeyPath(p))) && !strings.HasSuffix(path, watermark.Suffix) && left.Add(-1) == 0 {
			s.cutPower(100, p)
			blown <- struct{}{}
		}
	}
	s.up()
	// Three places: before the new key file is in place, after that, and in mid-erasure of the reset.
	for _, write := range []int32{4, 6, 7} {
		p := s.except(s.dealers()...)[0]
		s.stop(p)
		s.must(s.diskOf(p).Remove(s.KeyPath(p)))
		s.start(p)
		s.until("raised the alarm", isLockedOut, p)
		left.Store(write)
		victim.Store(&p)
		s.reset(p) // whose own writes are not intercepted
		<-blown
		s.stop(p)
		s.start(p)
		s.settle(p)
		if _, err := s.diskOf(p).Stat(s.KeyPath(p) + keyring.ResetSuffix); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("after a cut at write %d the reset file is still there (%v)", write, err)
		}
	}
}
