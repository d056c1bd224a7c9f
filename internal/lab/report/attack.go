package report

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// A Fault is one of the workload's, as it happened.
type Fault struct {
	Kind    workload.FaultKind `json:"kind"`
	Who     workload.Who       `json:"who,omitempty"`
	BeganMs Figure             `json:"began_ms"`
	EndedMs Figure             `json:"ended_ms"`
	Victims []history.Victim   `json:"victims,omitempty"`
	// ResumeMs runs from the end of a partition or a loss of power to the first
	// receipt from a block that was proposed after it.
	ResumeMs *Figure `json:"resume_ms,omitempty"`
	Theft    *Theft  `json:"theft,omitempty"`
}

// A Theft counts what a moving attacker did. What came of it is among the report's checks.
type Theft struct {
	Rounds    int `json:"rounds"`
	Copies    int `json:"copies"`
	TakenOver int `json:"taken_over"`
	Resets    int `json:"resets"`
	OldRekeys int `json:"old_rekeys"`
}

func (r *Report) addFaults(h *history.History, blocks []history.Block) {
	r.Faults = []Fault{}
	for i, f := range h.Faults {
		told := Fault{Kind: f.Kind, Who: f.Who, BeganMs: millis(f.Began), EndedMs: endless, Victims: f.Victims}
		if t := f.Theft; t != nil {
			told.Theft = &Theft{t.Rounds, t.Copies, len(t.TakenOver), t.Resets, len(t.OldRekeys)}
		}
		if f.Ended > 0 {
			told.EndedMs = millis(f.Ended)
			if f.Kind == workload.Partition || f.Kind == workload.PowerLoss {
				told.ResumeMs = new(resume(h, blocks, f.Ended))
			}
		}
		if r.Faults = append(r.Faults, told); f.Failure != "" {
			r.Unmet = append(r.Unmet, fmt.Sprintf("faults[%d], %s, did not take effect: %s", i, f.Kind, f.Failure))
		}
	}
}

func resume(h *history.History, blocks []history.Block, healed time.Duration) Figure {
	first := endless
	if i := slices.IndexFunc(blocks, func(b history.Block) bool { return b.Time.Sub(h.Start) >= healed }); i >= 0 {
		for _, t := range h.Trades {
			if t.Outcome == history.OK && t.Position >= blocks[i].First {
				first = min(first, millis(t.Done-healed))
			}
		}
	}
	return first
}

// BadClients says what became of the cheats, and what they cost.
type BadClients struct {
	Tally
	Kinds map[workload.Cheat]*Tally `json:"kinds"`

	// The bytes on all links that one submission causes until it is ordered.
	BytesPerBadTrade  Figure `json:"bytes_per_bad_trade"`
	BytesPerGoodTrade Figure `json:"bytes_per_good_trade"`
}

// A Tally counts submissions by their outcome.
type Tally struct {
	Sent      int `json:"sent"`
	Saved     int `json:"saved"` // answered with a receipt
	Refused   int `json:"refused"`
	Throttled int `json:"throttled"`
	Other     int `json:"other"` // shed, too late for their epoch, or unanswered
}

func (t *Tally) add(c code.Code, n int) {
	switch t.Sent += n; c {
	case "":
		t.Saved += n
	case code.BadShare, code.Malformed, code.TooLarge:
		t.Refused += n
	case code.Throttled:
		t.Throttled += n
	default:
		t.Other += n
	}
}

// addSetbacks counts every attempt, since the SDK hides those that it tries again.
func (r *Report) addSetbacks(h *history.History) {
	var honest Tally
	r.Setbacks, r.SetbacksByGateway = make(map[code.Code]int), make(map[string]map[code.Code]int)
	for s, n := range h.Setbacks {
		if r.SetbacksByGateway[s.Gateway] == nil {
			r.SetbacksByGateway[s.Gateway] = make(map[code.Code]int)
		}
		r.SetbacksByGateway[s.Gateway][s.Code] = n
		r.Setbacks[s.Code] += n
		honest.add(s.Code, n)
	}
	r.HonestRefused, r.HonestThrottled = honest.Refused, honest.Throttled
}

// addBadClients charges every trade in a batch alike for its deliveries and its
// first certificate, and the cheaters for all refusals and second certificates.
// A certificate goes to each dealer twice: from its gateway, and in a proposal.
func (r *Report) addBadClients(h *history.History, blocks []history.Block) {
	if len(h.Bad) == 0 {
		return
	}
	b := &BadClients{Kinds: make(map[workload.Cheat]*Tally)}
	var requests Figure
	for _, t := range h.Bad {
		if b.Kinds[t.Cheat] == nil {
			b.Kinds[t.Cheat] = new(Tally)
		}
		b.add(h.Failure(t.Outcome).Code, 1)
		b.Kinds[t.Cheat].add(h.Failure(t.Outcome).Code, 1)
		requests += Figure(t.Sent)
	}
	var batched, certificates, complaints Figure
	for _, block := range blocks {
		if !block.Time.Before(h.Start) {
			batched += Figure(block.Batched)
			certificates += Figure(2 * r.Dealers * (block.CertificateBytes - block.ComplaintBytes))
			complaints += Figure(2 * r.Dealers * block.ComplaintBytes)
		}
	}
	sent, saved := Figure(b.Sent), Figure(r.Saved)
	inBatch := (r.WireBytesPerShare*saved*Figure(r.Dealers) + certificates) / batched
	// Cheaters draw from the same sizes, so their requests stand for both.
	b.BytesPerGoodTrade = requests/sent + inBatch
	b.BytesPerBadTrade = (requests + min(max(batched-saved, 0), sent)*inBatch + complaints) / sent
	r.BadClients = b
}
