package search

import (
	"net/netip"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/sim"
)

// A host is a process, and what the trial does to it.
type host struct {
	*sim.Process
	acting             atomic.Int32
	everLied, lostDisk atomic.Bool
	lostKeys           atomic.Bool
	flipped            atomic.Bool // it may have damage that it has yet to find
	wasFull            atomic.Bool // its disk has been full
	redealer           liar.Redealer
	outages            chan outage
	relapse            atomic.Int64 // writes until its power fails again, if positive
	checked            uint64       // the height up to which its blocks agree with the order
	killed             bool         // its last outage was not a loss of power
	lastWords          atomic.Int64 // messages until its power fails, if positive
	backup             atomic.Pointer[sim.Backup]
	slowness           atomic.Int64              // the longest that a sync takes, in milliseconds
	skew               int64                     // of its wall clock, in nanoseconds
	markLost           atomic.Pointer[time.Time] // when its watermark was removed, if it has not voted since
	voting             bool                      // when it was last looked at; the rig's lock guards it
	replaced           bool
	harmed             time.Time // when harm to its files was last allowed; the rig's lock guards it
}

func (h *host) role() role { return role(h.acting.Load()) }

func (h *host) makeRoom() {
	h.Full.Store(false)
	if h.Size.Load() > 0 {
		h.Size.Store(1 << 40) // with no size at all, the node could not measure its room
	}
}

// An outage is a time for which a process is down.
type outage struct {
	lasts     time.Duration
	unnoticed bool   // its peers are not told that the connections have ended
	meanwhile func() // may be nil
}

// adopt starts a process, and starts it again after each outage.
func (t *stormTrial) adopt(p *sim.Process) {
	h := &host{Process: p, outages: make(chan outage, 1)}
	t.mu.Lock()
	t.hosts = append(t.hosts, h)
	t.mu.Unlock()
	t.byKey.Store(p.Key, h)
	go func() {
		for p.Start(); ; p.Start() {
			o, heal := <-h.outages, func() {}
			if o.unnoticed {
				heal = t.Network.Cut(func(from, to netip.Addr) bool { return from == p.IP || to == p.IP })
			}
			hung := time.AfterFunc(10*time.Minute, func() { t.fail("stop", "%s does not stop", p.Name) })
			p.Crash()
			hung.Stop()
			if o.meanwhile != nil {
				o.meanwhile()
			}
			t.nap(o.lasts)
			heal()
			p.Seeds = nil // as the operators' guide asks, once nodes have been replaced
			for _, successor := range t.Nodes()[t.plan.Seats*t.plan.Pool:] {
				if successor != p {
					p.Seeds = append(p.Seeds, successor.Address)
				}
			}
			h.lastWords.Store(0)
			h.relapse.Store(0)
			if h.killed {
				h.lastWords.Store(1 + random.Shared.Int64N(oneOf[int64](random.Shared, 1, 8, 24)))
			} else if t.plan.has("cut in recovery") && t.storming() && chance(35) {
				h.relapse.Store(1 + random.Shared.Int64N(oneOf[int64](random.Shared, 10, 40, 120)))
			}
		}
	}()
}

// cut takes a process's power at this instant, and reports whether it was up.
func (t *stormTrial) cut(h *host, o outage, why string) bool {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	if !h.Up() {
		return false
	}
	surviving := oneOf(random.Shared, 0, 0, 50, 50, 100)
	if t.plan.has("kills") && !h.killed && o.meanwhile == nil && chance(75) {
		// What it has not synced stays in the page cache, where its next run finds it, until the power fails too.
		h.killed, o.lasts = true, min(o.lasts, 50*time.Millisecond)
		h.PowerOff(sim.Killed)
		t.say("%s is killed %s", h.Name, why)
	} else {
		if h.killed {
			surviving = 0
		}
		h.killed = false
		h.PowerOff(surviving)
		t.say("%s loses power for %v %s, and keeps %d%% of what was not synced", h.Name, o.lasts, why, surviving)
	}
	t.outages.Add(1)
	h.outages <- o
	return true
}

func someOutage() outage {
	return outage{lasts: ms(oneOf(random.Shared, 1, 1, 50, 300, 1000, 3000, 12000)), unnoticed: chance(30)}
}
