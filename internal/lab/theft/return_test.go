package theft

import (
	"context"
	"errors"
	"flag"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

var rounds = flag.Int("rounds", 3, "how many rounds a node stays down for; the full test has 100")

func isLockedOut(s *remote.StatusReply) bool { return s.LockedOut }

// replaceData gives a stopped node another disk, but keeps its key file.
func (s *site) replaceData(p devnet.Process, other *disktest.Mem) {
	key, m := s.keyFile(p), s.machines[p]
	twinPath := keyring.TwinPath(s.KeyPath(p), s.state.Committee.Epoch)
	twin, _ := disk.Read(s.diskOf(p), twinPath) // a standby has none
	m.mu.Lock()
	m.disk = other
	m.mu.Unlock()
	s.install(p, s.KeyPath(p)) // makes the folder
	s.must(keyring.SaveKeyFile(other, s.KeyPath(p), key.Marshal()))
	if twin != nil {
		s.must(disk.Replace(other, twinPath, twin))
	}
}

func TestADataFolderThatIsLostNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"wiped", "rolled back"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 2*seats).up()
			backups := make(map[devnet.Process]*disktest.Mem)
			for p, m := range s.machines {
				backups[p] = map[string]*disktest.Mem{"wiped": disktest.NewMem(), "rolled back": m.disk.Crash()}[harm]
			}
			s.save()
			s.round()
			s.round()

			victims := []devnet.Process{s.dealers()[0], s.except(s.dealers()...)[0]}
			s.stop(victims...)
			for _, p := range victims {
				s.replaceData(p, backups[p])
			}
			s.start(victims...)
			s.settle(s.Nodes()...)
			s.round()
			s.readAll()
			s.neverAlarmed(s.Nodes()...)
		})
	}
}

// The gateway is down for as long as the node, and the clients are new.
func TestEveryoneReturnsWhenNoKeyThatTheyKnowIsLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3*seats).up()
	s.save()
	sleeper := s.except(s.dealers()...)[0]
	peers, before := s.except(sleeper), s.state
	s.stop(sleeper)
	for range *rounds {
		s.draw(peers...)
	}
	s.reach("changed every peer's key", func() bool {
		return !slices.ContainsFunc(peers, func(p devnet.Process) bool {
			return s.state.Handover.NodeKey(p.Key) == before.Handover.NodeKey(p.Key)
		})
	}, peers...)
	if !slices.Contains(s.state.Handover.Overdue(), sleeper.Key) {
		t.Error("the node that is down is not overdue")
	}
	// Links remember the keys that they have verified, so none may be left.
	s.stop(s.Processes...)
	s.start(s.Processes...)
	s.settle(s.Nodes()...)
	s.neverAlarmed(s.Nodes()...)

	for _, p := range s.Nodes() {
		if s.keyFile(p).Key.Public() == p.Key {
			t.Fatalf("%s still has the key that genesis lists", p.Name)
		}
	}
	s.openMembers()
	s.save()
	s.readAll()
	s.eventually(func() error {
		out, err := sealed("status", "--genesis", s.GenesisPath())
		if err == nil && strings.Contains(string(out), "silent") {
			t.Errorf("sealed status misses a node:\n%s", out)
		}
		return err
	})
}

// A filter drops the messages that pass does not let through.
type filter struct {
	peer.Network
	pass func(to peer.Addr, m peer.Method, message []byte) bool
}

func (n filter) Send(to peer.Addr, m peer.Method, message []byte) {
	if n.pass(to, m, message) {
		n.Network.Send(to, m, message)
	}
}

// bodyOf returns the handover note that a message posts, or nil.
func bodyOf(m peer.Method, message []byte) handover.Body {
	var posted ledger.Note
	var note handover.Note
	if m != remote.Post || wire.Unmarshal(message, &posted) != nil || wire.Unmarshal(posted.Handover, &note) != nil {
		return nil
	}
	return note.Body
}

// The late winner's node key is its voting key, and its next rekey erases that from the key
// file. With the liar silent, no block can do without it, even after it restarts.
func TestALateWinnerAndASilentLiarStopNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2*seats)
	var muted, pleadsNot atomic.Pointer[sign.PublicKey]
	s.network = func(p devnet.Process, n peer.Network) peer.Network {
		is := func(role *atomic.Pointer[sign.PublicKey]) bool { return role.Load() != nil && *role.Load() == p.Key }
		return filter{n, func(_ peer.Addr, m peer.Method, message []byte) bool {
			return !(is(&muted) && m == remote.Post) && !(is(&pleadsNot) && m == remote.Whisper)
		}}
	}
	s.up().save()
	_, late := s.beforeADraw(changesHands)
	muted.Store(&late.Key)
	s.draw(s.Nodes()...)
	seat := s.state.Committee.Seats[late.Seat]
	if !s.state.Committee.Absent().Has(late.Seat) {
		t.Fatal("the winner was not late")
	}

	liar, epoch := s.dealers()[(late.Seat+1)%seats], s.state.Committee.Epoch
	honest := s.except(liar)
	s.stop(liar)
	pleadsNot.Store(&late.Key)
	muted.Store(nil)
	s.eventually(func() error {
		_, _, err := keyring.ReadKeyFile(s.diskOf(late), s.KeyPath(late))
		if err == nil && s.keyFile(late).Key.Public() == seat.Signing {
			return errors.New("the late winner has not rekeyed")
		}
		return err
	})
	s.stop(honest...)
	pleadsNot.Store(nil)
	s.start(honest...)
	s.until("got a vault share", func(r *remote.StatusReply) bool { return r.Vault && r.Epoch == epoch }, late)
	s.save()
	s.readAll()
	s.neverAlarmed(honest...)
}

// A dealer that has lost its disk counts against the sitting committee, but not against the
// next. If it is drawn again and another winner lies, the handover needs its accept. That must get in,
// even if a thief has the lost voting key and fills that seat's room on every agenda.
func TestAWinnerThatLostItsSittingKeysIsHeard(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2*seats)
	var liar atomic.Pointer[devnet.Process]
	s.network = func(p devnet.Process, n peer.Network) peer.Network {
		return filter{n, func(_ peer.Addr, m peer.Method, message []byte) bool {
			switch bodyOf(m, message).(type) {
			case *handover.Accept:
				return liar.Load() == nil || *liar.Load() != p
			case *handover.Ask:
				return false // the draw comes first
			}
			return true
		}}
	}
	s.up()
	var newcomer devnet.Process
	wiped, _ := s.beforeADraw(func(dealer, winner devnet.Process) bool {
		winners := s.foresee()
		i := slices.IndexFunc(winners, func(p devnet.Process) bool { return !slices.Contains(s.dealers(), p) })
		newcomer = winners[max(i, 0)]
		return dealer == winner && i >= 0
	})
	liar.Store(&newcomer)
	stolen := sign.KeyFromSeed(secretsIn(s.Keyring(s.diskOf(wiped), wiped), s.state.Committee.Epoch).Signing)
	s.stop(s.Nodes()...) // so that no link remembers the lost key
	s.replaceData(wiped, disktest.NewMem())
	s.must(disk.Shred(s.diskOf(wiped), keyring.TwinPath(s.KeyPath(wiped), s.state.Committee.Epoch)))
	s.start(s.Nodes()...)
	s.until("caught up", func(r *remote.StatusReply) bool { return r.CaughtUp }, s.Nodes()...)

	// These notes are too early to be checked for as long as the draw lasts.
	thief, later := s.linksAs(wiped.Key, stolen), s.state.Handover.Scope()
	later.Attempt += 2
	s.keepDoing(100*time.Millisecond, func(context.Context) {
		for range 40 {
			early := wire.Marshal(&ledger.Note{Handover: later.Sign(wiped.Seat, sign.NewKey(), new(handover.Accept))})
			for _, p := range s.Nodes() {
				thief.Send(s.Remote(p).Addr, remote.Post, early)
			}
		}
	})
	s.draw(s.Nodes()...)
}
