package catchup

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/sign"
)

// The survey goes in rounds. Each asks the dealers that have yet to tell their
// height, and then counts those that are level with the node.
type survey struct {
	began    time.Time
	heights  map[Question]uint64
	asking   bool // a round has begun, and is yet to be counted
	open     int  // its questions that have not ended
	next     time.Time
	progress Progress
}

func surveyOf(dealer committee.Seat) Question {
	return Question{To: dealer.Node, Voting: dealer.Signing}
}

// Progress is how the last round of the survey came out.
type Progress struct {
	Level   int    // dealers that are no further along, the node included
	Highest uint64 // of all claims, true or not

	Unheard quorum.Seats // other dealers that have not told their height
}

// Progress is for the operator of a node that may not vote yet.
func (p *Planner) Progress() Progress { return p.survey.progress }

func (p *Planner) stepSurvey(now time.Time, v View) {
	s := &p.survey
	if !s.asking && p.due(now, s.next) {
		s.asking = true
		for _, dealer := range v.Committee.Seats {
			if _, heard := s.heights[surveyOf(dealer)]; !heard && dealer.Key != p.self {
				p.out.Questions = append(p.out.Questions, surveyOf(dealer))
				s.open++
			}
		}
	}
	if !s.asking || s.open > 0 {
		return
	}
	s.asking, s.next, s.progress = false, now.Add(surveyPause), Progress{}
	p.due(now, s.next)
	for seat, dealer := range v.Committee.Seats {
		height, heard := s.heights[surveyOf(dealer)]
		s.progress.Highest = max(s.progress.Highest, height)
		if heard && height <= v.Height || dealer.Key == p.self && !v.Unsure {
			s.progress.Level++
		} else if heard {
			p.Hint(now, dealer.Node)
		} else if dealer.Key != p.self {
			s.progress.Unheard.Add(seat)
		}
	}
	if s.progress.Level < v.Committee.Size().Quorum() && now.Sub(s.began) > loneliness {
		p.hintAnyNode(now, v)
	}
	// With fewer than a quorum alive nobody can vote, but readers must be served.
	switch size := v.Committee.Size(); {
	case v.Behind:
	case s.progress.Level >= size.Quorum():
		p.out.MayAnswer, p.out.MayVote = true, true
		p.audit.until = now.Add(auditEvery)
	case s.progress.Level >= size.Threshold() && now.Sub(s.began) > loneliness:
		p.out.MayAnswer = true
	}
}

// hintAnyNode has the node pull from a random node of the ledger. The committee that it
// knows may have left long ago, and then only others can tell it of the next.
func (p *Planner) hintAnyNode(now time.Time, v View) {
	nodes := slices.DeleteFunc(slices.Concat(v.Pools...), func(n committee.Node) bool { return n.Key == p.self })
	if len(nodes) > 0 {
		p.Hint(now, nodes[p.random.IntN(len(nodes))])
	}
}

// The chase gives each hinted node a turn. A pull that is under way holds back
// the next only that long, so a liar that stalls or drips blocks is overtaken.
type chase struct {
	hints  []hint
	pull   uint64    // whose turn it is, or 0
	height uint64    // when the turn began
	until  time.Time // the end of the turn, or of the pause after it
}

type hint struct {
	ahead committee.Node
	until time.Time
}

// Hint says that a node seems to be further along. Each has the same chance to
// be asked, however often it claims so: a queue would go to the loudest.
func (p *Planner) Hint(now time.Time, ahead committee.Node) {
	if !p.shunned.has(now, ahead.Key) {
		others := slices.DeleteFunc(p.chase.hints, func(h hint) bool { return h.ahead.Key == ahead.Key })
		p.chase.hints = append(others, hint{ahead, now.Add(hintLife)})
	}
}

func (p *Planner) stepChase(now time.Time, v View) {
	c := &p.chase
	if c.pull != 0 && p.due(now, c.until) {
		if c.pull = 0; v.Height > c.height {
			c.until = now.Add(hintTurn)
		}
	}
	c.hints = slices.DeleteFunc(c.hints, func(h hint) bool { return now.After(h.until) })
	if c.pull != 0 || len(c.hints) == 0 || !p.due(now, c.until) {
		return
	}
	i := p.random.IntN(len(c.hints))
	c.pull, c.height, c.until = p.drain(now, v, c.hints[i].ahead), v.Height, now.Add(hintTurn)
	c.hints = slices.Delete(c.hints, i, i+1)
	p.due(now, c.until)
}

// drain pulls from a node for as long as it is the one that moves the tip. The
// node is shunned until it has given all that it has.
func (p *Planner) drain(now time.Time, v View, from committee.Node) (id uint64) {
	p.Shun(now, from.Key)
	return p.begin(Pull{From: from, Budget: p.narrow.opening(now, v)})
}

func (p *Planner) drained(now time.Time, pull Pull, outcome Outcome, height uint64) {
	switch outcome {
	case More:
		p.out.Pulls = append(p.out.Pulls, pull)
		return
	case Drained:
		delete(p.shunned, pull.From.Key)
	}
	if c := &p.chase; c.pull == pull.id {
		if c.pull, c.until = 0, now; height == c.height {
			c.until = now.Add(retryPause)
		}
	}
}

// The watch keeps one pull waiting at the node's source.
type watch struct {
	pull   uint64 // or 0
	height uint64 // when it began
	began  time.Time
	next   time.Time
	more   Pull // the next, if the last left more to fetch
}

func (p *Planner) stepWatch(now time.Time, v View) {
	if w := &p.watch; w.pull == 0 && p.out.MayAnswer && !v.Voting && p.due(now, w.next) {
		pull := Pull{From: p.source(now, v), Wait: pollWait, Budget: p.narrow.opening(now, v)}
		if w.more.id != 0 && w.more.From.Key == pull.From.Key {
			pull = w.more
		}
		w.pull, w.height, w.began = p.begin(pull), v.Height, now
	}
}

func (p *Planner) watched(now time.Time, pull Pull, outcome Outcome, height uint64) {
	w := &p.watch
	if w.more = (Pull{}); outcome == More {
		w.more = pull
	}
	// A source that returns nothing without waiting would have the node spin.
	if w.pull = 0; outcome == Failed || height == w.height && now.Sub(w.began) < pollWait/2 {
		p.Shun(now, pull.From.Key)
		w.next = now.Add(retryPause / 4)
	}
}

// The audit asks a witness for its height. If the node has not reached that a
// second later and the witness can prove it, then the node's source is holding
// blocks back, or its engine has lost its way.
type audit struct {
	phase   auditPhase
	until   time.Time // the end of resting or proving
	witness committee.Node
	asked   int
	claimed uint64
	suspect sign.PublicKey // the source when proving began
}

type auditPhase int

const (
	resting auditPhase = iota
	proving            // the witness is pulled from
	asking
)

func (p *Planner) stepAudit(now time.Time, v View) {
	a := &p.audit
	if a.phase == asking || a.phase == resting && !p.due(now, a.until) {
		return
	}
	if a.phase == resting && a.claimed > v.Height {
		a.phase, a.until, a.suspect = proving, now.Add(auditEvery), p.source(now, v).Key
		p.drain(now, v, a.witness)
	}
	if a.phase == proving {
		switch {
		case v.Height >= a.claimed:
			if !v.Voting {
				p.Shun(now, a.suspect)
			}
		case p.due(now, a.until):
			a.claimed = 0
		default:
			return
		}
	}
	// A dealer has links to all the others. A standby keeps to one for a while.
	if v.Dealer || a.asked%8 == 0 || a.claimed == 0 {
		a.witness = v.Committee.Seats[p.random.IntN(len(v.Committee.Seats))].Node
	}
	a.asked++
	if a.witness.Key == p.self {
		a.phase, a.until, a.claimed = resting, now.Add(auditEvery), 0
		return
	}
	a.phase = asking
	p.out.Questions = append(p.out.Questions, Question{To: a.witness, audit: true})
}
