package rosters

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// Answer returns what a gateway with a roster answers to a request of a Download.
func Answer(r *member.Served, request *api.RosterRequest) *api.RosterResponse {
	if request.Size > 0 {
		return &api.RosterResponse{Piece: r.Piece(request.Size, request.Index)}
	}
	return &api.RosterResponse{Head: r.Head, Events: r.After(request.KnownSize)}
}

// A Need is what a Download is for at one moment.
type Need struct {
	Wanted     []ledger.RosterRef // a roster that covers any of these will do; with none the download ends
	Held       *member.Roster     // or nil
	Gateways   []*api.Client      // the best first
	Credential *api.Credential
}

// A Download fetches one roster from gateways, any of which may lie.
type Download struct {
	Genesis  *genesis.Genesis
	Verifier *ledger.Verifier // knows which of the authority's keys are retired
	Interval time.Duration    // after which a further gateway is asked
	Budget   pull.Budget
	Need     func() Need // called before each round of requests

	// Optional.
	Exact    bool                              // a later roster will not do, and the download ends once every gateway has failed
	Spool    string                            // a file that keeps the verified pieces for a later process
	Progress func(bytes int, from *api.Client) // told of each verified piece
	// Follow has the Verifier learn a gateway's latest committee, which may confirm the heirs that signed its roster.
	Follow func(ctx context.Context, from *api.Client, as *api.Credential)

	// Refused is set by Run, if that has ended because every gateway turns this credential away.
	Refused *api.Credential

	refusals   sync.Map // from each gateway whose last answer was a refusal of the caller, to the credential that it refused
	need       atomic.Pointer[Need]
	assemblies []*member.Assembly // oldest first
	offers     map[*api.Client]*offer
	useless    map[digest.Hash]bool // the keys of heads whose rosters cover nothing that was wanted
	result     *member.Roster
}

// An offer is a gateway's head, and the assembly that it is asked for pieces of. That may be of an earlier
// head, so that gateways work together although the roster has changed since the first was asked.
type offer struct{ own, target *member.Assembly }

// A part is one piece of an assembly, or else the head of one gateway.
type part struct {
	of     *member.Assembly
	index  int
	headOf *api.Client
}

// Run returns a verified roster that covers a wanted one. It returns nil if ctx ends, nothing is wanted any more, or the caller is refused.
func (d *Download) Run(ctx context.Context) *member.Roster {
	d.offers, d.useless = make(map[*api.Client]*offer), make(map[digest.Hash]bool)
	t := pull.New(d.Interval, d.Budget, d.missing, time.Now())
	_ = t.Run(ctx, d.fetch, func() bool { // the result says all
		need := d.Need()
		if before := d.need.Swap(&need); before != nil && !slices.Equal(before.Wanted, need.Wanted) {
			clear(d.useless)
		}
		t.SetSources(need.Gateways)
		if d.allRefuse(&need) {
			d.Refused = need.Credential
		}
		return d.result != nil || d.Refused != nil || len(need.Wanted) == 0 || d.Exact && t.Exhausted()
	})
	return d.result
}

func (d *Download) allRefuse(need *Need) bool {
	return len(need.Gateways) > 0 && !slices.ContainsFunc(need.Gateways, func(g *api.Client) bool {
		refused, _ := d.refusals.Load(g)
		return refused != need.Credential
	})
}

func (d *Download) missing(g *api.Client) iter.Seq[part] {
	return func(yield func(part) bool) {
		o := d.offers[g]
		if o == nil {
			yield(part{headOf: g})
			return
		}
		for index := range o.target.Missing() {
			if !yield(part{of: o.target, index: index}) {
				return
			}
		}
	}
}

// least returns the lowest number that is wanted.
func (n *Need) least() (number uint64) {
	for i, named := range n.Wanted {
		if i == 0 || named.Number < number {
			number = named.Number
		}
	}
	return number
}

func (d *Download) fetch(ctx context.Context, g *api.Client, p part) (func() pull.Outcome, error) {
	need := d.need.Load()
	request := &api.RosterRequest{AtLeast: need.least(), KnownSize: uint64(need.Held.LogSize())}
	if p.of != nil {
		request.Size, request.Index = uint64(p.of.LogSize()), uint32(p.index)
	}
	response, err := g.Roster(ctx, need.Credential, request)
	if errors.Is(err, code.UnknownMember) {
		d.refusals.Store(g, need.Credential)
	} else {
		d.refusals.Delete(g)
	}
	if err != nil {
		return nil, err
	}
	if p.of != nil {
		return func() pull.Outcome { return d.takePiece(g, p, response.Piece) }, nil
	}
	head, err := member.ParseHead(response.Head, d.Genesis)
	if err != nil {
		return func() pull.Outcome { return pull.False }, nil
	}
	if d.Follow != nil && head.Unconfirmed(d.Verifier) {
		d.Follow(ctx, g, need.Credential)
	}
	return func() pull.Outcome { return d.takeHead(g, need, head, response.Events) }, nil
}

// takeHead makes the roster of a head at once if its events came with it, and otherwise sets its gateway to work.
func (d *Download) takeHead(g *api.Client, asked *Need, head *member.Head, events []byte) pull.Outcome {
	if d.useless[head.Key()] {
		return pull.False
	}
	mayCover := func(named ledger.RosterRef) bool {
		return head.MaySpeak(d.Verifier, named) && (!d.Exact || head.Ref() == named)
	}
	if !slices.ContainsFunc(d.need.Load().Wanted, mayCover) {
		return pull.Failed // the gateway may yet get the right one
	}
	if r, err := asked.Held.Extend(head, events); !errors.Is(err, member.ErrOtherLog) {
		return d.finish(head, r)
	}
	o := &offer{own: d.assemblyOf(head, asked.Held)}
	o.target = d.assemblies[slices.IndexFunc(d.assemblies, func(a *member.Assembly) bool {
		return a == o.own || a.Proven() && a.LogSize() <= head.LogSize()
	})]
	d.offers[g] = o
	return pull.Answered
}

func (d *Download) assemblyOf(head *member.Head, held *member.Roster) *member.Assembly {
	if i := slices.IndexFunc(d.assemblies, func(a *member.Assembly) bool { return a.Key() == head.Key() }); i >= 0 {
		return d.assemblies[i]
	}
	a := member.NewAssembly(head, held)
	if head.Proven() {
		spool(d.Spool).restore(a)
	}
	d.assemblies = append(d.assemblies, a)
	return a
}

func (d *Download) takePiece(g *api.Client, p part, answer []byte) pull.Outcome {
	o, a := d.offers[g], p.of
	if o == nil || o.target != a { // the gateway has been turned to another head since it was asked
		return pull.Answered
	}
	data, err := a.Add(p.index, answer)
	switch {
	case err != nil && a == o.own:
		delete(d.offers, g)
		d.dropIfAbandoned(a)
		return pull.False
	case err != nil: // the earlier head may be of a roster that was never ordered
		o.target = o.own
		return pull.Answered
	}
	r, err := a.Roster()
	if r != nil || err != nil {
		d.drop(a)
		return d.finish(a.Head, r)
	}
	if a.Proven() {
		spool(d.Spool).keep(p.index, data)
	}
	if d.Progress != nil {
		d.Progress(len(data), g)
	}
	return pull.Verified
}

// drop forgets an assembly that needs no more pieces.
func (d *Download) drop(a *member.Assembly) {
	d.assemblies = slices.DeleteFunc(d.assemblies, func(other *member.Assembly) bool { return other == a })
	for g, o := range d.offers {
		if o.own == a {
			delete(d.offers, g)
		} else if o.target == a {
			o.target = o.own
		}
	}
}

// dropIfAbandoned forgets an unproven assembly that no gateway offers, or a liar could leave one behind each time that it is asked.
func (d *Download) dropIfAbandoned(a *member.Assembly) {
	for _, o := range d.offers {
		if o.own == a {
			return
		}
	}
	if !a.Proven() {
		d.drop(a)
	}
}

// finish judges the roster of a head, which is nil if there is no such roster.
func (d *Download) finish(head *member.Head, r *member.Roster) pull.Outcome {
	if !slices.ContainsFunc(d.need.Load().Wanted, func(named ledger.RosterRef) bool { return r.Speaks(d.Verifier, named) }) {
		d.useless[head.Key()] = true
		return pull.False
	}
	d.result = r
	spool(d.Spool).remove()
	return pull.Verified
}
