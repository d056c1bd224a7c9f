package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Where ordinary delay ends.
const (
	lagBlocks  = 10
	lagColumns = 32
	slowAckMs  = 1000
)

const keptChanges = 8

// A condition is the gravest thing that ails a process.
type condition string

const (
	unheard condition = "unheard" // not asked yet
	silent  condition = "silent"
	lagging condition = "lagging"
	keyless condition = "keyless" // a dealer that cannot vote, take shares or answer readers until it has its keys
	cutOff  condition = "cut-off" // a dealer from most gateways, or either from a quorum
	slow    condition = "slow"
	ready   condition = "ready"

	tooOld      condition = "too-old"
	lockedOut   condition = "locked-out"
	full        condition = "full"         // it takes no trades, for want of room on its disk
	damaged     condition = "damaged"      // its history has holes
	unproven    condition = "unproven"     // it has not shown that it holds its columns, as when its archive is gone
	joining     condition = "joining"      // a new node that is in no draw yet
	noQuorum    condition = "no-quorum"    // it is sound, as far as can be seen, and waits for other dealers
	staleRoster condition = "stale-roster" // a gateway that lacks the roster in force
)

// ails reports whether a node in this condition is listed apart. Waiting for keys is part of a handover.
func (c condition) ails() bool { return c != ready && c != unheard && c != keyless && c != noQuorum }

// A picture is what the page draws.
type picture struct {
	Name      string      `json:"name"`
	Ledger    digest.Hash `json:"ledger"`
	NowMs     int64       `json:"now_ms"`
	CanLookUp bool        `json:"can_look_up"`

	// Recent is false if the ledger may have moved on, to other blocks, dealers and gateways.
	Recent bool `json:"recent"`

	Quorum    int    `json:"quorum"`
	Threshold int    `json:"threshold"`
	Round     uint64 `json:"round"`
	Epoch     uint64 `json:"epoch"`
	Height    uint64 `json:"height"`
	Trades    uint64 `json:"trades"`

	Seats    []seat    `json:"seats"`
	Nodes    int       `json:"nodes"`
	Ailing   []node    `json:"ailing"` // see condition.ails
	Gateways []gateway `json:"gateways"`
	Handover progress  `json:"handover"`
	Changes  []change  `json:"changes"` // newest first
	Seconds  []second  `json:"seconds"`
}

type node struct {
	Name      string    `json:"name"`
	Operator  string    `json:"operator"`
	Seat      int       `json:"seat"`
	Dealer    bool      `json:"dealer"`
	Condition condition `json:"condition"`
	Behind    uint64    `json:"behind"`  // blocks
	Missing   int       `json:"missing"` // columns

	// Working says that a dealer takes trades, as one that is locked out or damaged still may.
	Working bool `json:"working"`
}

// A seat adds what the gateways have seen of its dealer in this epoch.
type seat struct {
	node
	AckMs    uint32 `json:"ack_ms"`
	Accepted uint64 `json:"accepted"`
	Refused  uint64 `json:"refused"`
}

type gateway struct {
	Name      string    `json:"name"`
	Condition condition `json:"condition"`
	Unsaved   uint32    `json:"unsaved"`
}

type progress struct {
	Phase    string   `json:"phase"`
	Round    uint64   `json:"round"`
	Renewal  bool     `json:"renewal"`
	Waiting  string   `json:"waiting"`
	Lapse    string   `json:"lapse"`
	DueMs    uint64   `json:"due_ms"`
	Winners  []string `json:"winners"`
	Drawn    []int    `json:"drawn"`
	Offered  []int    `json:"offered"`
	Reshared []int    `json:"reshared"`
	Struck   []int    `json:"struck"`
	Accepted []int    `json:"accepted"`
}

// A change is a handover that has finished.
type change struct {
	TimeMs  uint64 `json:"time_ms"`
	Round   uint64 `json:"round"`
	Renewal bool   `json:"renewal"`
	New     []int  `json:"new"`     // seats that changed hands
	Keyless []int  `json:"keyless"` // seats whose winner posted no keys
}

// A second joins the gateways' accounts of it. Percentiles cannot be added up,
// so its waits are those of the slowest gateway.
type second struct {
	Unix    int64  `json:"unix"`
	Saved   uint32 `json:"saved"`
	Shed    uint64 `json:"shed"`
	Refused uint64 `json:"refused"`
	P50Ms   uint32 `json:"p50_ms"`
	P99Ms   uint32 `json:"p99_ms"`
}

func (s *sight) picture(now time.Time) *picture {
	n, h := s.sitting.Size(), &s.progress
	if !s.recent(now) { // those who agreed on it may have lost their seats
		h = new(remote.Progress)
	}
	p := &picture{
		Name: s.genesis.Name, Ledger: s.ledger, NowMs: now.UnixMilli(), Quorum: n.Quorum(), Threshold: n.Threshold(),
		Recent: s.recent(now), Round: s.sitting.Round, Epoch: s.sitting.Epoch, Height: s.height, Trades: s.trades,
		Ailing: []node{}, Gateways: []gateway{}, Changes: s.changes(), Seconds: s.series(now),
		Handover: progress{
			Phase: h.Phase.String(), Round: h.Round, Renewal: h.Renewal, Waiting: h.Waiting, Lapse: h.Lapse, DueMs: h.DueMs,
			Winners: append([]string{}, h.Winners...), Drawn: list(h.Partials), Offered: list(h.Offered),
			Reshared: list(h.Reshared &^ h.Struck), Struck: list(h.Struck), Accepted: list(h.Accepted),
		},
	}
	answering := 0
	for _, dealer := range s.sitting.Seats {
		if s.accounts[dealer.Key].StatusReply != nil {
			answering++
		}
	}
	outage := answering < n.Quorum() && !p.Recent
	for _, placed := range s.nodes() {
		line := s.node(placed)
		// A node that has restarted cannot catch up without a quorum, although it may lack nothing.
		if outage && line.Condition == lagging && line.Behind <= lagBlocks && line.Missing <= lagColumns {
			line.Condition = noQuorum
		}
		if outage && line.Condition == unproven { // the proof takes other dealers
			line.Condition = ready
		}
		p.Nodes++
		if line.Condition.ails() {
			p.Ailing = append(p.Ailing, line)
		}
		if placed.dealer {
			p.Seats = append(p.Seats, s.seat(line))
		}
	}
	s.markPartitions(p.Seats)
	for _, g := range s.registry.Gateways {
		r, asked := s.gateways[g.Key]
		line := gateway{Name: committee.Printable(g.Name), Condition: ready, Unsaved: r.GetUnsaved()}
		switch {
		case !asked:
			line.Condition = unheard
		case r == nil:
			line.Condition = silent
		case !r.Ready && outage:
			line.Condition = noQuorum
		case !r.Ready:
			line.Condition = cutOff
		case status.LacksRoster(r, s.roster):
			line.Condition = staleRoster
		}
		p.Gateways = append(p.Gateways, line)
	}
	return p
}

func (s *sight) node(n placedNode) node {
	line := node{Name: committee.Printable(n.Name), Operator: committee.Printable(n.Operator), Seat: n.seat, Dealer: n.dealer, Condition: ready}
	a, asked := s.accounts[n.Key]
	if a.StatusReply == nil {
		line.Condition = silent
		if !asked {
			line.Condition = unheard
		}
		return line
	}
	line.Behind, line.Missing = a.behind(), a.Missing
	late := !a.CaughtUp || line.Behind > lagBlocks || a.Missing > lagColumns
	lacksKeys := n.dealer && a.Epoch == s.sitting.Epoch && !(a.Voting && a.Dealing && a.Vault)
	line.Working = n.dealer && !late && !lacksKeys && !a.Full
	switch {
	case a.Protocol > a.Supports:
		line.Condition = tooOld
	case a.LockedOut:
		line.Condition = lockedOut
	case a.Full:
		line.Condition = full
	case a.Joining:
		line.Condition = joining
	case late:
		line.Condition = lagging
	case a.Stuck.Count > 0 || a.Damaged > 0:
		line.Condition = damaged
	case lacksKeys:
		line.Condition = keyless
	case a.Owes:
		line.Condition = unproven
	}
	return line
}

func (s *sight) seat(dealer node) seat {
	line := seat{node: dealer}
	var acks []uint32
	var away int
	for _, g := range s.registry.Gateways {
		r := s.gateways[g.Key]
		if r.GetEpoch() != s.sitting.Epoch || len(r.GetSeats()) != len(s.sitting.Seats) {
			continue
		}
		seen := r.Seats[dealer.Seat]
		acks = append(acks, seen.GetAckMs())
		line.Accepted += seen.GetAcceptedShares()
		line.Refused += seen.GetRefusedShares()
		if !seen.GetUp() {
			away++
		}
	}
	switch line.AckMs = median(acks); {
	case !line.Working:
	case 2*away > len(acks):
		line.Condition, line.Working = cutOff, false
	case line.Condition == ready && line.AckMs > slowAckMs:
		line.Condition = slow
	}
	return line
}

// markPartitions cuts off each working dealer that says that it reaches no quorum of those.
// With no quorum at work, that would be all of them, and would hide those that are to blame.
func (s *sight) markPartitions(seats []seat) {
	var working quorum.Seats
	for _, line := range seats {
		if line.Working {
			working.Add(line.Seat)
		}
	}
	least := s.sitting.Size().Quorum()
	if working.Len() < least {
		return
	}
	for i, line := range seats {
		a := s.accounts[s.sitting.Seats[line.Seat].Key]
		if line.Working && a.Epoch == s.sitting.Epoch && a.Progress != nil && (a.Progress.Reaches&working).Len() < least {
			seats[i].Condition, seats[i].Working = cutOff, false
		}
	}
}

// changes leaves out the founding, which hands nothing over.
func (s *sight) changes() []change {
	changes := []change{}
	for i := 1; i < len(s.committees); i++ {
		before, after := s.committees[i], s.committees[i-1]
		var changed quorum.Seats
		for seat := range after.Seats {
			if after.Seats[seat].Key != before.Seats[seat].Key {
				changed.Add(seat)
			}
		}
		changes = append(changes, change{after.Proof.Last().Header.TimeMs, after.Round, after.Round == before.Round, list(changed), list(after.Absent())})
	}
	return changes
}

// series leaves out the last two seconds, which not every gateway has told of.
func (s *sight) series(now time.Time) []second {
	series := []second{}
	for _, unix := range slices.Sorted(maps.Keys(s.seconds)) {
		if unix > now.Unix()-2 {
			break
		}
		sum := second{Unix: unix}
		var ordered []uint32 // each gateway counts all trades
		for _, one := range s.seconds[unix] {
			ordered = append(ordered, one.GetOrdered())
			sum.Shed += uint64(one.GetShed())
			sum.Refused += uint64(one.GetRefused())
			sum.P50Ms, sum.P99Ms = max(sum.P50Ms, one.GetP50Ms()), max(sum.P99Ms, one.GetP99Ms())
		}
		sum.Saved = median(ordered)
		series = append(series, sum)
	}
	return series
}

// median sorts values. It is zero if there are none.
func median[T cmp.Ordered](values []T) (middle T) {
	if slices.Sort(values); len(values) > 0 {
		middle = values[len(values)/2]
	}
	return middle
}

func list(seats quorum.Seats) []int { return slices.AppendSeq([]int{}, seats.Each()) }
