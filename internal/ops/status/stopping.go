package status

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
)

// DefaultSpare asks MayStop to keep half of the faults that the committee can bear.
const DefaultSpare = -1

// MayStop returns nil if the processes with these names or addresses can stop together, and saving would then
// still bear the loss of so many more dealers. It rests on what the processes say of themselves.
func (r *LedgerReport) MayStop(names []string, spare int) error {
	for _, name := range names {
		if !slices.ContainsFunc(r.Processes, func(p Line) bool { return p.isAmong([]string{name}) }) {
			return code.BadConfig.Errorf("no node or gateway has the name or address %q; sealed status lists them", name)
		}
	}
	if err := r.Err(); err != nil {
		return err
	}
	now, then := r.strengthWithout(nil), r.strengthWithout(names)
	if spare == DefaultSpare {
		spare = now.seats.Faulty() / 2
	}
	needed := now.seats.Quorum() + spare

	// A process that counts for nothing already may always be stopped and mended. So each rule holds only against a loss.
	switch {
	case then.dealers < now.dealers && then.dealers < needed:
		return code.Unavailable.Errorf("not now: %d dealers would be ready, and it takes %d and %d to spare; wait until more are ready, or stop fewer",
			then.dealers, now.seats.Quorum(), spare)
	case then.drawn < now.drawn && then.drawn < float64(needed)-roundingError:
		return code.Unavailable.Errorf("not now: the next draw would seat %.1f ready nodes on average, and it takes %d and %d to spare; wait until more are ready, or stop fewer",
			then.drawn, now.seats.Quorum(), spare)
	case then.gateways < now.gateways && then.gateways == 0:
		return code.Unavailable.Errorf("not now: no other gateway is ready with the roster in force; start another first")
	case then.saving < now.saving && then.saving < needed:
		return code.Unavailable.Errorf("not now: too few dealers would take trades within reach of a gateway and of each other, since it takes %d and %d to spare; mend the links, wait for more dealers, or stop fewer",
			now.seats.Quorum(), spare)
	}
	return nil
}

// roundingError is more than a sum of 64 fractions can be out by, and less than any one node adds to it.
const roundingError = 1e-9

// strength counts the processes that are ready, and the dealers on which saving rests.
type strength struct {
	seats    quorum.Size
	dealers  int
	drawn    float64 // how many of them a draw would seat, on average
	gateways int
	saving   int // ready or not
}

func (r *LedgerReport) strengthWithout(names []string) (s strength) {
	var nodes, ready [quorum.MaxSeats]int // by pool
	for _, p := range r.Processes {
		counts := p.ready && !p.isAmong(names)
		if p.Seat == nil {
			if counts {
				s.gateways++
			}
			continue
		}
		nodes[*p.Seat]++
		if counts {
			ready[*p.Seat]++
		}
		if counts && p.seated {
			s.dealers++
		}
	}
	for pool, size := range nodes {
		if size > 0 {
			s.seats++
			s.drawn += float64(ready[pool]) / float64(size)
		}
	}
	s.saving = r.savingWithout(names, s.seats)
	return s
}

// savingWithout counts the dealers on which saving would rest without some processes.
func (r *LedgerReport) savingWithout(names []string, seats quorum.Size) int {
	dealers := make(workingDealers)
	var gateways []workingGateway
	for _, p := range r.Processes {
		switch {
		case !p.working || p.isAmong(names):
		case p.Seat == nil:
			gateways = append(gateways, workingGateway{p.Site, p.reaches})
		default:
			dealers[*p.Seat] = p.reaches
		}
	}
	return dealers.saving(gateways, seats.Quorum())
}

func (p Line) isAmong(names []string) bool {
	return slices.Contains(names, p.Name) || slices.Contains(names, p.Address)
}
