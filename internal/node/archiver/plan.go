package archiver

import (
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A planner decides what to list, read, put and drop, and judges what the archives hold. It is all of the files whose names begin
// with "plan". They make no request, read no clock and take no lock: the loops bring facts and results, and carry out the steps.
//
// Archiver.mu guards the stocks. The other fields never change.
type planner struct {
	options   *Options
	self      sign.PublicKey
	sites     []*cold.Site
	catalogue *volume.Catalogue

	began         time.Time
	droppedBefore uint64 // the volumes that had been dropped by then

	stocks []*stock // by archive
}

// facts are what the planner is told of the rest of the node, at one moment.
type facts struct {
	now     time.Time
	ledger  *ledger.State
	dropped uint64 // volumes
	owes    bool   // the node has yet to find those in an archive
}

// poll is the pause between two looks at the archives.
func (p *planner) poll() time.Duration { return p.options.Wait / 10 }

// seatIn returns this node's seat. A dealer or a winner that was replaced keeps it until its term ends.
func (p *planner) seatIn(state *ledger.State) (seat int, ok bool) {
	if _, seat, listed := state.Registry.Node(p.self); listed {
		return seat, true
	}
	if seat := slices.IndexFunc(state.Handover.Incoming(), p.isSelf); seat >= 0 {
		return seat, true
	}
	return state.Committee.SeatOf(p.self)
}

func (p *planner) isSelf(n committee.Node) bool { return n.Key == p.self }

// filesOf returns the files of a volume that this node answers for. One that was replaced answers for none.
func (p *planner) filesOf(state *ledger.State, number uint64) (files []cold.File) {
	if seat, listed := p.seatIn(state); listed {
		for _, site := range p.sites {
			files = append(files, filesAt(site, number, seat)...)
		}
	}
	return files
}

func filesAt(site *cold.Site, number uint64, seat int) (files []cold.File) {
	for _, k := range []volume.Kind{volume.Common, volume.Seals, volume.Kind(seat)} {
		files = append(files, cold.File{Site: site, Volume: number, Kind: k})
	}
	return files
}

// rank returns this node's place among the nodes of its operator that answer for a file. It turns with the volumes.
func (p *planner) rank(state *ledger.State, f cold.File, shift uint64) int {
	registry := state.Registry
	self, seat, _ := registry.Node(p.self)
	nodes := slices.Concat(registry.Pools...)
	if f.Kind >= 0 && seat < len(registry.Pools) && seat >= 0 {
		nodes = slices.Clone(registry.Pools[seat])
	}
	nodes = slices.DeleteFunc(nodes, func(n committee.Node) bool { return n.Operator != self.Operator })
	at := slices.IndexFunc(nodes, p.isSelf)
	if at < 0 {
		return 0
	}
	return int((uint64(at) + f.Volume + shift + uint64(f.Kind-volume.Common)) % uint64(len(nodes)))
}

// turn returns how long this node leaves a missing file to its siblings. The first in rank puts at once and the second
// after half the wait. Later ones follow ever more closely, so that a node whose siblings are all down is not held up for long.
func (p *planner) turn(state *ledger.State, f cold.File) time.Duration {
	rank, wait := p.rank(state, f, 0), p.options.Wait
	if rank == 0 {
		return 0
	}
	// A short wait must still leave the first the time to finish the volume, and to put it.
	grace := max(0, 2*Spread(p.catalogue.At(f.Volume).Trades())-wait/2)
	return grace + time.Duration(math.Log2(float64(rank+1))*float64(wait)/2)
}

// scrubbers is how many of an operator's nodes take their turn at a file that all seats share.
const scrubbers = 2

// scrubDepth has every node read its own seat's file. The first in rank reads a shared one in each of its passes, whenever
// that is. Two more siblings take turns by the scrub's period, so that a node which is down leaves no file unread.
func (p *planner) scrubDepth(at facts, f cold.File, every time.Duration) depth {
	period := uint64(at.now.Truncate(every).UnixNano() / int64(every))
	if f.Kind >= 0 || p.rank(at.ledger, f, 0) == 0 || p.rank(at.ledger, f, period*scrubbers) < scrubbers {
		return waivers
	}
	return table
}
