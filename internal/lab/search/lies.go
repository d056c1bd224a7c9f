package search

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// excuses are the refusals that callers act on.
var excuses = []error{
	code.Overloaded.After(time.Minute, "busy"), code.StaleEpoch, code.Replayed, code.UnknownID, code.NotAuthorized,
	code.Unauthenticated, code.Malformed, code.BadShare, code.WrittenOff, code.TooOld,
}

// kindOf names a message by its method, and by what it holds if the method carries several kinds.
func kindOf(m peer.Method, data []byte) string {
	switch m.ID {
	case remote.Vote.ID:
		return m.Name + "/" + ibft.Parse(data).Name()
	case remote.Post.ID:
		if note := noteIn(data); note != nil {
			return m.Name + "/" + note.Kind()
		}
		return m.Name + "/decree"
	}
	return m.Name
}

// noteIn returns the handover's note in a posted message, or nil.
func noteIn(data []byte) *handover.Note {
	var posted ledger.Note
	var note handover.Note
	if wire.Unmarshal(data, &posted) != nil || wire.Unmarshal(posted.Handover, &note) != nil {
		return nil
	}
	return &note
}

// A rulebook is the plan's rules, and those that have been drawn since.
type rulebook struct {
	seed    uint64
	density map[string]int

	mu      sync.Mutex
	rules   map[string]Rule
	seen    map[string]bool
	earlier map[string][]byte // by kind, a message to replay
}

func newRulebook(p Plan) *rulebook {
	b := &rulebook{seed: p.Seed, density: p.Density, rules: make(map[string]Rule), seen: make(map[string]bool), earlier: make(map[string][]byte)}
	maps.Copy(b.rules, p.Rules)
	return b
}

func (b *rulebook) lookUp(kind string) (Rule, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, listed := b.rules[kind]; !listed && !b.seen[kind] {
		for beginning, density := range b.density {
			if rule, drawn := drawRule(b.seed, kind, density); drawn && strings.HasPrefix(kind, beginning) {
				b.rules[kind] = rule
			}
		}
	}
	b.seen[kind] = true
	rule, found := b.rules[kind]
	return rule, found
}

func (b *rulebook) all() map[string]Rule {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.rules)
}

// A lie is a rule that applies to one message. The zero lie does nothing.
type lie struct {
	Rule
	kind string
	book *rulebook
}

// lose says that a message which has no answer is not to arrive.
func (l lie) lose() bool { return l.Act == Drop || l.Act == Refuse || l.Act == Stall }

// wait returns the error of a call that is dropped, refused or stalled, and holds back one that is delayed.
func (l lie) wait(ctx context.Context) error {
	switch l.Act {
	case Drop:
		// A caller may try again at once, and simulated time passes only while everyone waits.
		retry.Sleep(ctx, time.Millisecond)
		return code.Unavailable.Errorf("not now")
	case Refuse:
		retry.Sleep(ctx, time.Millisecond)
		return oneOf(random.Shared, excuses...)
	case Stall:
		<-ctx.Done()
	case Delay:
		retry.Sleep(ctx, ms(l.DelayMs))
	default:
		return nil
	}
	return ctx.Err()
}

// alter returns what is sent in place of data.
func (l lie) alter(data []byte) []byte {
	switch {
	case len(data) == 0:
	case l.Act == Corrupt:
		data = flipBit(data)
	case l.Act == Replay:
		l.book.mu.Lock()
		defer l.book.mu.Unlock()
		if l.book.earlier[l.kind] == nil || random.Shared.IntN(16) == 0 {
			l.book.earlier[l.kind] = data
		}
		data = l.book.earlier[l.kind]
	}
	return data
}

// flipBit returns a copy of data, which must not be empty, with one bit changed.
func flipBit(data []byte) []byte {
	data = slices.Clone(data)
	data[random.Shared.IntN(len(data))] ^= 1 << random.Shared.IntN(8)
	return data
}

// lieTo returns what a process does with a message to or from another. Liars tell each other the truth.
func (f filter) lieTo(other sign.PublicKey, verb string, m peer.Method, data []byte) lie {
	t, self := f.trial, f.self
	v := t.view.Load()
	// A process that has lost power runs on for a moment. Liars must not learn, and replay, what it never saved.
	if f.ctx.Err() != nil || t.lost(other, m) {
		return lie{Rule: Rule{Act: Drop}}
	}
	if !v.liars[self.Key] || v.liars[other] {
		return lie{}
	}
	role := "node"
	if self.IsGateway() {
		role = "gateway"
	}
	act := role + " " + verb
	kind := act + " " + kindOf(m, data)
	for _, covering := range slices.Compact([]string{kind, act + " " + m.Name, act}) {
		rule, found := t.rules.lookUp(covering)
		if stage := t.stage(); found && rule.From <= stage && stage < rule.Until && t.among(rule.Peers, v, other) {
			t.lies.Add(1)
			return lie{rule, kind, t.rules}
		}
	}
	return lie{}
}

func (t *trial) among(p Peers, v *view, peer sign.PublicKey) bool {
	if p.Who == "all" {
		return true
	}
	seat, isNode := v.seats[peer]
	if !isNode {
		return false
	}
	var period int64
	if p.VaryMs > 0 {
		period = time.Now().UnixMilli() / int64(p.VaryMs)
	}
	ranked := generator(t.plan.Seed+uint64(period), "victims").Perm(t.plan.Seats)
	ranked = slices.DeleteFunc(ranked, func(seat int) bool { return v.liars[v.dealers[seat].Key] })
	if p.Weakest {
		slices.SortStableFunc(ranked, func(a, b int) int { return v.lacking[b] - v.lacking[a] })
	}
	who, inverse := strings.CutPrefix(p.Who, "all but ")
	count := 1
	if who == "f" {
		count = quorum.Size(t.plan.Seats).Faulty()
	}
	return slices.Contains(ranked[:count], seat) != inverse
}

// A filter stands between a process and its links. It tells the process's lies, if it
// is a liar at that moment, and loses what the network is to lose.
type filter struct {
	peer.Network
	ctx   context.Context
	self  *sim.Process
	trial *trial
}

func (f filter) Send(to peer.Addr, m peer.Method, message []byte) {
	switch l := f.lieTo(to.Key, "sends", m, message); {
	case l.lose():
	case l.Act == Delay:
		time.AfterFunc(ms(l.DelayMs), func() { f.Network.Send(to, m, message) })
	default:
		f.Network.Send(to, m, l.alter(message))
	}
}

func (f filter) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	l := f.lieTo(to.Key, "calls", m, request)
	if l.Act == Refuse {
		l.Act = Drop // an excuse would only deceive the liar's own honest code
	}
	if err := l.wait(ctx); err != nil {
		return nil, err
	}
	return f.Network.Call(ctx, to, m, l.alter(request))
}

func (f filter) Handle(m peer.Method, h peer.Handler) {
	f.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		if m.MaxReply == 0 {
			return f.hear(ctx, from, m, h, data)
		}
		l := f.lieTo(from.Key, "serves", m, data)
		if err := l.wait(ctx); err != nil {
			return nil, err
		}
		reply, err := h(ctx, from, data)
		return l.alter(reply), err
	})
}

// hear takes a message that has no answer. It never waits, which would hold up the link's other kinds.
func (f filter) hear(ctx context.Context, from peer.Caller, m peer.Method, h peer.Handler, data []byte) ([]byte, error) {
	switch l := f.lieTo(from.Key, "hears", m, data); {
	case l.lose():
	case l.Act == Delay:
		time.AfterFunc(ms(l.DelayMs), func() { h(f.ctx, from, data) })
	default:
		return h(ctx, from, data)
	}
	return nil, nil
}

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }
