package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/lab/meter"
)

// Sums hold a figure for each role, summed over its processes.
type Sums struct {
	Dealers  Figure `json:"dealers"`
	Standbys Figure `json:"standbys"`
	Gateways Figure `json:"gateways"`
	Clients  Figure `json:"clients"`
	Office   Figure `json:"office"`
}

// Peaks hold a figure for each role, of the process in which it was highest.
type Peaks struct {
	Dealer  Figure `json:"dealer"`
	Standby Figure `json:"standby"`
	Gateway Figure `json:"gateway"`
	Client  Figure `json:"client"`
	Office  Figure `json:"office,omitzero"`
}

func sums(usage []meter.Usage, of func(u meter.Usage, role string) Figure) (s Sums) {
	for _, u := range usage {
		s = Sums{s.Dealers + of(u, "dealer"), s.Standbys + of(u, "standby"), s.Gateways + of(u, "gateway"), s.Clients + of(u, meter.Clients), s.Office + of(u, "office")}
	}
	return s
}

func peaks(usage []meter.Usage, of func(u meter.Usage, role string) Figure) (p Peaks) {
	for _, u := range usage {
		p = Peaks{max(p.Dealer, of(u, "dealer")), max(p.Standby, of(u, "standby")), max(p.Gateway, of(u, "gateway")), max(p.Client, of(u, meter.Clients)), max(p.Office, of(u, "office"))}
	}
	return p
}

// A Machine is the hardware behind one record, and what it did in its busiest window.
type Machine struct {
	meter.Machine
	Host    string   `json:"host"`
	Busiest Activity `json:"busiest_window"`
}

// An Activity is what a whole machine did for a time. Percentages are of all its cores.
type Activity struct {
	BusyPercent     Figure `json:"busy_percent"`
	StealPercent    Figure `json:"steal_percent"`
	DiskWaitPercent Figure `json:"disk_wait_percent"`
	RunQueue        int    `json:"run_queue"`      // the longest that a sample saw
	OwnCores        Figure `json:"own_cores"`      // used by the process that made the record
	LongestGapMs    Figure `json:"longest_gap_ms"` // between samples; well over 1,000 if that process or the machine stood still
}

// spanning returns the samples from the last one before from to the first one after to.
func spanning(samples []meter.Sample, from, to time.Duration) []meter.Sample {
	for len(samples) > 2 && samples[1].At <= from {
		samples = samples[1:]
	}
	for len(samples) > 2 && samples[len(samples)-2].At >= to {
		samples = samples[:len(samples)-1]
	}
	return samples
}

func activity(samples []meter.Sample, from, to time.Duration) (a Activity) {
	samples = spanning(samples, from, to)
	if len(samples) < 2 {
		return a
	}
	first, last := samples[0], samples[len(samples)-1]
	use := useBetween("", first, last)
	a = Activity{
		BusyPercent: use.Programs + use.Kernel, StealPercent: use.Stolen, DiskWaitPercent: use.Disk,
		OwnCores: Figure(last.Own-first.Own) / Figure(last.At-first.At),
	}
	for i, s := range samples[1:] {
		a.RunQueue, a.LongestGapMs = max(a.RunQueue, s.RunQueue), max(a.LongestGapMs, millis(s.At-samples[i].At))
	}
	return a
}

func busiest(samples []meter.Sample, load time.Duration) (most Activity) {
	const length = window * time.Second
	for from := time.Duration(0); from == 0 || from+length <= load; from += time.Second {
		if a := activity(samples, from, from+length); a.BusyPercent+a.StealPercent >= most.BusyPercent+most.StealPercent {
			most = a
		}
	}
	return most
}

func (r *Report) addUsage(usage []meter.Usage, load time.Duration) {
	var delivered uint64
	var kept []int64
	for _, u := range usage {
		r.Machines = append(r.Machines, Machine{u.Machine, u.Host, busiest(u.Samples, load)})
		delivered += u.DeliveryBytes
		kept = append(kept, u.KeptBytes...)
	}
	saved := Figure(r.Saved)
	r.CPUUsPerTrade = sums(usage, func(u meter.Usage, role string) Figure { return Figure(u.CPU[role].Microseconds()) / saved })
	r.SentBytesPerTrade = sums(usage, func(u meter.Usage, role string) Figure { return Figure(u.SentBytes[role]) / saved })
	r.PeakRSSMB = peaks(usage, func(u meter.Usage, role string) Figure { return Figure(u.PeakRSS[role]) / 1e6 })
	r.PeakOpenFiles = peaks(usage, func(u meter.Usage, role string) Figure { return Figure(u.PeakOpenFiles[role]) })
	r.WireBytesPerShare = Figure(delivered) / saved / Figure(r.Dealers)
	slices.Sort(kept)
	if len(kept) > 0 {
		r.KeptBytesPerTrade = Figure(kept[len(kept)/2]) / saved
	}
}

// addGaps fails a run whose figures would mislead. If a node or a gateway was not
// measured, the figures that would have counted it have no value.
func (r *Report) addGaps(run Run) {
	for _, u := range run.Usage {
		for _, name := range u.OutOfFiles {
			r.Unmet = append(r.Unmet, fmt.Sprintf("open files: %s on %s came to its limit; use more gateways, or more processes for the load", name, u.Host))
		}
	}
	if len(run.Unmeasured) == 0 {
		return
	}
	none := Figure(math.NaN())
	for _, s := range []*Sums{&r.CPUUsPerTrade, &r.SentBytesPerTrade} {
		*s = Sums{none, none, none, s.Clients, none}
	}
	for _, p := range []*Peaks{&r.PeakRSSMB, &r.PeakOpenFiles} {
		*p = Peaks{none, none, none, p.Client, none}
	}
	r.WireBytesPerShare, r.KeptBytesPerTrade = none, none
	some := strings.Join(run.Unmeasured[:min(4, len(run.Unmeasured))], ", ")
	gap := fmt.Sprintf("costs: no meter's record covers %d of the processes, such as %s", len(run.Unmeasured), some)
	if run.MayBeUnmeasured {
		r.NotChecked = append(r.NotChecked, gap)
	} else {
		r.Unmet = append(r.Unmet, gap)
	}
}
