package workload

import (
	"os"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
)

// A Workload is a load, the faults to apply beneath it, and what is expected.
type Workload struct {
	Name           string      `json:"name"`
	Seed           uint64      `json:"seed"`
	Controllers    int         `json:"controllers"`    // distinct members
	SenderSkew     float64     `json:"sender_skew"`    // Zipf exponent; 0 is uniform
	RecipientSkew  float64     `json:"recipient_skew"` // likewise
	Sizes          []Size      `json:"sizes"`
	Phases         []Phase     `json:"phases"`
	Kind           TradeKind   `json:"trades,omitempty"`
	Hearing        bool        `json:"hearing,omitempty"` // every member follows its inbox at an office
	Sites          *Sites      `json:"sites,omitempty"`
	MemberRTTMs    Millis      `json:"member_rtt_ms,omitempty"` // from each member to the site nearest to it
	NoAuditKey     bool        `json:"no_audit_key,omitempty"`  // the ledger is founded without one
	ResendFraction float64     `json:"resend_fraction"`         // trades sent again, through another gateway
	Reads          Reads       `json:"reads"`
	BadClients     *BadClients `json:"bad_clients,omitempty"`
	Faults         []Fault     `json:"faults,omitempty"`
	Expect         Expect      `json:"expect"`
}

// A TradeKind says how trades are made. The default is Bare.
type TradeKind string

const (
	Bare  TradeKind = "bare"  // random bytes, saved with no key
	Deals TradeKind = "deals" // the recipient signs an offer, and the sender accepts it under a key
)

// Sites are places that are all equally far from each other.
type Sites struct {
	Count int    `json:"count"`
	RTTMs Millis `json:"rtt_ms"`
}

// SiteLayout returns the workload's sites. One that names none has a single site.
func (w *Workload) SiteLayout() Sites {
	if w.Sites == nil {
		return Sites{Count: 1}
	}
	return *w.Sites
}

// SiteOf returns the site that is nearest to a controller.
func (w *Workload) SiteOf(controller int) int { return controller % w.SiteLayout().Count }

// Distance returns the time that bytes take one way between two sites.
func (s Sites) Distance(from, to int) time.Duration {
	if from == to {
		return 0
	}
	return s.RTTMs.Duration() / 2
}

// A Size is one length of trade, and its share of the load.
type Size struct {
	Bytes  int     `json:"bytes"`
	Weight float64 `json:"weight"`
}

// A Phase is a stretch of time with a steady or evenly changing rate.
type Phase struct {
	Seconds    Seconds  `json:"seconds"`
	Rate       float64  `json:"rate"`              // trades a second at its start
	RampTo     *float64 `json:"ramp_to,omitempty"` // and at its end
	Arrivals   Arrivals `json:"arrivals,omitempty"`
	BurstEvery Seconds  `json:"burst_every_s,omitempty"`
}

// Arrivals says how a phase's trades are spread. The default is Poisson.
type Arrivals string

const (
	Poisson Arrivals = "poisson"
	Even    Arrivals = "even"
	Burst   Arrivals = "burst" // a whole period's trades fall due at its start
)

// Reads says how saved trades are read back.
type Reads struct {
	PerTrade             float64 `json:"per_trade"`
	Age                  Age     `json:"age,omitempty"`
	UnauthorizedFraction float64 `json:"unauthorized_fraction"`
	Settlement           bool    `json:"settlement"` // a grant holder rebuilds every trade
}

// Age says which saved trades are read. The default is Recent.
type Age string

const (
	Recent  Age = "recent"
	Uniform Age = "uniform"
	Oldest  Age = "oldest"
)

// BadClients cheat, on top of the honest load.
type BadClients struct {
	Fraction       float64 `json:"fraction"`                  // of the controllers
	RateMultiplier float64 `json:"rate_multiplier,omitempty"` // of an honest one's mean rate; default 1
	Kinds          []Cheat `json:"kinds"`
	Victims        []int   `json:"victims,omitempty"` // how many dealers a bad trade cheats
}

// A Cheat is one way to send a bad trade.
type Cheat string

const (
	CorruptShare  Cheat = "corrupt_share"
	OffPolynomial Cheat = "off_polynomial"
	WithholdShare Cheat = "withhold_share"
	Equivocate    Cheat = "equivocate"
	Replay        Cheat = "replay"
	Garbage       Cheat = "garbage"
)

// A Fault befalls some processes at some time after the load has begun.
type Fault struct {
	At      Seconds   `json:"at_s"`
	For     Seconds   `json:"for_s,omitempty"` // zero: they never recover
	Kind    FaultKind `json:"kind"`
	Who     Who       `json:"who,omitempty"`
	Count   int       `json:"count,omitempty"` // zero: all whom Who names, or one site or proposer
	DelayMs float64   `json:"delay_ms,omitempty"`
	Liar    string    `json:"liar,omitempty"`   // for Lie; the default is a mix
	Rounds  int       `json:"rounds,omitempty"` // for Theft

	NewAuditKey bool `json:"new_audit_key,omitempty"` // for Handover
}

// A FaultKind is what happens in a Fault.
type FaultKind string

const (
	Kill      FaultKind = "kill"
	PowerLoss FaultKind = "power_loss"
	Pause     FaultKind = "pause"
	Slow      FaultKind = "slow"
	Partition FaultKind = "partition"
	WipeDisk  FaultKind = "wipe_disk"
	OldDisk   FaultKind = "old_disk"
	Lie       FaultKind = "lie"
	Handover  FaultKind = "handover"
	Theft     FaultKind = "theft"
	Roster    FaultKind = "roster"
)

// HasVictims reports whether the fault strikes processes that the workload names.
func (k FaultKind) HasVictims() bool { return k != Handover && k != Theft && k != Roster }

// Stops reports whether the fault ends its victims' processes.
func (k FaultKind) Stops() bool { return k == Kill || k == PowerLoss || k == WipeDisk || k == OldDisk }

// Has reports whether the workload has a fault of this kind.
func (w *Workload) Has(kind FaultKind) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == kind })
}

// Who is the group from which a Fault's victims are drawn.
type Who string

const (
	Dealers  Who = "dealers"
	Proposer Who = "proposer"
	Outgoing Who = "outgoing"
	Incoming Who = "incoming"
	Standbys Who = "standbys"
	Gateways Who = "gateways"
	All      Who = "all"
	Site     Who = "site" // every process of Count sites
)

// Expect holds the limits that a run must meet. Nil means no limit.
type Expect struct {
	P99Ms         *float64 `json:"p99_ms,omitempty"`         // a ceiling, for every window
	HeardP99Ms    *float64 `json:"heard_p99_ms,omitempty"`   // likewise
	SavedFraction *float64 `json:"saved_fraction,omitempty"` // a floor

	FailedReads     *int     `json:"failed_reads,omitempty"`      // a ceiling
	SettlementLagMs *float64 `json:"settlement_lag_ms,omitempty"` // a ceiling

	// SafetyOnly waives what the machine's speed or chance decides: P99Ms, HeardP99Ms, SettlementLagMs,
	// and that the liars who need luck find occasion to lie. All other liars still must.
	//
	// The flag --safety-only in cmd/sealed-lab says what it gains, why it is off, and when to turn it on.
	SafetyOnly bool `json:"-"`
}

// HearAgainWithin is how long a member may hear nothing after a fault has struck its office.
const HearAgainWithin = 75 * time.Second

// Seconds is a time as workloads write it.
type Seconds float64

func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is a short time as workloads write it.
type Millis float64

func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("workload: %v", err)
	}
	w, err := parse(data)
	if err != nil {
		return nil, code.BadConfig.Errorf("workload %s: %v", path, err)
	}
	return w, nil
}

func parse(data []byte) (*Workload, error) {
	w := new(Workload)
	if err := strictjson.UnmarshalHandwritten(data, w); err != nil {
		return nil, err
	}
	if err := w.check(); err != nil {
		return nil, err
	}
	return w, nil
}

// Duration is how long trades keep falling due.
func (w *Workload) Duration() (total time.Duration) {
	for _, p := range w.Phases {
		total += p.Seconds.Duration()
	}
	return total
}

// WithControllers returns w with another number of controllers.
func (w *Workload) WithControllers(n int) (*Workload, error) {
	fitted := *w
	fitted.Controllers = n
	if err := fitted.check(); err != nil {
		return nil, code.BadConfig.Errorf("with %d controllers: %v", n, err)
	}
	return &fitted, nil
}

// Scaled returns w with every rate multiplied, and nothing else.
func (w *Workload) Scaled(factor float64) (*Workload, error) {
	if !(factor > 0) {
		return nil, code.BadConfig.Errorf("the scale is %v; it must be above 0", factor)
	}
	scaled := w.times(factor)
	if err := scaled.check(); err != nil {
		return nil, code.BadConfig.Errorf("at scale %v: %v", factor, err)
	}
	return scaled, nil
}

func (w *Workload) times(factor float64) *Workload {
	scaled := *w
	scaled.Phases = slices.Clone(w.Phases)
	for i := range scaled.Phases {
		p := &scaled.Phases[i]
		p.Rate *= factor
		if p.RampTo != nil {
			p.RampTo = new(*p.RampTo * factor)
		}
	}
	return &scaled
}
