package catchup

import (
	"math/bits"
	"time"
)

// A Pace says how many times a node has doubled its waits. It is zero while the
// node's own link and processor keep up.
//
// A node that is kept waiting asks another source, which gets it past a liar. But
// if the node is the slow one, each further reply slows those on their way, until
// none arrives in time. It cannot tell the two apart from one source. So it counts
// only dealers that it drew at random, most of whom are honest. Once several in a
// row were late it takes itself for slow, and doubles its waits for each further one.
type Pace uint8

const (
	// How many trials in a row must be late. The chase gets through them sooner.
	lateInSurvey, lateInAudit = 6, 3

	firstSlow      Pace = 3
	slowest        Pace = 7 // a turn is 38 s, and a pull has ten minutes
	slowestColumns Pace = 5

	rivalTurns = 4 // between the rivals of a pull that moves the tip

	// The bounds of keepsUp. A node is quick to believe that it is behind, and slow
	// to believe that it no longer is, for that would undo its pace.
	surelyLevel, surelyBehind = 2, -8
)

// Of returns what a wait comes to at this pace.
func (p Pace) Of(wait time.Duration) time.Duration { return wait << p }

func (p *Planner) slower() {
	if p.late++; p.pace > 0 {
		p.pace = min(p.pace+1, slowest)
	} else if p.late >= lateInSurvey || p.out.MayVote && p.late >= lateInAudit {
		p.pace = firstSlow
	}
}

func (p *Planner) faster() {
	if p.late = 0; p.pace > firstSlow {
		p.pace--
	} else {
		p.pace = 0
	}
}

// A trial times the first reply of a dealer that was drawn at random. Later replies
// are no fair sample: a liar could set their pace for as long as it liked.
type trial struct {
	pull   uint64 // or 0
	height uint64 // when it began
	began  time.Time
}

func (p *Planner) turn() time.Duration { return p.pace.Of(hintTurn) }

func (p *Planner) try(now time.Time, v View, pull uint64) {
	if p.trial.pull == 0 {
		p.trial = trial{pull, v.Height, now}
		p.due(now, now.Add(p.turn()))
	}
}

func (p *Planner) stepTrial(now time.Time, v View) {
	if p.trial.pull != 0 && p.due(now, p.trial.began.Add(p.turn())) {
		level := v.Height > p.trial.height && !p.moving()
		if p.trial.pull = 0; !level {
			p.slower()
		}
	}
}

func (p *Planner) tried(now time.Time, height uint64) {
	gained := height > p.trial.height // a liar is quick to send nothing
	if p.trial.pull = 0; gained && now.Sub(p.trial.began) < max(p.turn()/4, hintTurn) {
		p.faster()
	}
}

// moving reports whether some pull is moving the tip, and has more to bring.
func (p *Planner) moving() bool { return p.leader != 0 || p.watch.leads }

// goesOn reports whether to pull from the same node again. A slow node keeps to one.
// Pulls that are out of step would each add a little and all go on, and by the time
// that a source's last block has come, it has more.
func (p *Planner) goesOn(pull Pull, outcome Outcome, height uint64) bool {
	if p.pace > 0 && pull.led > 0 && p.leader != 0 {
		return p.leader == pull.id && outcome != Failed && height > pull.led
	}
	return outcome == More
}

// crowded reports whether a slow node must wait to turn to another. While one moves
// the tip, a rival's reply is most likely wasted, so few are tried.
func (p *Planner) crowded(now time.Time) bool {
	return p.pace > 0 && (p.trial.pull != 0 || p.moving() && !p.due(now, p.trial.began.Add(rivalTurns*p.turn())))
}

// witnessed quickens a node that keeps up, as most of its late witnesses say. Only
// liars give such a node a reason to pull, and they could make every trial late.
func (p *Planner) witnessed(ahead bool) {
	if ahead {
		p.keepsUp = max(p.keepsUp-1, surelyBehind)
	} else if p.keepsUp = min(p.keepsUp+1, surelyLevel); p.keepsUp > 0 {
		p.faster()
	}
}

// Straining reports whether blocks need all of a slow link, so that columns should wait.
func (p *Planner) Straining() bool { return p.pace > 0 && p.moving() }

// ColumnPace is the pace at which to fetch columns. They are small and asked for
// many at once, so it is not that of pulls.
func (p *Planner) ColumnPace() Pace { return p.columnPace }

// Gathered reports how long half of a repair's columns took, from f+1 nodes that
// were asked together. Liars are seldom that many of them.
func (p *Planner) Gathered(took time.Duration) {
	p.columnPace = min(Pace(bits.Len64(uint64(took/ColumnWait))), slowestColumns)
}

// Filled reports that no column is missing, so that the next begins afresh.
func (p *Planner) Filled() { p.columnPace = 0 }
