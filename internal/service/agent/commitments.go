package agent

import (
	"math/bits"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/agent/notes"
)

const quarter = 15 * time.Minute

// A commitment's file in agent/commitments is durable before its offer or its acceptance leaves the agent.
type commitment notes.Commitment

// whIn returns the Wh that fall in the quarter of an hour from a time, rounded up.
func (c commitment) whIn(start time.Time) int64 {
	seconds := min(c.End.Unix(), start.Add(quarter).Unix()) - max(c.Start.Unix(), start.Unix())
	if seconds <= 0 {
		return 0
	}
	high, low := bits.Mul64(c.Wh, uint64(seconds))
	wh, rest := bits.Div64(high, low, uint64(c.End.Unix()-c.Start.Unix()))
	return int64(wh + min(rest, 1))
}

const (
	millionths = 1_000_000
	// mostCost is the highest max_cost. Costs are counted only up to pastAnyCost, so that no sum of two overflows.
	mostCost    = 1_000_000_000_000
	pastAnyCost = mostCost*millionths + 1
)

// cost returns the millionths that the member pays, rounded up. What it is paid offsets nothing, since that deal may lapse or end.
// A record of 0.4.0 has no price until an office lists it, and counts at the worst price meanwhile.
func (c commitment) cost(worstPrice int64) int64 {
	pays := worstPrice
	if c.Price != nil && c.Sells {
		pays = -*c.Price
	} else if c.Price != nil {
		pays = *c.Price
	}
	if pays <= 0 {
		return 0
	}
	high, low := bits.Mul64(c.Wh, uint64(pays))
	if high >= 1000 {
		return pastAnyCost
	}
	cost, rest := bits.Div64(high, low, 1000)
	return int64(min(min(cost, pastAnyCost)+min(rest, 1), pastAnyCost))
}

// sharesQuarterWith reports whether two commitments are on one side, and both deliver in some quarter of an hour.
func (c commitment) sharesQuarterWith(other commitment) bool {
	return c.Sells == other.Sells && c.Start.Truncate(quarter).Before(other.End) && other.Start.Truncate(quarter).Before(c.End)
}

// A load is the energy of the quarter of an hour from a time.
type load struct {
	start time.Time
	wh    int64
}

// fullestQuarter returns that quarter of a commitment's delivery in which it and the others deliver the most.
// The sum can only rise in the quarter in which a delivery starts, or in the next, so no other is looked at.
func fullestQuarter(c commitment, others []commitment) (fullest load) {
	all, seen := append([]commitment{c}, others...), make(map[int64]bool)
	for _, rising := range all {
		first := rising.Start.Truncate(quarter)
		for _, start := range []time.Time{first, first.Add(quarter)} {
			if seen[start.Unix()] || c.whIn(start) == 0 {
				continue
			}
			seen[start.Unix()] = true
			here := load{start: start}
			for _, each := range all {
				here.wh += each.whIn(start)
			}
			if here.wh > fullest.wh {
				fullest = here
			}
		}
	}
	return fullest
}

const (
	// maxTickets bounds a record. An offer that is accepted under more keys has only anyTicket.
	maxTickets = 16
	// anyTicket stands for every entry of the outbox that may accept the offer.
	anyTicket = "any"
)

// ticketsWith returns a deal's tickets once another commitment to it is known, which has one ticket or none.
func ticketsWith(held []string, c commitment) []string {
	switch {
	case len(held) == 0, len(c.Tickets) == 0:
		return nil
	case held[0] == anyTicket, slices.Contains(held, c.Tickets[0]):
		return held
	case len(held) >= maxTickets:
		return []string{anyTicket}
	}
	return slices.Concat(held, c.Tickets)
}

// liveTickets says which acceptances the entries of an outbox may still save, or may have saved.
type liveTickets struct {
	tickets   map[string]bool
	deadlines map[int64]bool // of the offers that those entries accept
	plain     bool           // one of them is a trade, whose body may accept any offer
}

func liveTicketsOf(entries []client.Queued) liveTickets {
	live := liveTickets{tickets: make(map[string]bool), deadlines: make(map[int64]bool)}
	for _, q := range entries {
		if q.Failure != nil && (q.Failure.Trade != nil || q.Failure.Code.ShowsUnsaved()) {
			continue
		}
		live.tickets[ticketOf(q.Key)] = true
		if q.Offer == nil {
			live.plain = true
		} else {
			live.deadlines[q.Offer.Deadline.Unix()] = true
		}
	}
	return live
}

func (l liveTickets) hold(c commitment) bool {
	if slices.Contains(c.Tickets, anyTicket) {
		return l.plain || l.deadlines[c.Deadline.Unix()]
	}
	return slices.ContainsFunc(c.Tickets, func(ticket string) bool { return l.tickets[ticket] })
}
