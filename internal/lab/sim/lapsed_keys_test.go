//go:build !race

package sim

import (
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// lockOut restarts nodes without their key files. They go on voting, and can offer nothing.
func (r *handoverRig) lockOut(nodes ...*Process) {
	for _, p := range nodes {
		p.Tamper(func(files disk.FS) { must(r.t, files.Remove(r.KeyPath(p.Process))) })
		p.Start()
	}
}

// misled links have one dealer say that the running attempt is over.
type misled struct {
	peer.Network
	liar int
}

func (n misled) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, m, request)
	var s remote.StatusReply
	if m == remote.Status && wire.Unmarshal(reply, &s) == nil && s.Seat == n.liar && s.Progress != nil {
		s.Progress.Attempt++
		reply = wire.Marshal(&s)
	}
	return reply, err
}

// A winner offers and loses its data folder. It gets no block from then on, and one dealer lies to it.
func TestALaggingWinnerErasesItsKeysOnlyIfTheAttemptLapses(t *testing.T) {
	for name, lapses := range map[string]bool{"it lapses": true, "it closes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lagging atomic.Bool
			wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
				return withheld{misled{links, 3}, func(m peer.Method) bool { return p.Seat == 0 && lagging.Load() && m == remote.Blocks }}
			}
			Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
				r, winner := newHandoverRig(t, c), c.Nodes()[0]
				mute := c.Nodes()[3:]
				if lapses {
					mute = c.Nodes()[2:]
				}
				r.lockOut(mute...)
				r.callRound()
				r.require("an offer", func() bool { return r.furthest().Status().Progress.Offered.Has(winner.Seat) })
				lagging.Store(true)
				winner.Wipe()
				winner.Start()
				if time.Sleep(30 * time.Second); !r.keeps(winner, 2) {
					t.Fatal("it has erased keys that may be its seat's")
				}
				if lapses {
					r.require("the lapse", func() bool { return r.furthest().Status().Progress.Lapses > 0 })
					if !r.within(5*time.Second, func() bool { return !r.keeps(winner, 2) }) || !r.keeps(winner, 1) {
						t.Fatal("5 s after the lapse it has the attempt's keys, or lacks the sitting epoch's")
					}
				}
				lagging.Store(false)
				r.require("its return", func() bool { s := winner.Status(); return s.Voting && s.Vault })
			})
		})
	}
}

// The node restarts on a full disk twice: before the ledger has its rekey, and just before it could act on that.
func TestAReadOnlyNodeErasesAKeyThatTheLedgerHasReplaced(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, full := newHandoverRig(t, c), c.Nodes()[0]
		path := c.KeyPath(full.Process)
		time.Sleep(2 * time.Minute) // for its rekey after the founding
		var old sign.PublicKey
		var pending []byte
		full.Tamper(func(files disk.FS) {
			file, _, err := keyring.ReadKeyFile(files, path)
			must(t, err)
			file.Rekey(c.Genesis.ID(), 1, nil, rand.Reader)
			must(t, keyring.SaveKeyFile(files, path, file.Marshal()))
			old, pending = file.Key.Public(), file.Marshal()
		})
		hasOld := func() bool {
			file, whole, err := keyring.ReadKeyFile(full.Disk(), path)
			must(t, err)
			return !whole || slices.ContainsFunc(file.Keys(), func(key *sign.PrivateKey) bool { return key.Public() == old })
		}
		restartFull(full)
		if must(t, r.save(time.Minute)); !hasOld() {
			t.Fatal("it has erased the key that the ledger lists")
		}
		full.Full.Store(false)
		r.require("the rekey", func() bool { return !hasOld() })
		full.Tamper(func(files disk.FS) { must(t, keyring.SaveKeyFile(files, path, pending)) })
		restartFull(full)
		time.Sleep(5 * time.Second)
		if must(t, r.save(time.Minute)); !r.within(5*time.Second, func() bool { return !hasOld() }) {
			t.Fatal("its key file has a key that the ledger has replaced")
		}
		full.Full.Store(false)
		r.require("its return", func() bool {
			s := full.Status()
			if s != nil && s.LockedOut {
				t.Fatal("it takes itself for locked out")
			}
			return s != nil && s.Voting
		})
		r.callRound()
		r.require("its next keys", func() bool { return r.keeps(full, 2) })
	})
}
