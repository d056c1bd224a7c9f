package mob

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// listeningStandbys returns links for each standby, which listen at its address.
func (s *scene) listeningStandbys() (liars []*peer.Links) {
	for _, key := range s.keys {
		address := s.addressOf(key.id)
		links, err := peer.New(key.secret, peer.Options{Listen: address})
		must(s.t, err)
		links.Show(key.id, key.secret)
		links.Admit(func(peer.Party) peer.Standing { return peer.Insider })
		liars = append(liars, links)
	}
	s.t.Cleanup(func() {
		var closing sync.WaitGroup
		for _, links := range liars {
			closing.Go(func() { links.Close() })
		}
		closing.Wait()
	})
	return liars
}

func (s *scene) addressOf(id sign.PublicKey) string {
	for _, pool := range s.Genesis.Pools {
		for _, n := range pool {
			if n.Key == id {
				return n.Address
			}
		}
	}
	return ""
}

// accusation names an ordered batch of the honest gateway.
func (s *scene) accusation() []byte {
	gateway := s.Where(devnet.Process.IsGateway)[0]
	return wire.Marshal(&remote.Accusation{Gateway: gateway.Key, Batch: s.first.Body.Entries[0].Certificate.Batch})
}

func addrOf(p devnet.Process) peer.Addr { return peer.Addr{Key: p.Key, Address: p.Address} }

// A target is one dealer under the attack.
type target struct {
	devnet.Process
	pulls atomic.Int32 // its requests for blocks to the probe

	mu       sync.Mutex
	hearings int                   // that have begun in this round
	starts   map[int]chan struct{} // closed when the hearing of that number should begin
}

func (v *target) start(hearing int) chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.starts[hearing] == nil {
		v.starts[hearing] = make(chan struct{})
	}
	return v.starts[hearing]
}

// Standbys only send accusations, and choose when to refuse the requests for their proofs. A dealer
// hears 16 at a time and gives each a minute. So the standbys can have a hearing run out of time
// just as its request becomes late, which takes two seconds. No dealer lies.
func TestStandbysCannotHangADealer(t *testing.T) {
	const (
		slots, warmUp, rounds = 16, 5, 4
		spacing               = 122 * time.Millisecond
		lateAfter             = 2 * time.Second
		firstTry              = 493
	)
	s := newScene(t)
	targets := make(map[sign.PublicKey]*target)
	for _, p := range s.Where(func(p devnet.Process) bool { return !p.IsGateway() && s.Running(p) }) {
		targets[p.Key] = &target{Process: p}
	}
	liars, accusation := s.listeningStandbys(), s.accusation()
	probe, warmers, crowd := liars[0], liars[1:][:warmUp], liars[1+warmUp:]
	var others sync.Map
	defer func() {
		for _, p := range s.Processes {
			if _, asked := others.Load(p.Key); asked {
				t.Logf("%s also asked the probe for blocks", p.Name)
			}
		}
	}()
	probe.Handle(remote.Blocks, func(_ context.Context, from peer.Caller, _ []byte) ([]byte, error) {
		if v := targets[from.Key]; v != nil {
			v.pulls.Add(1)
		} else { // a gateway that follows the tip asks standbys too
			others.Store(from.Key, true)
		}
		return wire.Marshal(new(remote.BlocksReply)), nil
	})
	for _, liar := range warmers {
		liar.Handle(remote.Columns, func(ctx context.Context, _ peer.Caller, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
	}
	for _, liar := range crowd {
		liar.Handle(remote.Columns, func(ctx context.Context, from peer.Caller, _ []byte) ([]byte, error) {
			v := targets[from.Key]
			if v == nil {
				return nil, code.Unavailable
			}
			v.mu.Lock()
			number := v.hearings
			v.hearings++
			v.mu.Unlock()
			select {
			case <-v.start(number + slots):
			case <-ctx.Done():
			}
			return nil, code.Unavailable
		})
	}
	// A dealer that is told of a later epoch asks the sender for blocks, unless it can fetch nothing.
	fetches := func(v *target) bool {
		before, laterEpoch := v.pulls.Load(), binary.BigEndian.AppendUint64([]byte{1}, 1<<40)
		for range 150 {
			probe.Send(addrOf(v.Process), remote.Vote, laterEpoch)
			time.Sleep(100 * time.Millisecond)
			if v.pulls.Load() > before {
				return true
			}
		}
		return false
	}
	for _, v := range targets {
		if !fetches(v) {
			t.Fatalf("control: %s fetches nothing before the attack", v.Name)
		}
	}

	attack := func(v *target) {
		v.mu.Lock()
		v.hearings, v.starts = 0, make(map[int]chan struct{})
		v.mu.Unlock()
		for _, liar := range liars { // opens the links
			liar.Send(addrOf(v.Process), remote.Accuse, wire.Marshal(new(remote.Accusation)))
			time.Sleep(2 * time.Millisecond)
		}
		for _, liar := range warmers { // silence raises the patience to its ceiling
			liar.Send(addrOf(v.Process), remote.Accuse, accusation)
			time.Sleep(time.Second)
		}
		time.Sleep(lateAfter)
		began := time.Now()
		at := func(hearing int, when time.Time) {
			start := v.start(hearing)
			time.AfterFunc(time.Until(when), func() { close(start) })
		}
		for k, liar := range crowd[:firstTry] {
			liar.Send(addrOf(v.Process), remote.Accuse, accusation)
			if k >= slots {
				at(k, began.Add(time.Duration(k-slots+1)*spacing))
			}
		}
		for k := firstTry; k < len(crowd); k++ {
			planned := began.Add(time.Duration(k-slots+1)*spacing - time.Minute + lateAfter)
			// A hearing that follows one of these begins when that one has ended by itself.
			planned = planned.Add(time.Duration((k-firstTry)/slots) * (lateAfter - slots*spacing + 3*time.Millisecond))
			time.Sleep(time.Until(planned))
			crowd[k].Send(addrOf(v.Process), remote.Accuse, accusation)
			at(k, time.Now().Add(time.Minute-lateAfter-rand.N(1500*time.Microsecond)))
		}
		time.Sleep(time.Minute + lateAfter)
	}
	for round := 1; round <= rounds; round++ {
		var attacking sync.WaitGroup
		hung := make(chan devnet.Process, len(targets))
		for _, v := range targets {
			attacking.Go(func() {
				attack(v)
				if !fetches(v) {
					hung <- v.Process
				}
			})
		}
		attacking.Wait()
		if len(hung) > 0 {
			t.Errorf("after round %d, %d of %d dealers fetch nothing any more", round, len(hung), len(targets))
			p := <-hung
			t.Log(s.pause(p))
			t.Log(s.autopsy(p))
			return
		}
	}
}

// pause brings the fourth dealer back, has p miss a few blocks, and says what becomes of it.
func (s *scene) pause(p devnet.Process) string {
	must(s.t, s.Start(s.Where(func(p devnet.Process) bool { return !s.Running(p) })...))
	time.Sleep(5 * time.Second)
	must(s.t, s.Signal(syscall.SIGSTOP, p))
	ctx, cancel := context.WithTimeout(s.t.Context(), 8*time.Second)
	defer cancel()
	s.trade(ctx)
	must(s.t, s.Signal(syscall.SIGCONT, p))
	time.Sleep(20 * time.Second)
	said := "20 s after " + p.Name + " was paused for 8 s, the heights are"
	for i, status := range s.Statuses(s.t.Context(), s.Nodes()) {
		if status != nil {
			said += fmt.Sprintf(" %s: %d", s.Nodes()[i].Name, status.Height)
		}
	}
	return said
}

// autopsy asks a node to stop, and if it does not, has it print its goroutines.
func (s *scene) autopsy(p devnet.Process) string {
	_ = s.Signal(syscall.SIGTERM, p)
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		if !s.Running(p) {
			return "it stops when asked"
		}
	}
	_ = s.Signal(syscall.SIGQUIT, p)
	time.Sleep(time.Second)
	log, _ := os.ReadFile(s.LogPath(p))
	for stack := range strings.SplitSeq(string(log), "\n\n") {
		if strings.Contains(stack, "(*Fetcher).finish") {
			head, _, _ := strings.Cut(stack, "\n")
			return "it ignores SIGTERM, and in Fetcher.finish waits " + head
		}
	}
	return "it ignores SIGTERM"
}
