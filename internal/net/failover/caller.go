package failover

import (
	"context"
	"slices"
	"time"
)

// A Caller is one member's way to the gateways of a Pool. It is a value: a copy can have
// other settings, and still shares the member's windows.
type Caller struct {
	Timeout time.Duration                   // of each call, or zero for none
	Setback func(gateway string, err error) // if set, is told of each attempt to save that fails
	Delay   time.Duration                   // Delayed is called each time a call has gone on for so long, unless this is zero
	Delayed func(err error)

	pool    *Pool
	windows *[duties]windows
	first   *Gateway // or nil for any
	byName  bool     // any gateway of first's name will do
}

// NewCaller returns the Caller of a further member.
func (l *Pool) NewCaller() *Caller { return &Caller{pool: l, windows: new([duties]windows)} }

// Via returns a copy of m that tries the named gateway first, if there is one.
func (m *Caller) Via(name string) *Caller {
	via, all := *m, m.pool.InUse()
	if i := slices.IndexFunc(all, func(g *Gateway) bool { return g.Name == name }); i >= 0 {
		via.first, via.byName = all[i], true
	}
	return &via
}

// At is Via for one address of a gateway. One that has moved may be in use at two, under the same name.
func (m *Caller) At(g *Gateway) *Caller {
	via := *m
	via.first, via.byName = g, false
	return &via
}

// WithTimeout returns a copy of m that has another Timeout.
func (m *Caller) WithTimeout(d time.Duration) *Caller {
	timed := *m
	timed.Timeout = d
	return &timed
}

// Timed applies the Timeout, if there is one.
func (m *Caller) Timed(ctx context.Context) (context.Context, context.CancelFunc) {
	if m.Timeout <= 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, m.Timeout)
}

// Gateway returns the name of the gateway that the member keeps to while that one serves it well.
func (m *Caller) Gateway() string {
	all := m.pool.InUse()
	if first := m.preferred(all, Saving); first != nil {
		return first.Name
	}
	return slices.MinFunc(all, m.pool.affinity.order()).Name
}

// preferred returns the gateway that the member tries first, or nil for any.
// Of the addresses that have the name given to Via, it prefers one in good standing.
func (m *Caller) preferred(all []*Gateway, d Duty) (first *Gateway) {
	for _, g := range all {
		named := g == m.first || m.byName && g.Name == m.first.Name
		if named && (first == nil || !first.health[d].get().fit() && g.health[d].get().fit()) {
			first = g
		}
	}
	return first
}

// Order returns the gateways in the order in which a call would now try them.
func (m *Caller) Order(d Duty) (order []*Gateway) {
	for _, l := range m.newRace(Policy{Duty: d}, time.Now()).lanes {
		order = append(order, l.Gateway)
	}
	return order
}

// Sources returns a function that gives the Order, which stays until the Pool's gateways change.
func (m *Caller) Sources(d Duty) func() []*Gateway {
	var listed, order []*Gateway
	return func() []*Gateway {
		if all := m.pool.InUse(); !slices.Equal(all, listed) {
			listed, order = all, m.Order(d)
		}
		return order
	}
}

// Backlogged reports whether the member's calls of a duty are queued behind closed windows.
func (m *Caller) Backlogged(d Duty) bool { return m.windows[d].backlogged() }
