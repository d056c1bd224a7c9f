package search

import "slices"

// troubles holds all that a storm can bring, each with its chance, in percent, of being in a plan.
// Each is drawn apart from the others, so a new one changes no other trouble of any seed.
var troubles = []struct {
	name    string
	percent int
}{
	// Processes and disks.
	{"founding", 15},        // the first storm begins before the first block
	{"cut at write", 60},    // the power fails at a write to some kind of file
	{"cut at message", 60},  // or as some kind of message is sent, heard or answered
	{"cut in recovery", 50}, // or again, soon after a start
	{"blackouts", 50},       // other nodes lose power at the same instant
	{"kills", 40},           // a process is killed, acts on what is only in the page cache, and then loses power
	{"gateway restarts", 35},
	{"wipes", 40},           // a data folder is emptied
	{"damage", 60},          // or, in place of a wipe, loses one part or has bits flipped
	{"rollbacks", 30},       // or is replaced by an old copy
	{"lost watermarks", 25}, // the watermark goes with the data folder, or by itself
	{"lost keys", 25},       // a key file is lost, and its operator resets the node
	{"rot", 25},             // bits flip under a running node
	{"full disks", 20},      // at once, or as the files grow

	// A dealer whose folder was wiped or rolled back stops counting once it votes again, so another may be next. It is
	// never drawn, since a vote does not show that damage or a lost key is mended. Name it in a plan that has neither.
	// See journal/check-of-version-2.md.
	{"wipes in a row", 0},

	// The network.
	{"partitions", 40},
	{"long partition", 6}, // of 3 to 20 minutes
	{"absences", 25},      // one node is cut off for the rest of a storm, and misses its handovers
	{"weather", 55},       // some kinds of message are lost or late
	{"fog", 45},           // precommits are lost, so that rounds and locks pile up
	{"no repairs", 15},    // no column is fetched during a storm

	// The authority and the members.
	{"calls", 50}, // of draws
	{"grants", 20},
	{"gateway decrees", 20},
	{"replacements", 30},
	{"streams", 50}, // readers ask for the ledger's end, and for all the trades up to it
	{"bursts", 12},  // of trades, so that batches have a reserve

	// The liars.
	{"mischief", 60},      // they drop, delay, corrupt and replay messages
	{"false votes", 55},   // they sign other votes and proposals for each peer
	{"false notes", 55},   // they spoil re-sharings, and accept them unseen
	{"false replies", 45}, // they give false acknowledgements, heights and blocks
	{"asks", 50},          // they ask for refreshes
	{"moving liars", 55},  // each committee has other ones
	{"lying standbys", 35},
	{"lying gateway", 45},
	{"forging gateway", 40},  // the lying gateway is also one of the lab's liars
	{"deserted", 50},         // in some calms every standby is silent
	{"stalling silence", 50}, // silent nodes leave calls unanswered, and do not refuse them

	// These two need the runtime of overlay.sh.
	{"slow disks", 70},
	{"clocks", 30},
}

// NewStormPlan draws a plan of storms, with one of these sizes of committee. It has nothing to do
// with the plan that [NewPlan] draws from the same seed.
func NewStormPlan(seed uint64, seats []int) Plan {
	r := generator(seed, "plan")
	p := Plan{
		Seed: seed, Seats: oneOf(r, seats...), Pool: oneOf(r, 1, 2, 2), HopMs: oneOf(r, 1, 5, 25),
		RoundS: oneOf(r, 0, 0, 15, 40), Storms: oneOf(r, 1, 4, 8), StormS: oneOf(r, 3, 8, 20), VotesToAll: drawVotesToAll(seed),
	}
	if p.Storms == 1 {
		p.StormS *= 5
	}
	for _, trouble := range troubles {
		possible := overlaid || trouble.name != "slow disks" && trouble.name != "clocks"
		if possible && generator(seed, trouble.name).IntN(100) < trouble.percent {
			p.Troubles = append(p.Troubles, trouble.name)
		}
	}
	return p
}

func (p Plan) has(trouble string) bool { return slices.Contains(p.Troubles, trouble) }
