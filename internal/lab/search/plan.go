package search

import (
	"encoding/json"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/lab/liar"
)

// A Plan is all that a seed decides. It is plain data, so that it can be printed, edited and shrunk.
type Plan struct {
	Seed  uint64 // of keys, and of the choices that the fields below leave open
	Seats int
	Pool  int // nodes for each seat
	HopMs int // the longest delay between two hosts, one way

	// VotesToAll is the chance, in percent, that a node sends its votes to all. The others send them to the proposer.
	VotesToAll int `json:",omitempty"`

	Scaled bool `json:",omitempty"` // f liars cost a search for data what 21 would

	Liars         int  // in each committee; at most f
	Adjacent      bool `json:",omitempty"` // their seats are in a row
	LyingStandbys int  `json:",omitempty"` // in percent

	// These forge contents, on every lying node and on the lying gateway.
	NodeLiar    liar.Name `json:",omitempty"`
	GatewayLiar liar.Name `json:",omitempty"`

	// Rules are by kind of message, such as "node sends vote/prepare" or "gateway calls deliver". The
	// first that applies is taken: that of the kind, that of "node sends vote", or that of "node sends".
	Rules map[string]Rule `json:",omitempty"`
	// Density is the chance, in percent, that a kind with no rule gets one when it is first seen.
	// It is by the kind's beginning. The plan of an Outcome has those rules, and no Density.
	Density map[string]int `json:",omitempty"`

	// Burst makes each trade into so many of 2 KB at once, which their counterparty reads as soon as they are saved.
	// Only then does a batch have a reserve, are reads put in lists, and is a forged root worth an accusation.
	Burst int `json:",omitempty"`
	// Archives has the nodes drop old history, and join from snapshots.
	Archives bool `json:",omitempty"`

	Feeds  []Feed  `json:",omitempty"`
	Events []Event `json:",omitempty"`
	Vanish bool    `json:",omitempty"` // once the last committee has signed, all other nodes stop for good

	// A plan with storms uses only these fields and the first five. See [NewStormPlan].
	Storms   int      `json:",omitempty"` // each is followed by a calm, in which saving must resume
	StormS   int      `json:",omitempty"` // about how long each lasts, in seconds
	RoundS   int      `json:",omitempty"` // how long a committee sits; 0 for a day
	Troubles []string `json:",omitempty"` // the names are in storm_plan.go
}

// A Stage is a part of a trial. The network is timely in all but the first.
type Stage int

const (
	Faults  Stage = iota
	Trading       // trades must be saved
	Decree        // a decree must be ordered
	Drawing       // a handover has been called, and must not lapse
	Keying        // its winners are known
	Dealing       // they are being dealt their shares
	Closed        // the new committee must seal a block
	Signed        // trades must be saved again, and all rebuilt
	Never
)

// A Rule says what the liars do with one kind of message.
type Rule struct {
	Act         Act
	Peers       Peers
	From, Until Stage
	DelayMs     int `json:",omitempty"`
}

// An Act is done to a message, or to a call that a liar makes, or to the answer that it gives.
type Act string

const (
	Drop    Act = "drop"    // a call fails at once
	Refuse  Act = "refuse"  // it fails with a code that is not true
	Stall   Act = "stall"   // a call is never answered
	Delay   Act = "delay"   // by DelayMs
	Corrupt Act = "corrupt" // one bit is flipped
	Replay  Act = "replay"  // an earlier one of its kind takes its place

	// Only storms use these two.
	pass Act = ""
	Lose Act = "lose" // a call takes effect, but its answer never comes
)

// Peers are the honest nodes that a rule applies to, by seat. All rules share one ranking of
// the honest seats, so that they can meet on a victim. Gateways are only among "all".
type Peers struct {
	Who string // "all", "one", "f", "all but one" or "all but f"

	VaryMs  int  `json:",omitempty"` // the seats are ranked afresh so often
	Weakest bool `json:",omitempty"` // those come first that lack the most columns and blocks at that moment
}

// A Feed is a stream of sound trades that a member sends through the lying gateway alone.
type Feed struct {
	From    Stage
	EveryMs int
	Count   int
}

// An Event strikes during the Faults stage.
type Event struct {
	What  string // a key of the map events
	After string `json:",omitempty"` // AtMs counts from when a handover reaches this phase, if one soon does
	AtMs  int
	ForMs int
	Pick  uint64 // seeds the choice of victims
}

func oneOf[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

// generator returns the same numbers for the same seed and purpose, whatever else has been drawn.
func generator(seed uint64, purpose string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(purpose))
	return rand.New(rand.NewPCG(seed, h.Sum64()))
}

// NewPlan draws a plan, with one of these sizes of committee. As in swarm testing (Groce and others,
// 2012), each kind of trouble is left out of many plans altogether, so that it cannot hide another.
func NewPlan(seed uint64, seats []int) Plan {
	r := generator(seed, "plan")
	p := Plan{
		Seed: seed, Seats: oneOf(generator(seed, "seats"), seats...), Pool: oneOf(r, 1, 2, 3), HopMs: oneOf(r, 1, 5, 25),
		Scaled: r.IntN(3) > 0, Adjacent: r.IntN(2) == 0, LyingStandbys: oneOf(r, 0, 50, 100), Vanish: r.IntN(2) == 0,
		Density: map[string]int{
			"node serves ": oneOf(r, 0, 20, 50, 80), "node hears ": oneOf(r, 0, 0, 20), "node sends ": oneOf(r, 0, 20, 50),
			"node calls ": oneOf(r, 0, 0, 20), "gateway calls ": oneOf(r, 0, 0, 30), "gateway sends ": oneOf(r, 0, 30),
		},
		Rules: make(map[string]Rule), VotesToAll: drawVotesToAll(seed),
	}
	p.Liars = quorum.Size(p.Seats).Faulty() - oneOf(r, 0, 0, 0, 0, 0, 1)
	if names := generator(seed, "liars"); r.IntN(2) == 0 {
		p.NodeLiar = oneOf(names, liar.Names(liar.Nothing, liar.Seat, liar.Handover)...)
	}
	if p.NodeLiar == "boaster" {
		p.Pool = 1 // it locks its node out, so that node must never have to turn honest
	}
	if names := generator(seed, "gateway liars"); r.IntN(3) == 0 {
		p.GatewayLiar = oneOf(names, liar.Names(liar.Gateway)...)
	}

	// Most halts need every honest dealer's vote, a batch that some of them lack, and liars that will not
	// supply it. Each of these is drawn far more often than other rules, and a third of the plans have them all.
	siege := r.IntN(3) == 0
	included := func() bool { return r.IntN(3) == 0 || siege }
	if included() {
		p.Rules["node sends vote"] = Rule{Act: Drop, Peers: Peers{Who: "all"}, From: oneOf(r, Faults, Trading, Trading, Closed), Until: Never}
	}
	if included() {
		p.Rules["node serves"] = Rule{Act: oneOf(r, Stall, Stall, Stall, Drop), Peers: Peers{Who: "all"}, Until: Never}
	}
	if included() {
		shun := Rule{Act: oneOf(r, Drop, Stall, Stall), Peers: somePeers(r, "one", "f"), Until: Never}
		p.Rules["gateway calls"] = shun
		if r.IntN(3) > 0 {
			p.Rules["gateway sends"] = shun
		}
	}
	for range 2 {
		if included() {
			p.Feeds = append(p.Feeds, Feed{From: oneOf(r, Faults, Trading, Drawing, Keying, Dealing), EveryMs: oneOf(r, 30, 100, 300), Count: oneOf(r, 2, 10, 40, 40)})
		}
	}

	for range oneOf(r, 0, 1, 2, 4) {
		what := oneOf(r, "crash", "crash", "blackout", "wipe", "partition", "loss", "round", "replace", "replace")
		p.Events = append(p.Events, Event{What: what, AtMs: r.IntN(4000), ForMs: oneOf(r, 100, 1000, 4000, 12000), Pick: uint64(r.Uint32())})
	}
	if r.IntN(2) == 0 {
		p.Events = append(p.Events, Event{What: "round", AtMs: r.IntN(2000)})
		for range 1 + r.IntN(4) {
			p.Events = append(p.Events, Event{
				What: oneOf(r, "crash", "blackout", "wipe", "partition", "partition", "loss", "replace", "round"), After: oneOf(r, "drawing", "keying", "dealing", "closed"),
				AtMs: r.IntN(oneOf(r, 10, 300, 1000)), ForMs: oneOf(r, 100, 1000, 4000, 12000, 60000), Pick: uint64(r.Uint32()),
			})
		}
	}
	if r.IntN(6) == 0 {
		p.Events = append(p.Events, Event{What: "retire", AtMs: r.IntN(2000), ForMs: 12000})
		p.Feeds = append(p.Feeds, Feed{From: Faults, EveryMs: 100, Count: 40})
	}
	return p
}

func drawVotesToAll(seed uint64) int { return oneOf(generator(seed, "votes"), 0, 70, 100, 100) }

// collects reports whether a node sends its votes only to the proposer.
func (p Plan) collects(node string) bool {
	return generator(p.Seed, "votes of "+node).IntN(100) >= p.VotesToAll
}

func somePeers(r *rand.Rand, who ...string) Peers {
	p := Peers{Who: oneOf(r, who...)}
	if p.Who != "all" {
		p.VaryMs, p.Weakest = oneOf(r, 0, 300, 1000), r.IntN(4) == 0
	}
	return p
}

// drawRule returns the rule that a seed has for a kind of message, if it has one.
func drawRule(seed uint64, kind string, density int) (Rule, bool) {
	r := generator(seed, kind)
	if r.IntN(100) >= density {
		return Rule{}, false
	}
	rule := Rule{
		Act:   oneOf(r, Drop, Drop, Refuse, Stall, Stall, Stall, Delay, Delay, Corrupt, Replay),
		Peers: somePeers(r, "all", "all", "all", "all", "one", "all but one", "f", "all but f"), Until: Never,
	}
	if r.IntN(4) == 0 {
		rule.From = Stage(r.IntN(int(Never)))
	}
	if r.IntN(8) == 0 {
		rule.Until = rule.From + 1 + Stage(r.IntN(int(Never-rule.From)))
	}
	if rule.Act == Delay {
		rule.DelayMs = 20 << r.IntN(9)
	}
	return rule, true
}

// String returns the plan as JSON.
func (p Plan) String() string {
	text, _ := json.Marshal(p) // nothing in it can fail
	return string(text)
}

// Simpler returns the plans that leave out some of p, the boldest first.
func (p Plan) Simpler() (plans []Plan) {
	try := func(change func(*Plan)) {
		q := p
		q.Rules, q.Feeds, q.Events = maps.Clone(p.Rules), slices.Clone(p.Feeds), slices.Clone(p.Events)
		q.Troubles = slices.Clone(p.Troubles)
		change(&q)
		if q.String() != p.String() {
			plans = append(plans, q)
		}
	}
	try(func(q *Plan) { q.Events = nil })
	try(func(q *Plan) { q.NodeLiar = "" })
	try(func(q *Plan) { q.GatewayLiar = "" })
	kinds := slices.Sorted(maps.Keys(p.Rules))
	for size := len(kinds); size > 0; size /= 2 {
		for some := range slices.Chunk(kinds, size) {
			try(func(q *Plan) {
				maps.DeleteFunc(q.Rules, func(kind string, _ Rule) bool { return slices.Contains(some, kind) })
			})
		}
	}
	for i := range p.Events {
		try(func(q *Plan) { q.Events = slices.Delete(q.Events, i, i+1) })
	}
	for i := range p.Feeds {
		try(func(q *Plan) { q.Feeds = slices.Delete(q.Feeds, i, i+1) })
	}
	for i := range p.Troubles {
		try(func(q *Plan) { q.Troubles = slices.Delete(q.Troubles, i, i+1) })
	}
	try(func(q *Plan) { q.Storms -= q.Storms / 2 })
	try(func(q *Plan) { q.RoundS = 0 })
	try(func(q *Plan) { q.Burst = 0 })
	try(func(q *Plan) { q.Archives = false })
	try(func(q *Plan) { q.LyingStandbys = 0 })
	try(func(q *Plan) { q.Vanish = false })
	try(func(q *Plan) { q.Scaled = false })
	try(func(q *Plan) { q.VotesToAll = 0 })
	try(func(q *Plan) { q.Pool = 1 })
	try(func(q *Plan) { q.HopMs = 1 })
	return plans
}
