package custody

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A hanging volume does not even list a folder, once it hangs.
type hanging struct {
	disk.FS
	hangs *atomic.Bool
	free  chan struct{}
}

func (h hanging) List(dir string) ([]string, error) {
	if h.hangs.Load() {
		<-h.free
	}
	return h.FS.List(dir)
}

// A stuckHost hangs on that volume after a step.
type stuckHost struct {
	bystander
	volume  hanging
	state   *ledger.State
	sitting atomic.Uint64
	changed atomic.Value
}

func (h *stuckHost) State() *ledger.State                            { return h.state }
func (h *stuckHost) Sitting() uint64                                 { return h.sitting.Load() }
func (h *stuckHost) Changed() <-chan struct{}                        { return h.changed.Load().(chan struct{}) }
func (h *stuckHost) Readiness() (bool, bool)                         { return false, false }
func (h *stuckHost) Crammed(uint64) bool                             { return false }
func (h *stuckHost) WaitingRekeys(*ledger.State) map[int]digest.Hash { return nil }

func (h *stuckHost) Stepped() error {
	_, err := h.volume.List("/keys")
	return err
}

func TestAVolumeThatHangsKeepsNoSecretInMemoryOrOnTheOther(t *testing.T) {
	l := ledgertest.New(t, 4)
	bubble.Test(t, func(t *testing.T) {
		mem, id := disktest.NewMem(), sign.NewKey().Public()
		host := &stuckHost{volume: hanging{mem, new(atomic.Bool), make(chan struct{})}, state: l.State}
		host.changed.Store(make(chan struct{}))
		saved := handover.Saved{Ledger: l.Genesis.ID(), Identity: id, Secrets: []*handover.Secrets{{Epoch: 1, Seated: true}, {Epoch: 2, Seated: true}}}
		if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		files := Files{FS: mem, Dir: "/data", KeyFS: host.volume, Key: "/keys/key"}
		k, err := Open(Config{Genesis: l.Genesis, ID: id, Files: files, Network: host, Log: slog.New(slog.DiscardHandler)}, l.State)
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		defer close(host.volume.free)
		host.volume.hangs.Store(true)
		running.Go(func() { _ = k.Run(ctx, host) })

		var seen atomic.Uint64
		running.Go(func() {
			held, _ := k.Sentry.oldest()
			seen.Store(held.epoch)
		})
		if time.Sleep(2 * time.Second); seen.Load() != 1 {
			t.Error("the sentry does not find the secrets on the sound volume")
		}
		host.sitting.Store(2)
		close(host.changed.Swap(make(chan struct{})).(chan struct{}))
		time.Sleep(5 * time.Second)
		k.inMemory(func() {
			if k.participant.Holds(1, 0) || !k.participant.Holds(2, 0) {
				t.Error("its memory has the closed epoch, or lacks the sitting one")
			}
		})
		if !errors.Is(disk.Verify(mem, "/data/secrets-1"), disk.ErrBlank) || disk.Verify(mem, "/data/secrets-2") != nil {
			t.Error("the sound volume has the closed epoch, or lacks the sitting one")
		}
	})
}

// The start holds the Sentry's lock for as long as the key's volume hangs. The node has keys of two epochs that are over, and of the sitting one.
func TestAStartThatHangsLeavesNoOldSecretOnTheSoundVolume(t *testing.T) {
	l := ledgertest.New(t, 4)
	for l.State.Committee.Epoch < 4 {
		l.Handover()
	}
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	saved := handover.Saved{Ledger: l.Genesis.ID(), Identity: l.State.Committee.Seats[0].Key}
	for epoch := uint64(2); epoch <= 4; epoch++ {
		saved.Secrets = append(saved.Secrets, &handover.Secrets{Epoch: epoch, Seated: true})
	}
	bubble.Test(t, func(t *testing.T) {
		mem := disktest.NewMem()
		if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		volume := hanging{mem, new(atomic.Bool), make(chan struct{})}
		volume.hangs.Store(true)
		honest := func(string) story { return story{sits: 4, claims: ahead(4), block: l.Block(l.Proven(4).First)} }
		s := NewSentry(Config{
			Genesis: l.Genesis, ID: saved.Identity, Network: toldNetwork{honestNetwork{Ledger: l}, honest}, Log: slog.New(slog.DiscardHandler),
			Files: Files{FS: mem, Dir: "/data", KeyFS: volume, Key: "/keys/key"},
		}, nil)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		defer close(volume.free)
		defer s.lock()()
		running.Go(func() { s.Run(ctx) })
		time.Sleep(time.Minute)
		for path, want := range map[string]error{"/data/secrets-2": disk.ErrBlank, "/data/secrets-3": disk.ErrBlank, "/data/secrets-4": nil} {
			if err := disk.Verify(mem, path); !errors.Is(err, want) {
				t.Errorf("%s: %v, and not %v", path, err, want)
			}
		}
	})
}

// In an honestNetwork every node has a whole ledger.
type honestNetwork struct {
	peer.Network
	*ledgertest.Ledger
}

func (n honestNetwork) Call(_ context.Context, _ peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var number remote.Epoch
	_ = wire.Unmarshal(request, &number) // a height is coded alike
	switch m {
	case remote.Status:
		return wire.Marshal(&remote.StatusReply{Epoch: n.State.Committee.Epoch, TipEpoch: n.State.Tip.Epoch}), nil
	case remote.Committee:
		return n.Proven(uint64(number)).Encode(), nil
	case remote.Block:
		return wire.Marshal(n.Block(uint64(number))), nil
	}
	return remotetest.Handovers(n.Ledger, m, request)
}

func TestANodeThatHangsAfterItsOfferLosesThoseKeysWithTheirEpoch(t *testing.T) {
	l := ledgertest.New(t, 4)
	seen := l.State
	l.Handover()
	offered := &handover.Secrets{Epoch: 2, Attempt: 2, Signing: l.Keys(0).Signing.Seed()}
	saved := handover.Saved{Ledger: l.Genesis.ID(), Identity: l.State.Committee.Seats[0].Key, Secrets: []*handover.Secrets{offered}}
	l.Handover()
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	bubble.Test(t, func(t *testing.T) {
		mem := disktest.NewMem()
		if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		s := NewSentry(Config{
			Genesis: l.Genesis, ID: saved.Identity, Network: honestNetwork{Ledger: l}, Log: slog.New(slog.DiscardHandler),
			Files: Files{FS: mem, Dir: "/data", KeyFS: mem, Key: "/keys/key"},
		}, nil)
		hangs := time.Now().Add(5 * time.Second)
		hung := func() bool { return time.Now().After(hangs) }
		s.ward.Store(&Ward{Hung: hung, State: func() *ledger.State { return seen }, Succeeded: func(uint64) {}, Lagging: func() []committee.Node {
			if hung() {
				return l.State.Committee.Nodes()
			}
			return nil
		}})
		ctx, cancel := context.WithDeadline(t.Context(), hangs.Add(5*time.Second))
		defer cancel()
		if s.Run(ctx); disk.Verify(mem, "/data/secrets-2") == nil {
			t.Error("it keeps the keys of an epoch that is over")
		}
	})
}

// The data folder is old, and has an offer that lapsed. The key's volume, with the keys that were seated later, answers late.
func TestALapsedOfferOnOneVolumeTakesNoOtherKeysWithIt(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	id := l.State.Committee.Seats[0].Key
	file := func(progress uint64, k handover.Secrets) []byte {
		return (&handover.Saved{Ledger: l.Genesis.ID(), Identity: id, Progress: progress, Secrets: []*handover.Secrets{&k}}).Marshal()
	}
	bubble.Test(t, func(t *testing.T) {
		mem, twin := disktest.NewMem(), keyring.TwinPath("/keys/key", 2)
		if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"),
			disk.Replace(mem, "/data/secrets-2", file(1, handover.Secrets{Epoch: 2, Attempt: 1})),
			disk.Replace(mem, twin, file(2, handover.Secrets{Epoch: 2, Attempt: 2, Seated: true, Signing: l.Keys(0).Signing.Seed()})),
		); err != nil {
			t.Fatal(err)
		}
		keys := lateVolume{mem, time.Now().Add(6 * time.Second)}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		NewSentry(Config{
			Genesis: l.Genesis, ID: id, Network: honestNetwork{Ledger: l}, Log: slog.New(slog.DiscardHandler),
			Files: Files{FS: mem, Dir: "/data", KeyFS: keys, Key: "/keys/key"},
		}, nil).Run(ctx)
		if lapsed, seated := disk.Verify(mem, "/data/secrets-2"), disk.Verify(mem, twin); lapsed == nil || seated != nil {
			t.Errorf("reading the lapsed keys gives %v, and the seated ones %v", lapsed, seated)
		}
	})
}

// A lateVolume lists no folder before a time.
type lateVolume struct {
	disk.FS
	answers time.Time
}

func (v lateVolume) List(dir string) ([]string, error) {
	time.Sleep(time.Until(v.answers))
	return v.FS.List(dir)
}
