package workload

import (
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
)

// Bounds that keep a mistyped number from exhausting the machine.
const (
	maxBytes       = 65536
	maxControllers = 1_000_000
	maxRate        = 10_000_000
	maxSeconds     = 7 * 24 * 3600
	maxFactor      = 1000
	maxRTTMs       = 10_000
)

// A checker keeps the first thing that it finds wrong.
type checker struct {
	prefix string // of the fields now being checked
	err    error
}

func (c *checker) that(ok bool, field, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = fmt.Errorf("%s%s %s", c.prefix, field, fmt.Sprintf(format, args...))
	}
}

func between[T ~int | ~float64](c *checker, field string, v, low, high T) {
	c.that(low <= v && v <= high, field, "is %v; it must be from %v to %v", v, low, high)
}

func oneOf[T ~string](c *checker, field string, v T, valid ...T) {
	c.that(slices.Contains(valid, v), field, "is %q; it must be one of %q", v, valid)
}

func (w *Workload) check() error {
	c := new(checker)
	c.that(w.Name != "", "name", "is missing")
	between(c, "controllers", w.Controllers, 1, maxControllers)
	between(c, "sender_skew", w.SenderSkew, 0, maxFactor)
	between(c, "recipient_skew", w.RecipientSkew, 0, maxFactor)
	between(c, "resend_fraction", w.ResendFraction, 0, 1)
	c.that(slices.ContainsFunc(w.Sizes, func(s Size) bool { return s.Weight > 0 }), "sizes", "needs an entry with a weight above 0")
	c.that(len(w.Phases) > 0, "phases", "needs an entry")
	if w.Kind != "" {
		oneOf(c, "trades", w.Kind, Bare, Deals)
	}
	c.that(w.Kind != Deals || w.Controllers > 1, "controllers", "is 1, and a deal needs two parties")
	between(c, "member_rtt_ms", w.MemberRTTMs, 0, maxRTTMs)
	if w.Sites != nil {
		between(c, "sites.count", w.Sites.Count, 1, quorum.MaxSeats)
		between(c, "sites.rtt_ms", w.Sites.RTTMs, 0, maxRTTMs)
	}

	for i, s := range w.Sizes {
		c.prefix = fmt.Sprintf("sizes[%d].", i)
		between(c, "bytes", s.Bytes, 1, maxBytes)
		between(c, "weight", s.Weight, 0, 1e12)
	}
	for i, p := range w.Phases {
		c.prefix = fmt.Sprintf("phases[%d].", i)
		p.check(c)
	}
	c.prefix = "reads."
	between(c, "per_trade", w.Reads.PerTrade, 0, maxFactor)
	between(c, "unauthorized_fraction", w.Reads.UnauthorizedFraction, 0, 1)
	if w.Reads.Age != "" {
		oneOf(c, "age", w.Reads.Age, Recent, Uniform, Oldest)
	}
	if w.BadClients != nil {
		c.prefix = "bad_clients."
		w.BadClients.check(c)
		c.that(w.Honest() > 0, "fraction", "leaves no honest controller")
	}
	for i, f := range w.Faults {
		c.prefix = fmt.Sprintf("faults[%d].", i)
		f.check(c)
		c.that(f.Who != Site || w.Sites != nil, "who", "is %q, but the workload has no sites", f.Who)
		c.that(f.Who != Site || f.Count <= w.SiteLayout().Count, "count", "is %d, but there are %d sites", f.Count, w.SiteLayout().Count)
		c.that(f.At.Duration() <= w.Duration(), "at_s", "is after the last phase has ended")
		c.that(f.Kind != Theft || len(w.Faults) == 1, "kind", "is %q, which takes all the seats that are tolerated, and must be the only fault", f.Kind)
	}
	c.prefix = "expect."
	if p := w.Expect.P99Ms; p != nil {
		c.that(*p > 0, "p99_ms", "must be above 0")
	}
	if p := w.Expect.HeardP99Ms; p != nil {
		c.that(*p > 0, "heard_p99_ms", "must be above 0")
		c.that(w.Hearing, "heard_p99_ms", "needs hearing")
	}
	if f := w.Expect.SavedFraction; f != nil {
		between(c, "saved_fraction", *f, 0, 1)
	}
	if n := w.Expect.FailedReads; n != nil {
		c.that(*n >= 0, "failed_reads", "must not be negative")
		c.that(w.Reads.PerTrade > 0, "failed_reads", "needs reads.per_trade to be above 0")
	}
	if lag := w.Expect.SettlementLagMs; lag != nil {
		c.that(*lag > 0, "settlement_lag_ms", "must be above 0")
		c.that(w.Reads.Settlement, "settlement_lag_ms", "needs reads.settlement")
	}
	return c.err
}

func (p Phase) check(c *checker) {
	between(c, "seconds", p.Seconds, 0.001, maxSeconds)
	between(c, "rate", p.Rate, 0, maxRate)
	if p.RampTo != nil {
		between(c, "ramp_to", *p.RampTo, 0, maxRate)
	}
	if p.Arrivals != "" {
		oneOf(c, "arrivals", p.Arrivals, Poisson, Even, Burst)
	}
	if p.Arrivals == Burst {
		between(c, "burst_every_s", p.BurstEvery, 0.001, maxSeconds)
	} else {
		c.that(p.BurstEvery == 0, "burst_every_s", "needs arrivals to be %q", Burst)
	}
}

func (b *BadClients) check(c *checker) {
	between(c, "fraction", b.Fraction, 0, 1)
	between(c, "rate_multiplier", b.RateMultiplier, 0, maxFactor)
	c.that(len(b.Kinds) > 0, "kinds", "needs an entry")
	for i, k := range b.Kinds {
		oneOf(c, fmt.Sprintf("kinds[%d]", i), k, CorruptShare, OffPolynomial, WithholdShare, Equivocate, Replay, Garbage)
	}
	for i, v := range b.Victims {
		between(c, fmt.Sprintf("victims[%d]", i), v, 1, quorum.MaxSeats)
	}
}

func (f Fault) check(c *checker) {
	between(c, "at_s", f.At, 0, maxSeconds)
	between(c, "for_s", f.For, 0, maxSeconds)
	oneOf(c, "kind", f.Kind, Kill, PowerLoss, Pause, Slow, Partition, WipeDisk, OldDisk, Lie, Handover, Theft, Roster)
	if !f.Kind.HasVictims() {
		c.that(f.Who == "" && f.Count == 0 && f.For == 0, "kind", "is %q, which takes no who, count or for_s", f.Kind)
	} else {
		oneOf(c, "who", f.Who, Dealers, Proposer, Outgoing, Incoming, Standbys, Gateways, All, Site)
		c.that(f.Count >= 0, "count", "must not be negative")
	}
	c.that(f.Liar == "" || f.Kind == Lie, "liar", "needs kind to be %q", Lie)
	c.that(!f.NewAuditKey || f.Kind == Handover, "new_audit_key", "needs kind to be %q", Handover)
	if f.Kind == Theft {
		between(c, "rounds", f.Rounds, 1, maxFactor)
	} else {
		c.that(f.Rounds == 0, "rounds", "needs kind to be %q", Theft)
	}
	if f.Kind == Slow {
		between(c, "delay_ms", f.DelayMs, 0.001, 1000*maxSeconds)
	} else {
		c.that(f.DelayMs == 0, "delay_ms", "needs kind to be %q", Slow)
	}
}
