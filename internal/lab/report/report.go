package report

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/lab/workload"
)

// A Run is everything that a Report is made from.
type Run struct {
	Workload                 *workload.Workload // scaled
	Scale                    float64
	Nodes, Dealers, Gateways int
	Offices                  []string // the name of each site's
	History                  *history.History
	Blocks                   []history.Block // by height
	Usage                    []meter.Usage
	Unmeasured               []string // the nodes and gateways that no Usage covers
	MayBeUnmeasured          bool     // that fails the run unless this is set
	Violations               []string
	Checked                  map[string]int
	NotChecked               []string
	Erasures                 []history.Erasure
	ArchivedBytes            int64  // in all archives together
	ArchivedTrades           uint64 // in the volumes that were packed
}

// A Report holds the figures of a run, for honest trades. A trade's wait runs
// from when it was due until its receipt was verified.
type Report struct {
	Workload string    `json:"workload"`
	Seed     uint64    `json:"seed"`
	Scale    float64   `json:"scale"`
	Nodes    int       `json:"nodes"`
	Dealers  int       `json:"dealers"`
	Gateways int       `json:"gateways"`
	Machines []Machine `json:"machines"` // one for each record that measured

	RealClients int         `json:"real_clients"` // controllers with an SDK client of their own
	LoadParts   []LoadPart  `json:"load_parts"`
	LateSpells  []LateSpell `json:"late_spells"`

	Due                 int               `json:"due"`
	Saved               int               `json:"saved"`
	Unsaved             map[code.Code]int `json:"unsaved"`
	SavedPerS           Figure            `json:"saved_per_s"` // over the load, or until the last receipt if that came later
	BestWindowSavedPerS Figure            `json:"best_window_saved_per_s"`
	P50Ms               Figure            `json:"p50_ms"`
	P99Ms               Figure            `json:"p99_ms"`
	WorstWindowP99Ms    Figure            `json:"worst_window_p99_ms"`
	SlowestMs           Figure            `json:"slowest_ms"`
	LateP99Ms           Figure            `json:"late_p99_ms"`    // the part of a wait before the load began on the trade
	LongestGapMs        Figure            `json:"longest_gap_ms"` // between blocks, while trades were waiting
	Blocks              int               `json:"blocks"`
	Resends             int               `json:"resends"`

	CallsPerTrade Ratio `json:"calls_per_trade"` // by members to gateways
	Ended         int   `json:"ended,omitempty"` // deals that were cancelled
	*Hearing

	Time Time `json:"time"` // where it went

	Reads             int    `json:"reads"`        // authorized ones
	FailedReads       int    `json:"failed_reads"` // of those
	ReadP99Ms         Figure `json:"read_p99_ms"`
	UnauthorizedReads int    `json:"unauthorized_reads"`
	Settled           int    `json:"settled"`
	SettlementLagMs   Figure `json:"settlement_lag_ms"` // the longest from a receipt to its trade's line

	CPUUsPerTrade         Sums   `json:"cpu_us_per_trade"`
	SentBytesPerTrade     Sums   `json:"sent_bytes_per_trade"`     // all that was written to connections
	WireBytesPerShare     Figure `json:"wire_bytes_per_share"`     // of deliveries alone
	KeptBytesPerTrade     Figure `json:"kept_bytes_per_trade"`     // by the median node
	ArchivedBytesPerTrade Figure `json:"archived_bytes_per_trade"` // by all archives together, of the trades in volumes
	PeakRSSMB             Peaks  `json:"peak_rss_mb"`
	PeakOpenFiles         Peaks  `json:"peak_open_files"`

	// Attempts at honest trades that failed: by code, and those that blamed the trade or its author.
	Setbacks          map[code.Code]int            `json:"setbacks,omitempty"`
	SetbacksByGateway map[string]map[code.Code]int `json:"setbacks_by_gateway,omitempty"`
	HonestRefused     int                          `json:"honest_refused"`
	HonestThrottled   int                          `json:"honest_throttled"`
	BadClients        *BadClients                  `json:"bad_clients,omitempty"`

	Faults     []Fault        `json:"faults"`
	LongestRow *Row           `json:"longest_row,omitempty"`
	SlowestRow *Row           `json:"slowest_row,omitempty"`
	Handovers  []Handover     `json:"handovers"`
	Erasures   []Erasure      `json:"erasures"`
	Checked    map[string]int `json:"checked"`     // how many items each check looked at; one that did not run is absent
	NotChecked []string       `json:"not_checked"` // for want of evidence
	Violations []string       `json:"violations"`
	Unmet      []string       `json:"unmet"` // of the workload's expectations and faults
	Seconds    []Second       `json:"seconds"`
}

// A Handover is the end of one epoch and the start of the next.
type Handover struct {
	AtMs    Figure `json:"at_ms"`    // of the next epoch's first block
	PauseMs Figure `json:"pause_ms"` // from the closing block to the next, or a longer wait for any block since the draw began
	Bytes   int    `json:"bytes"`    // of the notes that led up to it
}

// An Erasure says how the honest dealers of an epoch destroyed its secrets.
type Erasure struct {
	Epoch            uint64 `json:"epoch"`
	Timed            int    `json:"timed"`
	Excused          int    `json:"excused"`
	SlowestMs        Figure `json:"slowest_ms"`
	SlowestNode      string `json:"slowest_node,omitempty"`
	SlowestSecretsMs Figure `json:"slowest_secrets_ms"` // for all but the key shares
}

// A Second is one point of a run's time series.
type Second struct {
	Due   int    `json:"due"`
	Saved int    `json:"saved"`  // receipts verified in it
	P50Ms Figure `json:"p50_ms"` // of the trades due in it
	P99Ms Figure `json:"p99_ms"`

	LateP99Ms       Figure `json:"late_p99_ms"`
	SettlementLagMs Figure `json:"settlement_lag_ms"`
}

// A Figure is written to a tenth, or as null if it is endless or has no value.
type Figure float64

var endless = Figure(math.Inf(1))

func millis(d time.Duration) Figure { return Figure(d) / Figure(time.Millisecond) }

func (f Figure) finite() bool { return !math.IsInf(float64(f), 0) && !math.IsNaN(float64(f)) }

func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.finite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(f)*10) / 10)
}

// A Ratio is a Figure that is written to a thousandth.
type Ratio float64

func (r Ratio) MarshalJSON() ([]byte, error) {
	if !Figure(r).finite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(r)*1000) / 1000)
}

func (f Figure) String() string {
	if math.IsNaN(float64(f)) {
		return "?"
	}
	if !f.finite() {
		return "∞"
	}
	return fmt.Sprintf("%.0f", float64(f))
}

// New works out the figures.
func New(run Run) *Report {
	r := &Report{
		Workload: run.Workload.Name, Seed: run.Workload.Seed, Scale: run.Scale,
		Nodes: run.Nodes, Dealers: run.Dealers, Gateways: run.Gateways,
		Resends: len(run.History.Resends), Checked: run.Checked, Violations: append([]string{}, run.Violations...),
		NotChecked: append([]string{}, run.NotChecked...), Erasures: []Erasure{},
	}
	r.ArchivedBytesPerTrade = Figure(run.ArchivedBytes) / Figure(max(run.ArchivedTrades, 1))
	for _, e := range run.Erasures {
		r.Erasures = append(r.Erasures, Erasure{e.Epoch, e.Timed, e.Excused, millis(e.Slowest), e.SlowestNode, millis(e.SlowestSecrets)})
	}
	r.addTrades(run.History, run.Workload.Duration())
	r.addBlocks(run.History, run.Blocks)
	r.addReads(run.History)
	if run.Workload.Reads.Settlement {
		r.addSettlement(run.History)
	}
	r.addUsage(run.Usage, run.Workload.Duration())
	r.addLateness(run.History, run.Usage)
	r.addSetbacks(run.History)
	r.addBadClients(run.History, run.Blocks)
	r.addUnmet(run.Workload.Expect)
	r.addDeals(run)
	r.addTime(run)
	r.addGaps(run)
	r.addFaults(run.History, run.Blocks)
	r.addRows(run.History, run.Blocks)
	return r
}

// Passed reports whether every promise held and every expectation was met.
func (r *Report) Passed() bool { return len(r.Violations) == 0 && len(r.Unmet) == 0 }

func (r *Report) addUnmet(e workload.Expect) {
	r.Unmet = []string{}
	if e.P99Ms != nil && !e.SafetyOnly && r.WorstWindowP99Ms > Figure(*e.P99Ms) {
		r.Unmet = append(r.Unmet, fmt.Sprintf("p99_ms: %v in the worst window, against at most %v", r.WorstWindowP99Ms, *e.P99Ms))
	}
	if e.SavedFraction != nil && float64(r.Saved) < *e.SavedFraction*float64(r.Due) {
		r.Unmet = append(r.Unmet, fmt.Sprintf("saved_fraction: %d of %d, against at least %v", r.Saved, r.Due, *e.SavedFraction))
	}
	if e.FailedReads != nil && r.FailedReads > *e.FailedReads {
		r.Unmet = append(r.Unmet, fmt.Sprintf("failed_reads: %d of %d, against at most %d", r.FailedReads, r.Reads, *e.FailedReads))
	}
	if e.SettlementLagMs != nil && !e.SafetyOnly && r.SettlementLagMs > Figure(*e.SettlementLagMs) {
		r.Unmet = append(r.Unmet, fmt.Sprintf("settlement_lag_ms: %v, against at most %v", r.SettlementLagMs, *e.SettlementLagMs))
	}
}
