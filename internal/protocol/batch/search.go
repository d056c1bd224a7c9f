package batch

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/quorum"
)

const (
	// A request for a spare is overdue after leastPatience and twice the batch's first trip and the dealer's own lag. So the
	// wait grows when links, disks or processors are slow for everyone.
	leastPatience = 100 * time.Millisecond
	maxPatience   = 2 * time.Second

	// A hedge is a request made because another is overdue. One gateway's batches may cause
	// hedgeRate bytes of hedges a second. The burst pays for two of the largest batches.
	hedgeRate  = 512 << 10
	hedgeBurst = 2 * MaxBytes
	leastHedge = 4 << 10 // what a small column counts for

	// distrustFor is how long a relay that has failed is passed over.
	distrustFor = 30 * time.Second
)

// Sources is what a dealer remembers between its searches for one gateway's batches. Each gateway has
// its own, because a lying one can make honest relays fail. Neither it nor its searches are safe for concurrent use.
type Sources struct {
	// Near has the seats of the dealer's own site, if there are other sites. It asks their relays first.
	Near quorum.Seats

	failed      [quorum.MaxSeats]time.Time // when each seat last failed to give its own column
	relayFailed [quorum.MaxSeats]time.Time // and another seat's
	overtaken   [quorum.MaxSeats]int       // how often in a row a relay that was asked after it has answered first
	hedges      *rate.Limiter
	gatherers   gatherers
	lag         time.Duration // what the dealer itself takes to unseal a batch, smoothed
}

// NewSources returns sources of which none has failed.
func NewSources() *Sources { return &Sources{hedges: rate.NewLimiter(hedgeRate, hedgeBurst)} }

// NoteLag takes how long a batch has waited for the dealer's own processor, and had it. While that is long, answers are late
// because the dealer is slow to read them. A hedge would only add to its work, and its ack waits for the unsealing anyway.
func (s *Sources) NoteLag(took time.Duration) { s.lag += (took - s.lag) / 4 }

// distrusts reports whether a relay has failed lately. Only the last f to fail count, since no more can be liars.
func (s *Sources) distrusts(relay int, n quorum.Size, now time.Time) bool {
	later := 0
	for _, at := range s.relayFailed {
		if at.After(s.relayFailed[relay]) {
			later++
		}
	}
	return now.Sub(s.relayFailed[relay]) < distrustFor && later < n.Faulty()
}

func (s *Sources) noteFailure(r Request, now time.Time) {
	if r.relayed() {
		s.relayFailed[r.From] = now
	} else {
		s.failed[r.From] = now
	}
}

// A Request asks the dealer of one seat for the column of the same seat, or of another if it is a relay.
type Request struct{ From, Column int }

func (r Request) relayed() bool { return r.From != r.Column }

// A Search decides whom a dealer asks for the spares that its cover lacks. It asks one relay for each
// unsigned seat's column. If some column has no relay left, it asks signers for their own until it has f.
// At least f of the signers are honest, so liars cannot prevent that.
//
// No request is made twice. A failed one is replaced at once, and an overdue one only from the budget
// for hedges. The caller makes the requests that Next returns, and reports each with Got or Failed.
type Search struct {
	sources  *Sources
	size     quorum.Size
	cost     int // of a hedge
	patience time.Duration

	near         quorum.Seats
	nearPatience time.Duration // or zero if stalled relays are not passed

	unsigned, held quorum.Seats
	relays         []Request // not made yet, the best first
	signers        []Request // likewise
	open           []openRequest

	seat      int
	signed    quorum.Seats
	gatherers []int // the best first
	resorts   resorts
}

type openRequest struct {
	Request
	asked time.Time
}

// Search begins the search for a delivery whose cover has been checked. The dealer has the spares of the held seats.
func (s *Sources) Search(d *Delivery, held quorum.Seats, now time.Time) *Search {
	n, seat := d.Manifest.Size(), d.Column.Seat
	search := &Search{
		sources: s, size: n, cost: max(d.Manifest.ColumnSize(), leastHedge),
		patience: min(leastPatience+2*(time.Duration(d.Cover.TripMs)*time.Millisecond+s.lag), maxPatience),
		unsigned: d.Cover.unsigned(n, seat), held: held,
		seat: seat, signed: signers(d.Cover.Signed), gatherers: s.gatherersOf(d),
		near: s.Near, nearPatience: s.nearPatience(d),
	}
	for _, r := range d.Cover.Relays {
		if r.From != seat && !s.distrusts(r.From, n, now) {
			search.relays = append(search.relays, r)
		}
	}
	if seat%2 == 1 { // half of the dealers begin with each of a column's relays
		slices.Reverse(search.relays)
	}
	if s.Near != 0 {
		slices.SortStableFunc(search.relays, func(a, b Request) int { return s.rank(a.From) - s.rank(b.From) })
	}
	// The gateway lists the signers as they answered. The last have the least time to spare, and a batch may
	// need their acks. One that serves many signs later next time, which spreads the load.
	for _, signed := range d.Cover.Signed {
		search.signers = append(search.signers, Request{signed.Seat, signed.Seat})
	}
	slices.SortStableFunc(search.signers, func(a, b Request) int {
		return cmp.Or(s.failed[a.From].Compare(s.failed[b.From]), s.overtaken[a.From]-s.overtaken[b.From])
	})
	return search
}

// Done reports whether the dealer has spares enough to answer for every seat.
func (s *Search) Done() bool { return suffice(s.size, s.held, s.unsigned) }

// Exhausted reports, after Next, that there is nobody left to ask or to wait for.
func (s *Search) Exhausted() bool { return !s.Done() && len(s.open) == 0 && !s.resorts.waiting }

// Next returns the requests to make now, and when to call it again if no answer comes. The search must not be done.
func (s *Search) Next(now time.Time) (requests []Request, wake time.Time) {
	before := len(s.open)
	lost, late := s.askRelays(now)
	if lost || late {
		s.askSigners(now, lost)
	}
	wake = now.Add(s.patience)
	if !lost && s.nearPatience > 0 {
		wake = s.passStalled(now, wake)
	}
	for i, r := range s.open {
		if i >= before {
			requests = append(requests, r.Request)
		}
		if due := r.asked.Add(s.patience); due.After(now) && due.Before(wake) {
			wake = due
		}
	}
	return requests, wake
}

// askRelays asks for the unsigned seats' columns. It reports whether one of them is lost, because
// all its relays have failed, or late, because all that have not failed are overdue.
func (s *Search) askRelays(now time.Time) (lost, late bool) {
	lacking, offered := s.unsigned&^s.held, quorum.Seats(0)
	for _, r := range s.relays {
		offered.Add(r.Column)
	}
	awaited, timely := s.awaited(now)
	if lacking&^(offered|awaited) != 0 {
		return true, false
	}
	for column := range (lacking & offered &^ timely).Each() {
		if !awaited.Has(column) || s.sources.hedges.AllowN(now, s.cost) {
			i := slices.IndexFunc(s.relays, func(r Request) bool { return r.Column == column })
			s.open = append(s.open, openRequest{s.relays[i], now})
			s.relays = slices.Delete(s.relays, i, i+1)
		}
	}
	return false, lacking&^(offered|timely) != 0
}

// askSigners asks for signers' columns until f columns are held or expected in time. Unless
// the relays are of no more use, each of these requests is a hedge.
func (s *Search) askSigners(now time.Time, needed bool) {
	for ; len(s.signers) > 0; s.signers = s.signers[1:] {
		if s.held.Has(s.signers[0].Column) {
			continue
		}
		awaited, timely := s.awaited(now)
		if (s.held | timely).Len() >= s.size.Faulty() {
			return
		}
		hedge := !needed || (s.held|awaited).Len() >= s.size.Faulty()
		if hedge && !s.sources.hedges.AllowN(now, s.cost) {
			return
		}
		s.open = append(s.open, openRequest{s.signers[0], now})
	}
}

// awaited returns the columns of all open requests, and of those that are not overdue.
func (s *Search) awaited(now time.Time) (all, timely quorum.Seats) {
	for _, r := range s.open {
		all.Add(r.Column)
		if now.Sub(r.asked) < s.patience {
			timely.Add(r.Column)
		}
	}
	return all, timely
}

// Got takes a request that has brought a checked column.
func (s *Search) Got(r Request, now time.Time) {
	s.noteOvertaken(r)
	took := now.Sub(s.close(r))
	s.held.Add(r.Column)
	// Being overdue counts as a failure only beside a far quicker answer. Otherwise slowness
	// would have all relays distrusted, and every later search would fetch f columns.
	for _, overtaken := range s.open {
		if now.Sub(overtaken.asked) >= max(s.patience, 3*took) {
			s.sources.noteFailure(overtaken.Request, now)
		}
	}
}

// Failed takes a request that has brought an error or a wrong column.
func (s *Search) Failed(r Request, now time.Time) {
	s.close(r)
	s.sources.noteFailure(r, now)
}

// close ends an open request, and returns when it was made.
func (s *Search) close(r Request) (asked time.Time) {
	i := slices.IndexFunc(s.open, func(o openRequest) bool { return o.Request == r })
	asked = s.open[i].asked
	s.open = slices.Delete(s.open, i, i+1)
	return asked
}
