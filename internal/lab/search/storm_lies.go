package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// A mood decides what is done to each message for a while.
type mood struct {
	seed            uint64
	acts            []Act
	percent         int    // of the kinds of message, or of their pairs with a peer, that it touches
	byPeer, flicker bool   // it treats peers differently; it does not touch every message of a kind
	only            string // a kind, or empty for all
	longest         int    // delay, in milliseconds
}

func someMood(r *rand.Rand, acts ...Act) *mood {
	m := &mood{seed: r.Uint64(), acts: acts, percent: oneOf(r, 10, 30, 60, 100), byPeer: r.IntN(3) > 0, flicker: r.IntN(3) == 0, longest: oneOf(r, 100, 1000, 8000, 60000)}
	if r.IntN(2) == 0 {
		m.acts = []Act{oneOf(r, acts...)}
	}
	return m
}

// choose returns what is done to a message, and how long a delay would be.
func (m *mood) choose(kind string, from, to sign.PublicKey) (Act, time.Duration) {
	if m == nil || !strings.Contains(kind, m.only) || m.flicker && chance(50) {
		return pass, 0
	}
	seed, acts := m.seed, m.acts
	if m.byPeer {
		seed += uint64(from[0])*uint64(m.seed&1)<<16 + uint64(to[0])<<8 + uint64(to[1])
		if m.only != "" {
			acts = append(slices.Clip(acts), slices.Repeat([]Act{pass}, len(acts))...)
		}
	}
	r := generator(seed, kind)
	if r.IntN(100) >= m.percent {
		return pass, 0
	}
	return oneOf(r, acts...), ms(1 + random.Shared.IntN(m.longest))
}

// A fog keeps a height from ending, so that rounds and locks pile up. It loses the commits,
// unless they are for one lucky seat, and a share of each link's other votes.
type fog struct {
	seed  uint64
	lucky int
}

func (f *fog) hides(from, to *host, kind string) bool {
	switch {
	case f == nil || to.Seat == f.lucky:
		return false
	case kind == "vote/commit":
		return true
	}
	return chance(oneOf(generator(f.seed+uint64(time.Now().UnixMilli()/700), from.Name+to.Name), 0, 0, 0, 0, 50, 100))
}

// An archive holds some of what the liars have heard and said, by kind.
type archive struct {
	mu   sync.Mutex
	kept map[string][][]byte
}

func (a *archive) keep(kind string, data []byte) {
	const room = 48
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.kept == nil {
		a.kept = make(map[string][][]byte)
	}
	kept := a.kept[kind]
	if len(kept) > 0 && slices.Equal(kept[len(kept)-1], data) {
		return
	}
	if len(kept) == room { // so that some stay for long
		i := room - 1 - random.Shared.IntN(1+random.Shared.IntN(room))
		kept = slices.Delete(kept, i, i+1)
	}
	a.kept[kind] = append(kept, slices.Clone(data))
}

// pick returns a kept message, more often a recent one, or nil.
func (a *archive) pick(kind string) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept := a.kept[kind]
	if len(kept) == 0 {
		return nil
	}
	return slices.Clone(kept[len(kept)-1-random.Shared.IntN(1+random.Shared.IntN(len(kept)))])
}

// A stormFilter stands between one run of a process and its links.
type stormFilter struct {
	peer.Network
	ctx  context.Context
	self *host
	t    *stormTrial
}

func (f stormFilter) lies() bool {
	return f.self.role() == lying && f.t.storming() && f.ctx.Err() == nil
}

// fate returns what becomes of a message. The weather acts on the side of the sender.
func (f stormFilter) fate(verb, kind string, other sign.PublicKey, data []byte) (Act, time.Duration) {
	t := f.t
	switch {
	case f.ctx.Err() != nil: // a process that has lost power runs on for a moment
		return Drop, 0
	case f.self.role() == silent && t.plan.has("stalling silence"):
		return Stall, 0
	case f.self.role() == silent:
		return Drop, 0
	case !t.storming():
		return pass, 0
	case t.plan.has("no repairs") && (kind == remote.Columns.Name || kind == remote.Repair.Name):
		return Drop, 0
	case f.lies():
		t.archive.keep(kind, data)
		return t.mischief.Load().choose(verb+kind, f.self.Key, other)
	case verb == "sending " && strings.HasPrefix(kind, "vote/") && t.fog.Load().hides(f.self, t.host(other), kind):
		return Drop, 0
	case verb == "sending ":
		return t.weather.Load().choose(kind, f.self.Key, other)
	}
	return pass, 0
}

// alter returns what is sent in place of data.
func (f stormFilter) alter(a Act, kind string, data []byte) []byte {
	if a == Corrupt && len(data) > 0 {
		return flipBit(data)
	}
	if old := f.t.archive.pick(kind); a == Replay && old != nil {
		return old
	}
	return data
}

func (f stormFilter) Send(to peer.Addr, m peer.Method, message []byte) {
	kind := kindOf(m, message)
	if m == remote.Vote && f.ctx.Err() == nil {
		f.t.overhear(f.self, message)
	}
	f.t.happens(f.self, "sending "+kind)
	versions := [][]byte{message}
	if f.lies() {
		versions = f.forge(m, message)
	}
	for _, message := range versions {
		switch a, wait := f.fate("sending ", kind, to.Key, message); a {
		case pass:
			f.Network.Send(to, m, message)
		case Delay:
			time.AfterFunc(wait, func() {
				if f.self.role() != silent {
					f.Network.Send(to, m, message)
				}
			})
		case Corrupt, Replay:
			f.Network.Send(to, m, f.alter(a, kind, message))
		}
	}
}

// await holds up a call as its fate says, and returns its error if it fails.
func (f stormFilter) await(ctx context.Context, a Act, wait time.Duration) error {
	switch a {
	case Drop, Refuse:
		retry.Sleep(ctx, 5*time.Millisecond) // a caller may try again at once, and time passes only while all wait
		if a == Refuse {
			return oneOf(random.Shared, excuses...)
		}
		return code.Unavailable.Errorf("not now")
	case Stall:
		for calm := f.t.calm.Load(); calm == f.t.calm.Load() && (f.t.storming() || f.self.role() == silent); {
			if !retry.Sleep(ctx, 5*time.Second) {
				break
			}
		}
		return code.Unavailable.Errorf("no answer")
	case Delay:
		select {
		case <-time.After(wait):
		case <-*f.t.calm.Load():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (f stormFilter) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	kind := kindOf(m, request)
	a, wait := f.fate("sending ", kind, to.Key, request)
	if a == Refuse {
		a = Drop // an excuse would only deceive the liar's own honest code
	}
	if a == Delay && (m == remote.Deliver || m == remote.Store) { // a batch arrives even if its gateway has given up
		late := slices.Clone(request)
		time.AfterFunc(wait+time.Millisecond, func() {
			if ctx.Err() != nil {
				again, cancel := context.WithTimeout(f.ctx, time.Second)
				defer cancel()
				f.Network.Call(again, to, m, late)
			}
		})
	}
	if err := f.await(ctx, a, wait); err != nil {
		return nil, err
	}
	reply, err := f.Network.Call(ctx, to, m, f.alter(a, kind, request))
	if a == Lose {
		return nil, f.await(ctx, Stall, 0)
	}
	return reply, err
}

func (f stormFilter) Handle(m peer.Method, h peer.Handler) {
	f.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		kind := kindOf(m, data)
		f.t.happens(f.self, "hearing "+kind)
		a, wait := f.fate("hearing ", kind, from.Key, data)
		if m.MaxReply == 0 { // it must not wait, which would hold up the link
			switch a {
			case pass, Corrupt, Replay:
				return h(ctx, from, data)
			case Delay:
				time.AfterFunc(wait, func() {
					if f.ctx.Err() == nil {
						h(f.ctx, from, data)
					}
				})
			}
			return nil, nil
		}
		if err := f.await(ctx, a, wait); err != nil {
			return nil, err
		}
		reply, err := h(ctx, from, data)
		f.t.happens(f.self, "answering "+kind)
		if f.ctx.Err() != nil || a == Lose {
			return nil, f.await(ctx, Drop, 0)
		}
		if f.lies() && f.t.plan.has("false replies") && chance(f.t.boldness()) {
			reply, err = f.falsify(m, data, reply, err)
		}
		if err == nil && f.lies() {
			f.t.archive.keep("reply to "+kind, reply)
			reply = f.alter(a, "reply to "+kind, reply)
		}
		return reply, err
	})
}

// scheme changes the liars' mood now and then.
func (t *stormTrial) scheme(r *rand.Rand) {
	for pace, on := oneOf(r, 500, 4000, 20000), true; on; on = t.nap(ms(1 + r.IntN(pace))) {
		t.bold.Store(oneOf[int64](r, 0, 20, 50, 100, 100))
		m := someMood(r, Drop, Lose, Delay, Delay, Stall, Refuse, Corrupt, Replay, Replay)
		if !t.plan.has("mischief") || r.IntN(4) == 0 {
			m = nil
		}
		t.mischief.Store(m)
	}
}

// boldness is the chance, in percent, that a liar forges something when it can.
func (t *stormTrial) boldness() int { return int(t.bold.Load()) }

func (m mood) String() string {
	return fmt.Sprintf("acts %v on %d%% of %q, by peer %v, delays up to %d ms", m.acts, m.percent, m.only, m.byPeer, m.longest)
}
