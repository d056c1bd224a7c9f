package fetch

import (
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// A Priority orders wants. The lowest value goes first.
type Priority int

const (
	// Live is for what a vote or a receipt waits on. Only other live requests count against
	// its window and its shares, so background work cannot hold it up.
	Live Priority = iota
	Blocks
	Manifests
	Columns
)

// A Want describes one piece, and who may have it.
type Want struct {
	Priority Priority
	Height   uint64 // orders wants of one priority, lowest first

	// Bytes is the size of one answer. If it is zero, the answer can be cut to any size, and
	// the scheduler chooses that.
	Bytes int
	// Wait is how long a source may hold the request because it has nothing yet. Such a search
	// must be Brief, and ends as soon as a request is late.
	Wait time.Duration

	// Preferred peers give the piece more cheaply than the others. They are asked first, in
	// this order, and room in their shares is waited for. Those in bad standing are passed
	// over, and must also be among the others if the search is to be sure of asking them.
	Preferred []committee.Node
	// Sources are asked tier by tier, but those in bad standing after all tiers.
	Sources [][]committee.Node
	// Fallback peers are asked after those, since any number of them may lie.
	Fallback []committee.Node
	// LastResort peers are asked only when no other is left, since most of them are gone for good.
	LastResort []committee.Node

	// Parts is how many answers from sources make up the piece, if that is more than one.
	Parts int
	// Brief has one timely request at a time, and ends the search once nobody is left to ask
	// and every open request is late. It suits a caller that will ask again.
	Brief bool
	// Patient keeps a Brief search open for a source that has yet to be asked only because its share is
	// full, as long as none of that source's requests is late. It suits a caller that takes failure for an answer.
	Patient bool
	// Persistent asks the sources that gave no answer again, for as long as a late request keeps the
	// search open. Otherwise one peer that stalls would keep the caller from them for a whole Timeout.
	Persistent bool
}

// An Outcome is what an answer was worth.
type Outcome int

const (
	Failed Outcome = iota // no answer came, or none of use
	Short                 // it sent less than it claims to have
	False                 // it sent what no honest peer would
	Part                  // the answer is one of the want's parts
	Whole                 // the answer completes the want
	Last                  // the want is met by an answer that was smaller than expected, or by none
)

func (o Outcome) ends() bool { return o == Whole || o == Last }
