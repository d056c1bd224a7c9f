package gateway

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/admission"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/throttle"
)

const (
	placeBytes = 10 << 10 // of a request, for each place that it takes: one split of 2 KB

	// Questions have a room of their own, so that members can read, and learn what
	// became of a trade, however many trades are waiting.
	questionPlaces = 1 << 14
)

// questionWeights is the places that a question takes, by what its answer may hold.
var questionWeights = map[string]int{
	api.GatewayServiceLookupProcedure:      1,
	api.GatewayServiceReadProcedure:        4,
	api.GatewayServiceBlocksProcedure:      32,
	api.GatewayServiceSuccessionsProcedure: 4,
	api.GatewayServicePostProcedure:        16,
	api.GatewayServiceStatusProcedure:      1,
}

// A door lets calls in, or says when to come back.
type door struct {
	mu                sync.Mutex
	trades, questions admission.Room[sign.PublicKey]
	window            *admission.Window
	book              throttle.Book[sign.PublicKey]
	random            *rand.Rand
}

func newDoor() *door {
	d := &door{window: admission.NewWindow(), random: secretRandom()}
	d.trades.Places, d.questions.Places = admission.MaxWindow, questionPlaces
	return d
}

func secretRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// A visit is a call that was let in. Its places are held until the call has
// returned and its trade has ended: hanging up buys no larger share.
type visit struct {
	member  sign.PublicKey // zero for a call that needs no token
	room    *admission.Room[sign.PublicKey]
	places  int
	arrived time.Time
	holders atomic.Int32
	queued  bool // its trade got as far as the pipeline, which does the blaming from there on
}

type visitKey struct{}

// gate implements api.Gate.
func (g *gateway) gate(ctx context.Context, call api.Call, serve func(context.Context) error) (err error) {
	v := &visit{arrived: time.Now(), room: &g.door.questions, places: questionWeights[call.Procedure] + call.Size/placeBytes}
	defer func() { g.metrics.call(call.Procedure, err, v.arrived) }()
	submit := call.Procedure == api.GatewayServiceSubmitProcedure
	if submit {
		v.room, v.places = &g.door.trades, 1+call.Size/placeBytes
	}
	switch call.Procedure {
	case api.GatewayServiceSuccessionsProcedure, api.GatewayServicePostProcedure, api.GatewayServiceStatusProcedure:
	default:
		if v.member, err = g.members.authenticate(call.Token, v.arrived); err != nil {
			return err
		}
	}
	if err := g.door.enter(v); err != nil {
		return err
	}
	defer g.door.leave(v)
	err = serve(context.WithValue(ctx, visitKey{}, v))
	if err != nil && ctx.Err() != nil {
		return code.Unavailable.Errorf("the caller stopped waiting")
	}
	if c := code.Of(err); submit && !v.queued && (c == code.Malformed || c == code.TooLarge || c == code.BadShare) {
		g.door.offend(v.member)
	}
	return err
}

func (d *door) enter(v *visit) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v.room == &d.trades {
		if wait := d.book.Wait(v.member, v.arrived); wait > 0 {
			return &code.Error{Code: code.Throttled, Message: "this member has sent bad shares", RetryAfter: wait}
		}
	}
	if retry, ok := v.room.Enter(v.member, v.places, v.arrived); !ok {
		return overloaded(retry)
	}
	v.holders.Store(1)
	return nil
}

func overloaded(retry time.Duration) error {
	return &code.Error{Code: code.Overloaded, Message: "the gateway has more than it can serve", RetryAfter: retry}
}

// shed turns away a trade that was let in.
func (d *door) shed() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return overloaded(d.trades.Book(time.Now()))
}

func (d *door) leave(v *visit) {
	if v.holders.Add(-1) == 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		v.room.Leave(v.member, v.places)
	}
}

func (d *door) saved(v *visit) {
	delay := time.Since(v.arrived)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.window.Saved(v.places, delay)
}

func (d *door) adjust() (unsaved, window int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trades.Places = d.window.Adjust(d.trades.Taken())
	return d.trades.Taken(), d.trades.Places
}

func (d *door) load() (unsaved, window int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.trades.Taken(), d.trades.Places
}

func (d *door) offend(member sign.PublicKey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.book.Offend(member, time.Now())
}

func (d *door) compare(trades []throttle.Trade[sign.PublicKey]) (convicted int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.book.Compare(trades, d.random, time.Now())
}

func (d *door) sweep(now time.Time) (throttled int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.book.Sweep(now)
}
