package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A stranger posts resets and hangs up, while no dealer serves the registry. If each call
// waited its turn to fetch, they would pile up, and a true reset would come after them all.
func TestStrangersQueueNoFetchesOfTheRegistry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var nodes listedNodes
		var fetches, open atomic.Int32
		var served atomic.Bool
		tip := &ledger.Header{Height: 5, Registry: digest.Hash{1}}
		fetch := func(ctx context.Context) (*ledger.RegistryProof, error) {
			fetches.Add(1)
			if served.Load() {
				return &ledger.RegistryProof{Header: *tip}, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		expect := func(when string, want int32) {
			t.Helper()
			synctest.Wait()
			if fetches.Load() != want || open.Load() != 0 {
				t.Fatalf("%s: %d fetches, want %d, and %d calls are open", when, fetches.Load(), want, open.Load())
			}
		}
		post := func(ctx context.Context, tip *ledger.Header) {
			open.Add(1)
			go func() {
				defer open.Add(-1)
				nodes.asOf(ctx, tip, fetch)
			}()
		}

		stranger, hangUp := context.WithCancel(t.Context())
		for range 1000 {
			post(stranger, tip)
		}
		hangUp()
		expect("after the stranger has hung up", 1)
		time.Sleep(2 * fetchTimeout)
		served.Store(true)
		post(t.Context(), tip)
		expect("once a dealer serves it", 2)
		post(t.Context(), &ledger.Header{Height: 6, Registry: tip.Registry})
		expect("after a block with no decree", 2)
		tip = &ledger.Header{Height: 7, Registry: digest.Hash{2}}
		post(t.Context(), tip)
		expect("after a decree", 3)
	})
}

// A slowLog hands each line's message to a function, and so can hold up whoever writes it.
type slowLog struct {
	slog.Handler
	write func(message string)
}

func (l slowLog) Enabled(context.Context, slog.Level) bool { return true }

func (l slowLog) Handle(_ context.Context, r slog.Record) error {
	l.write(r.Message)
	return nil
}

func TestAStrangersResetPanicsNoGatewayThatIsStarting(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:1], r.authority)
	listener, _ := r.listen()
	key := sign.NewKey()
	c := connect(api.Audience{Ledger: r.genesis.ID(), Gateway: key.Public()}, listener.Addr().String())
	defer c.Close()

	var reset handover.Rekey
	reset.Node, reset.Generation = sign.NewKey().Public(), 1
	reset.Sign(r.genesis.ID(), sign.NewKey(), sign.NewKey())
	post := func() error { return c.Post(r.ctx, wire.Marshal(&ledger.Note{Handover: reset.Encode()})) }
	early := make(chan error, 1)
	var first sync.Once
	log := slog.New(slowLog{slog.DiscardHandler, func(message string) {
		if message == "a committee sits" {
			first.Do(func() { early <- post() })
		}
	}})
	var running sync.WaitGroup
	running.Go(func() {
		serve(r.ctx, Config{Genesis: r.genesis, Key: key, Roster: r.roster, Network: r.fakeDealers, Log: log}, listener)
	})
	t.Cleanup(running.Wait)

	if err := <-early; code.Of(err) == code.Internal {
		t.Errorf("while the first committee was being seated: %v", err)
	}
	r.until(c, "the gateway follows the order", func(s *api.StatusResponse) bool { return s.Height > 0 })
	if err := post(); code.Of(err) == code.Internal {
		t.Errorf("the control, a moment later: %v", err)
	}
}
