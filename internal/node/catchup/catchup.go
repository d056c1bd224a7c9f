// Package catchup decides whom a node pulls blocks from, and when it may answer
// and vote. It has no clock, socket or goroutine: a driver calls [Planner.Step],
// makes the calls that it returns, and reports how each one ended.
//
// A standby, a dealer that fell behind, and a node with an old or empty disk all
// get blocks by a [Pull]. They differ only in which rule asks for one:
//
//   - The survey asks every dealer for its height, once. The node may vote when a
//     quorum, itself included, has told it a height that it has since reached.
//   - The chase pulls from nodes that claim to be ahead, in random turns.
//   - The watch has a node that does not vote wait on one source for each next block.
//   - The audit asks a second opinion each second, and shuns a source that holds back.
//
// The rules say when and whom. How much a pull asks for is decided in budget.go.
//
// A claim counts towards the survey's quorum only under the seat's voting key. Under any
// other key it is a reason to pull and no more: a node that is far behind knows no key
// that its peers still hold, and a dealer that has seen its epoch close has erased its own.
//
// Take a block that the node's committee sealed before the node started. A quorum
// voted for it, and so held the block before. Any two quorums share a sound dealer,
// one that neither lies nor lost its disk, and the survey waits for that dealer's
// height. So the node votes at that block or later. A node that lost its own disk
// still counts itself, and is then one of the f faulty. Nodes that know of their
// loss do better: none of them counts itself, and the driver reports no height for
// them. So damage on every dealer delays the survey, but does not roll the ledger back.
//
// The argument covers one committee. If a node catches up with dealers that are
// all a block short of closing their epoch, it then follows later epochs as any
// dealer that fell behind does. Its votes there rest on its record of them.
package catchup

import (
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/sign"
)

const (
	// QuestionTimeout is how long the driver waits for a node's height.
	QuestionTimeout = time.Second

	pollWait    = time.Second // how long a source may hold a request for new blocks
	retryPause  = 100 * time.Millisecond
	surveyPause = 2 * retryPause
	loneliness  = 3 * time.Second // without a quorum, before f+1 will do for answering
	auditEvery  = time.Second
	hintLife    = time.Second
	hintTurn    = 300 * time.Millisecond
	shunFor     = 5 * time.Second
)

// A View is what the node knows at one moment.
type View struct {
	Height    uint64
	Committee *committee.Committee
	Pools     [][]committee.Node
	Seat      int  // of the node's pool, or -1 until the ledger lists it
	Dealer    bool // whether it owns that seat
	Voting    bool

	// Behind says that the node once held a later block, so it cannot have caught up.
	// Unsure says that it may have, so the survey does not count the node itself.
	Behind, Unsure bool

	// Outgoing is the last committee, if its dealers are to be asked too. The pools
	// may no longer list them.
	Outgoing *committee.Committee
	// Shuffled has [Planner.Sources] take the seats in a fresh random order, so that
	// liars cannot place themselves where every search meets them.
	Shuffled bool
}

// A Pull asks a node for the blocks that follow the tip. The driver adds those
// that prove themselves, and within a bounded time calls [Planner.Pulled].
type Pull struct {
	From   committee.Node
	Wait   time.Duration // how long the node may wait for a block, if it has none
	Budget int           // in bytes: the reply ends with the block that uses it up

	id       uint64
	quickest time.Duration // of the replies in this run of pulls
}

// An Outcome is how a Pull ended.
type Outcome int

const (
	Failed    Outcome = iota // there was no answer, or a false one
	Drained                  // it brought nothing new, or all that the node has
	Overtaken                // another moved the tip first, but the node says that it has more
	More                     // it moved the tip, and the node says that it has more
)

// A Question asks a dealer for its height. Within [QuestionTimeout] the driver
// calls [Planner.Answered].
type Question struct {
	To committee.Node
	// Voting is the seat's voting key, and only an answer under it counts. The driver
	// passes on any other as a hint. It is zero if the answer is a mere hint in any case.
	Voting sign.PublicKey
	audit  bool
}

// Output is what the driver should do now.
type Output struct {
	Pulls     []Pull
	Questions []Question
	Next      time.Time // when to step again, if nothing happens before

	// Once given, these are never taken back.
	MayAnswer bool // a quorum, or after a while f+1, was seen to be no further along
	MayVote   bool // a quorum was
}

// A Planner makes the decisions of one node, from its start until it stops. Step
// it after any change to the view, and after Hint, Pulled or Answered. It is not
// safe for concurrent use.
type Planner struct {
	self   sign.PublicKey
	random *rand.Rand
	out    Output
	pulls  uint64 // how many were asked for

	shunned, mute grudges
	narrow        narrowness
	delays        map[sign.PublicKey]delay

	survey survey
	chase  chase
	watch  watch
	audit  audit
}

// New returns the planner of a node that has just started.
func New(self sign.PublicKey, random *rand.Rand, now time.Time) *Planner {
	return &Planner{
		self: self, random: random, shunned: grudges{}, mute: grudges{}, delays: make(map[sign.PublicKey]delay),
		narrow: narrowness{late: grudges{}},
		survey: survey{began: now, heights: make(map[Question]uint64)},
	}
}

// Step applies each rule.
func (p *Planner) Step(now time.Time, v View) Output {
	p.out.Next = now.Add(auditEvery)
	if !p.out.MayVote {
		p.stepSurvey(now, v)
	}
	if p.out.MayVote {
		p.stepAudit(now, v)
	}
	p.stepChase(now, v)
	p.stepWatch(now, v)
	out := p.out
	p.out.Pulls, p.out.Questions = nil, nil
	return out
}

// Pulled reports the end of a pull, how long its reply was waited for, and the
// height that the node now has.
func (p *Planner) Pulled(now time.Time, pull Pull, outcome Outcome, took time.Duration, height uint64) {
	next := pull
	if p.narrow.pulled(now, pull, outcome, took); p.narrow.holds(now) {
		next = pull.next(took)
	} else {
		next.Budget = FullBudget
	}
	// A liar that drips blocks could overtake every small reply, so those go on while they grow.
	if outcome == Overtaken {
		if outcome = Drained; took < brisk && next.Budget > pull.Budget {
			outcome = More
		}
	}
	if pull.id == p.watch.pull {
		p.watched(now, next, outcome, height)
	} else {
		p.drained(now, next, outcome, height)
	}
}

// Answered reports the end of a question: the height claimed, if ok.
func (p *Planner) Answered(now time.Time, q Question, claimed uint64, ok bool) {
	if !ok {
		claimed = 0
	}
	if q.audit {
		p.audit.phase, p.audit.until, p.audit.claimed = resting, now.Add(auditEvery), claimed
		return
	}
	if p.survey.open--; ok {
		p.survey.heights[q] = claimed
	}
}

func (p *Planner) begin(pull Pull) (id uint64) {
	p.pulls++
	pull.id = p.pulls
	p.out.Pulls = append(p.out.Pulls, pull)
	return p.pulls
}

// due reports whether a time has come, and otherwise asks to be stepped then.
func (p *Planner) due(now, at time.Time) bool {
	if now.Before(at) && at.Before(p.out.Next) {
		p.out.Next = at
	}
	return !now.Before(at)
}
