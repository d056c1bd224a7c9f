// Package permit decides what a node may do. One table lists, for each permission, the facts that stand against it.
// The node only finds the facts out, and whatever it tells its operator is the reason that this package gave.
package permit

import (
	"fmt"
	"slices"
)

// A Fact is true or false of a node at one moment.
type Fact uint8

// The facts. The words in which each is given as a reason, below, define them.
const (
	None Fact = iota // stands for no reason, and is never asked about

	ReadOnly
	DiskLow
	DiskFull
	DiskHung

	CatchingUp
	CutOff
	Behind
	HistoryUnsure
	WatermarkUnsure
	Keyless
	TooOld
	Skimming

	Unlisted
	Poolless
	Joining
	Winner
	NoSeatKeys
	NoEngine
	Abstaining

	Damaged
	Stuck
	Unproved
	OwesSpares
	OwesDeposit
	ArchiveUnproved
	ArchiveUnfit
	LacksVotedColumns
	LacksSettledColumns
	LacksRecentColumns

	facts
)

var reasons = [facts]string{
	ReadOnly: "it runs read-only, because its disk is full",
	DiskLow:  "its disk is nearly full",
	DiskFull: "its disk has less than half of its reserve",
	DiskHung: "a write to its disk has not returned",

	CatchingUp:      "it is catching up",
	CutOff:          "it has reached too few dealers to know of new blocks",
	Behind:          "it lacks blocks that it once held",
	HistoryUnsure:   "its history is damaged, so it may lack blocks that it once held",
	WatermarkUnsure: "its watermark was lost",
	Keyless:         "its key's folder has neither its key nor its watermark",
	TooOld:          "its build is too old for the ledger",
	Skimming:        "it has no room to keep the blocks that it follows",

	Unlisted:   "the ledger does not list it",
	Poolless:   "it belongs to no seat's pool",
	Joining:    "it is joining",
	Winner:     "it has won a seat",
	NoSeatKeys: "it has no keys for a seat in this epoch",
	NoEngine:   "it has yet to take part in ordering",
	Abstaining: "its signing record was lost or is ahead of its history, so it waits for the others to decide more blocks",

	Damaged:             "its history has damaged records",
	Stuck:               "other nodes cannot supply some of its batches",
	Unproved:            "it has yet to fetch its columns up to its start, or waits for one more block",
	OwesSpares:          "it is fetching the spare columns that it keeps for absent dealers",
	OwesDeposit:         "it has yet to fetch and store the deposit of the vault key",
	ArchiveUnproved:     "its archive has not shown that it holds every volume that the node has dropped",
	ArchiveUnfit:        "its archive lacks volumes, or has yet to answer",
	LacksVotedColumns:   "it lacks columns of earlier batches, for which its vote would vouch",
	LacksSettledColumns: "it lacks columns of batches that are not written off",
	LacksRecentColumns:  "it lacks columns that should have arrived",
}

// String returns a clause about the node, for its operator. It holds nothing that a stranger may not know.
func (f Fact) String() string { return reasons[f] }

// A Permission is something that a node does only while no fact stands against it.
type Permission uint8

// The permissions.
const (
	TakeBatches Permission = iota
	RunEngine              // start ordering in the sitting epoch, if only to ask for the blocks that end an abstention
	Vote
	TellHeight // have its height count as evidence of where the ledger ends
	OfferKeys  // for a seat in the next committee, or ask for a renewal
	BeStocked  // let another node be wiped or given up on its word

	Permissions
)

var acts = [Permissions]string{
	TakeBatches: "take trades",
	RunEngine:   "take part in ordering",
	Vote:        "vote",
	TellHeight:  "vouch for its height",
	OfferKeys:   "offer keys for a seat",
	BeStocked:   "vouch for its columns",
}

func (p Permission) String() string { return acts[p] }

// Refusal says in a sentence that the node lacks a permission, and why.
func (p Permission) Refusal(reason Fact) string {
	return fmt.Sprintf("it does not %v, because %v", p, reason)
}

// A rule has its last fact stand against a permission while the others hold too.
type rule []Fact

// rules has the causes before their effects, so that the first reason is the one to act on.
var rules = [Permissions][]rule{
	TakeBatches: {{DiskLow}, {CatchingUp}},
	RunEngine:   {{DiskFull}, {WatermarkUnsure, Keyless}, {CatchingUp}, {WatermarkUnsure}, {NoSeatKeys}, {LacksVotedColumns}},
	Vote:        {{DiskHung}, {NoEngine}, {Abstaining}},
	TellHeight:  {{TooOld}, {Skimming}, {Behind}, {HistoryUnsure}, {WatermarkUnsure}},
	OfferKeys: {
		{CatchingUp},
		{Winner, DiskFull}, // a winner that could not vote would only take the seat from a committee that can
		{Unlisted},         // its decree may be in the very next block
		// The other nodes of a new node's pool may be retired once it has joined.
		{Joining, Unproved}, {Joining, ArchiveUnproved},
		{ArchiveUnfit}, {LacksSettledColumns},
	},
	BeStocked: {
		{CutOff}, {Poolless},
		{ReadOnly}, // what it holds may be in its memory alone
		{Behind}, {HistoryUnsure}, {WatermarkUnsure}, {Damaged}, {Stuck},
		{ArchiveUnproved}, {LacksRecentColumns}, {Unproved}, {OwesSpares}, {OwesDeposit},
	},
}

// Against returns the first reason against a permission, or None if the node has it.
// Some facts take a look at the disk, so it asks about no more of them than it needs.
func Against(p Permission, holds func(Fact) bool) Fact {
	fails := func(f Fact) bool { return !holds(f) }
	for _, r := range rules[p] {
		if !slices.ContainsFunc(r, fails) {
			return r[len(r)-1]
		}
	}
	return None
}
