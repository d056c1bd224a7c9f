package office

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/fate"
)

// ErrExpiredCursor says that no office still has the proof of a trade after a watch's cursor. See Watch.ReadExpired.
const ErrExpiredCursor = code.ExpiredCursor

// News is what a watch has learned since the last. One comes at least every 40 seconds while the watch has a connection, and
// one for each attempt that fails while it has none.
type News struct {
	// Items are the member's trades, verified, in the order of their Place but for those that are Returned.
	// A deal is live only if it has neither Repeats nor EndedBy. What ends or adjusts it later comes as an item of its own.
	// A watch itself marks the repeat of a deal that it has given. For one from before its cursor, Repeats is the office's word.
	Items []*Item
	// Gap has the trades that would be Returned or Amended items, but whose proofs the office no longer keeps. With Watch.ReadExpired there are none.
	Gap Gap

	// Cursor is where to go on from. Store it after acting on the Items, which may then come again after a crash, so act by their IDs.
	Cursor Cursor
	// Time says that every trade of the member's from before then has been given, but for the Losses. It is the office's word, and may be zero.
	Time time.Time
	// Losses are the trades that were written off before the office had read them. Any of them may be the member's.
	Losses []Loss
	// Current says that nothing is known to be missing: the watch has caught up with where the ledger ended when it
	// last connected, the office is not behind, and no backlog has built up since, as one does behind a slow caller.
	Current bool

	// Outage, unless nil, says why the member may be missing trades now. The watch goes on, and tries the other offices.
	Outage error
	// Office is the one that gave the news, or has failed.
	Office Contact

	ledger *client.Ledger
}

// A Loss is a span of written-off trades.
type Loss = officeapi.Loss

// Lapsed reports whether the offer can no longer be accepted, and any acceptance of it has been given by now. The maker's own
// clock cannot say that, since an acceptance may be on its way. Call Watch.Expect, or an idle ledger may never get that far.
// An offer does not lapse if another ledger or any of the Losses may have accepted it: see [News.Fate].
func (n *News) Lapsed(o *deal.Offer) bool {
	return n.Fate(Offered{Deadline: o.Deadline(), Ledger: o.Ledger}) == OfferLapsed
}

// Fate returns OfferOpen, OfferLapsed or OfferUnknown for an offer that none of the watch's items has accepted.
// Set its Made, so that the Losses from before then do not count.
func (n *News) Fate(o Offered) State {
	facts := o.facts(n.ledger, n.Time)
	for _, l := range n.Losses {
		facts.Losses = append(facts.Losses, l.Times())
	}
	return fate.Of(facts)
}

// A Watch is the member's inbox, kept open. An office pushes each trade with its proof, which the
// member verifies and opens with no call to a gateway. So the office can forge no trade, though it can leave one out.
type Watch struct {
	// ReadExpired has the watch rebuild a trade through a gateway if the office no longer has its proof, in place of ending
	// with ErrExpiredCursor. It is off because that shows the gateway who the trade's counterparty is, and costs the dealers a
	// read. Set it for a member that has been away for longer than offices keep proofs. See journal/watching-the-inbox.md.
	ReadExpired bool

	client    *Client
	deadlines deadlines
	earlyFrom time.Time // see cadence.from
	progress  progress
	rosters   rosterFetcher
	judge     deal.BatchJudge
	accepted  accepted
	vainMoves int // see lag
}

// Watch returns a watch of the trades after a cursor. It makes no connection until Follow is called.
func (c *Client) Watch(after Cursor) *Watch {
	return &Watch{
		client: c, deadlines: deadlines{changed: make(chan struct{}, 1)}, rosters: rosterFetcher{member: c.member},
		judge:    deal.BatchJudge{Party: c.member.Keys()},
		progress: progress{ledger: c.member.Ledger(), reader: c.member.NewPushReader(after.Position, after.trusted), owner: after.owner, position: after.Position, proven: after.Position},
	}
}

// Expect has a News come as soon as its Time can reach a deadline, such as an offer's. It may be called at any time, by any goroutine.
func (w *Watch) Expect(deadline time.Time) { w.deadlines.add(deadline) }

// Follow yields news until the caller stops, or an error ends it. That is the context's, or one that every
// office gives and that would not pass: ErrExpiredCursor, ErrBadInbox, client.ErrUnknownMember for a key that is not
// in force, or client.ErrBadConfig, as for the cursor of another member. Any other is an Outage. A later call goes on from the last News. One may run at a time.
func (w *Watch) Follow(ctx context.Context) iter.Seq2[*News, error] {
	return func(yield func(*News, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer w.rosters.wait()
		defer cancel()
		if err := w.progress.claim(w.client.member); err != nil {
			yield(nil, err)
			return
		}
		var contacts []Contact
		var offices *failover
		for {
			if listed := w.client.listed(); !slices.Equal(listed, contacts) {
				contacts, offices = listed, newFailover(len(listed)).beginAt(w.client.chosen(listed))
			}
			s := &session{watch: w, office: contacts[offices.office()], lastResort: offices.untried == 0, revisited: make(map[revisit]bool)}
			choose := sync.OnceFunc(func() { w.client.answered.Store(new(s.office)) })
			stopped := s.run(ctx, func(n *News) bool {
				if n.Current {
					choose()
				}
				return yield(n, nil)
			})
			if stopped {
				return
			}
			if ctx.Err() != nil {
				break
			}
			within, err := offices.leave(s.parting, spreadOf(w.client.member.Ledger().Roster().Members()))
			if err != nil && slices.Equal(contacts, w.client.listed()) { // or else an office is yet to be asked
				yield(nil, err)
				return
			}
			if !yield(w.progress.outage(s.office, s.err), nil) {
				return
			}
			if !sleep(ctx, max(random.Duration(within+1), min(retryAfter(s.err), maxSpread))) {
				break
			}
		}
		yield(nil, fmt.Errorf("%w (%w)", client.ErrUnavailable.Errorf("the watch has ended"), ctx.Err()))
	}
}

func retryAfter(err error) time.Duration {
	if refusal, ok := err.(*code.Error); ok {
		return refusal.RetryAfter
	}
	return 0
}

// A progress is how far a watch has come, at whichever offices.
type progress struct {
	ledger   *client.Ledger
	reader   *client.PushReader
	owner    owner            // zero until it is known
	position uint64           // by an office's word
	proven   uint64           // the position of the last trade that was given, or else the one that the caller gave
	time     time.Time        // see News.Time
	losses   []Loss           // see News.Losses
	returned map[uint64]Links // those that each Returned trade was last given with, by its position
}

func (p *progress) news(office Contact) *News {
	return &News{Cursor: Cursor{p.position, p.owner, p.reader.Trusted()}, Time: p.time, Losses: p.losses, Office: office, ledger: p.ledger}
}

func (p *progress) outage(office Contact, why error) *News {
	n := p.news(office)
	n.Outage = fmt.Errorf("%w (the office at %s)", why, office.Address)
	return n
}

// reach notes that all the trades up to a position, and from before a time, have been given.
func (p *progress) reach(position uint64, t time.Time) {
	p.position = max(p.position, position)
	if t.After(p.time) {
		p.time = t
	}
}

// claim refuses the cursor of another member or ledger, once the roster at hand has the member's name.
func (p *progress) claim(m *client.Member) error {
	own := ownerOf(m)
	if own == (owner{}) {
		return nil
	}
	if p.owner != own && p.owner != (owner{}) {
		return client.ErrBadConfig.Errorf("the cursor is of another member or ledger, so trades would be skipped; give this member's own, or start with none")
	}
	p.owner = own
	return nil
}

// holdAgainst takes back an office's word that has put the cursor past the ledger's proven end. It would make the other offices skip trades.
func (p *progress) holdAgainst(end uint64) error {
	if err := checkWithin(p.proven, end); err != nil {
		return err
	}
	if p.position >= end {
		p.position = p.proven
	}
	return nil
}

// admit reports whether a verified item is to be given, and notes it. One watch gives a trade as Returned at most once,
// and once more for each change of its deal's standing.
func (p *progress) admit(item *Item) bool {
	if item.Amended {
		p.reach(item.Place(), item.Time)
		return true
	}
	before, given := p.returned[item.Position]
	if !item.Returned {
		p.proven = item.Position
		p.reach(item.Position, item.Time)
		return !given
	}
	if p.returned == nil {
		p.returned = make(map[uint64]Links)
	}
	changed := item.EndedBy > 0 && before.EndedBy == 0 || item.Adjusted.Overrides(before.Adjusted)
	if !given || changed {
		p.returned[item.Position] = item.Links
	}
	return !given || changed
}

// sleep waits for d, and reports whether the context is still live then.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
