package history

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/lab/workload"
)

// A Fault is what became of one of a workload's faults.
type Fault struct {
	workload.Fault
	Began, Ended time.Duration // Ended is zero if the victims never recovered
	Victims      []Victim
	Theft        *Theft // of a fault of that kind
	Failure      string // why it did not take effect; empty if it did
}

// A Victim is a process that a Fault befell.
type Victim struct {
	Name    string `json:"name"`
	Liar    string `json:"liar,omitempty"`
	Struck  bool   `json:"-"`                  // by the lab on its machine
	WasDown bool   `json:"was_down,omitempty"` // already, by another fault
	// Effect counts what the fault did: lies told, writes delayed, reads and
	// writes blocked, bytes lost, or 1 for a pause.
	Effect uint64 `json:"effect"`
	// DoubleProposals counts the rounds, so far, in which it proposed two blocks.
	DoubleProposals uint64 `json:"double_proposals,omitempty"`
}

// Befell reports whether the process is among the victims.
func (f *Fault) Befell(name string) bool {
	return slices.ContainsFunc(f.Victims, func(v Victim) bool { return v.Name == name })
}

// FaultOf returns the first fault that a process was under at any time in a span, or nil.
func (h *History) FaultOf(name string, from, to time.Duration) *Fault {
	for i := range h.Faults {
		if f := &h.Faults[i]; f.Began <= to && (f.Ended == 0 || f.Ended > from) && f.Befell(name) {
			return f
		}
	}
	return nil
}

// Sound reports whether a process never lied, and has recovered from every fault.
func (h *History) Sound(name string) bool {
	return !slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.Befell(name) && (f.Kind == workload.Lie || f.Ended == 0) })
}

// Lied reports whether a process was ever made to lie.
func (h *History) Lied(name string) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.Befell(name) && f.Kind == workload.Lie })
}

// Alive reports whether a process should be running at the end.
func (h *History) Alive(name string) bool {
	return !slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.Befell(name) && f.Kind.Stops() && f.Ended == 0 })
}

// A BadTrade is one submission by a cheater, to one gateway, with no retry.
//
// Its Index fixes its body, and is no honest trade's, except that a replay is a
// copy of an honest trade in all but its times and outcome. An equivocation is
// two of them, with one ID and different bodies.
type BadTrade struct {
	Trade
	Cheat      workload.Cheat
	Cheater    int32        // the controller who sent it
	Gateway    string       // that it was sent to
	Seats      quorum.Seats // that were given no valid share
	Epoch      uint64
	Commitment digest.Hash // zero, like the ID, if what was sent is no split
	Junk       bool        // it may be saved, but every reader must find it malformed
	Sent       int32       // bytes
}

// BadIndexes is the first Index of a cheater's own trades.
const BadIndexes = 1 << 62
