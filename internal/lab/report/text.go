package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteJSON writes the whole report on one line.
func (r *Report) WriteJSON(w io.Writer) error { return json.NewEncoder(w).Encode(r) }

// WriteText writes the main figures for a person to read.
func (r *Report) WriteText(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(name, format string, args ...any) { fmt.Fprintf(t, "%s\t%s\n", name, fmt.Sprintf(format, args...)) }
	line("run", "%s at scale %v, seed %d: %d nodes, %d dealers, %d gateways", r.Workload, r.Scale, r.Seed, r.Nodes, r.Dealers, r.Gateways)
	line("saved", "%d of %d; %v a second, %v in the best window", r.Saved, r.Due, r.SavedPerS, r.BestWindowSavedPerS)
	if len(r.Unsaved) > 0 {
		line("unsaved", "%v", r.Unsaved)
	}
	line("wait", "p50 %v ms, p99 %v ms, worst window's p99 %v ms, slowest %v ms; sent %v ms late at p99", r.P50Ms, r.P99Ms, r.WorstWindowP99Ms, r.SlowestMs, r.LateP99Ms)
	for _, s := range r.LateSpells[:min(3, len(r.LateSpells))] {
		m := s.Machine
		line("late", "part %d on %s, from %d to %d s, by up to %v ms; its machine was %v%% busy with %v%% stolen, a run queue of %d, and %.1f cores for this part",
			s.Part, s.Host, s.FromS, s.ToS, s.LateMs, m.BusyPercent, m.StealPercent, m.RunQueue, float64(m.OwnCores))
	}
	if r.RealClients > 0 {
		line("clients", "%d real ones; at most %v open files in a process of the load, and %v in a gateway", r.RealClients, r.PeakOpenFiles.Client, r.PeakOpenFiles.Gateway)
	}
	line("blocks", "%d, longest gap %v ms", r.Blocks, r.LongestGapMs)
	if long, slow := r.LongestRow, r.SlowestRow; long != nil {
		line("faulty turns", "at most %d in a row, which took %v ms from %v ms; the slowest row had %d, and took %v ms from %v ms",
			long.Turns, long.TookMs, long.AtMs, slow.Turns, slow.TookMs, slow.AtMs)
	}
	line("reads", "%d, %d failed, p99 %v ms; %d more by strangers", r.Reads, r.FailedReads, r.ReadP99Ms, r.UnauthorizedReads)
	line("settled", "%d, at most %v ms behind", r.Settled, r.SettlementLagMs)
	if h := r.Hearing; h != nil {
		line("heard", "%d; p50 %v ms, worst window's p99 %v ms; p99 %v ms after the block", h.Heard, h.HeardP50Ms, h.HeardP99Ms, h.PushP99Ms)
		if h.HeardApart > 0 {
			line("heard apart", "%d by members whose office was struck, within %v ms", h.HeardApart, h.HeardAgainMs)
		}
		if len(h.Outages) > 0 {
			line("outages of watches", "%v", h.Outages)
		}
		line("offices", "%v µs a trade, and at most %v MB", r.CPUUsPerTrade.Office, r.PeakRSSMB.Office)
	}
	r.Time.write(line)
	line("calls a trade", "%.3f", r.CallsPerTrade)
	c, m := r.CPUUsPerTrade, r.PeakRSSMB
	line("µs a trade", "dealers %v, standbys %v, gateways %v, clients %v", c.Dealers, c.Standbys, c.Gateways, c.Clients)
	line("peak MB", "dealer %v, standby %v, gateway %v, client %v", m.Dealer, m.Standby, m.Gateway, m.Client)
	sent := r.SentBytesPerTrade
	line("sent a trade", "dealers %v bytes, standbys %v, gateways %v, clients %v", sent.Dealers, sent.Standbys, sent.Gateways, sent.Clients)
	line("bytes", "%v sent for a share, %v kept for a trade", r.WireBytesPerShare, r.KeptBytesPerTrade)
	if r.ArchivedBytesPerTrade > 0 {
		line("archives", "%v bytes for a trade", r.ArchivedBytesPerTrade)
	}
	if len(r.Setbacks) > 0 {
		line("setbacks", "%v", r.Setbacks)
	}
	if b := r.BadClients; b != nil {
		line("bad trades", "%d sent: %d saved, %d refused, %d throttled; %v bytes each, against %v for a good one",
			b.Sent, b.Saved, b.Refused, b.Throttled, b.BytesPerBadTrade, b.BytesPerGoodTrade)
	}
	for _, f := range r.Faults {
		if t := f.Theft; t != nil {
			line("thief", "%d rounds, %d copies; %d nodes taken over, %d reset; %d rekeys tried with old copies", t.Rounds, t.Copies, t.TakenOver, t.Resets, t.OldRekeys)
		}
		if f.ResumeMs != nil {
			line("resumed", "%v ms after the %s that ended at %v ms", *f.ResumeMs, f.Kind, f.EndedMs)
		}
	}
	for _, h := range r.Handovers {
		line("handover", "pause %v ms, %d bytes", h.PauseMs, h.Bytes)
	}
	for _, e := range r.Erasures {
		if e.Timed > 0 {
			line("erased", "epoch %d on %d disks, secrets within %v ms, key shares within %v ms", e.Epoch, e.Timed, e.SlowestSecretsMs, e.SlowestMs)
		}
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(r.Checked)), 4) {
		var counts []string
		for _, name := range names {
			counts = append(counts, fmt.Sprint(name, " ", r.Checked[name]))
		}
		line("checked", "%s", strings.Join(counts, ", "))
	}
	for _, s := range r.NotChecked {
		line("not checked", "%s", s)
	}
	for _, v := range r.Violations {
		line("VIOLATION", "%s", v)
	}
	for _, u := range r.Unmet {
		line("UNMET", "%s", u)
	}
	return t.Flush()
}
