package office

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/push"
)

const (
	// maxSilence is how long a connection may bring nothing, though it has sent a ping.
	maxSilence = officeapi.PingEvery + officeapi.PongTimeout
	// maxStale is how long an office may have been unsure of holding the whole ledger. With the time between pings, it is well under the 75 s of a failover.
	maxStale = 12 * time.Second
	// keyLife is the longest that a watch goes by one proof of the office's key.
	keyLife = time.Hour
)

// errStopped ends a session whose caller wants no more news.
var errStopped = errors.New("the caller has stopped")

// A session is a watch's connection to one office.
type session struct {
	watch       *Watch
	office      Contact
	tellsLosses bool // the office speaks officeapi.StandingProtocol
	lastResort  bool // all the other offices have just failed
	parting

	keys      client.Address // of the office's member, as last proven
	keysDue   time.Time      // when to prove them again
	keysUnder uint64         // the number of the roster that the member had then

	currency     currency
	leaveFrom    time.Time // before which a stale office is borne with
	began        time.Time
	lot          float64            // see lag.outlastsPatience
	block, batch []byte             // the last of each
	standing     officeapi.Standing // of the next record
	losses       []officeapi.Loss   // the office's, as it last sent them
	unverified   []pushed
	revisited    map[revisit]bool
	items        []*Item // verified, and not yet given
	gap          Gap     // likewise
}

// A revisit is a trade that has come out of order. A session checks each once, since a check can take calls to a gateway.
type revisit struct {
	position       uint64
	amended, ended bool
	standing       officeapi.Standing
}

// A pushed is a record with the whole of its proof.
type pushed struct {
	*officeapi.Record
	proof    push.Proof
	amended  bool
	standing officeapi.Standing
}

// run gives news until the connection ends, and then has set the parting. It reports whether yield has refused more.
func (s *session) run(ctx context.Context, yield func(*News) bool) (stopped bool) {
	conn, err := s.connect(ctx)
	if err != nil {
		s.err = err
		return false
	}
	s.began, s.lot = time.Now(), rand.Float64()
	if s.lastResort {
		s.leaveFrom = time.Now().Add(officeapi.PingEvery)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	connected, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(connected, func() { conn.NetConn().Close() }) // the TLS layer's own Close could wait on a dead peer

	frames := newQueue()
	var readErr error
	regular := newRoutine(spreadOf(s.watch.client.member.Ledger().Roster().Members()))
	pace := cadence{from: s.watch.earlyFrom, routine: regular}
	tasks.Go(func() {
		defer frames.close()
		readErr = receive(connected, conn, frames, &pace, s.watch.deadlines.pingSoon)
	})
	tasks.Go(func() { s.watch.deadlines.ping(connected, conn, regular, s.now) })
	for burst, full := range frames.bursts {
		s.err = s.take(ctx, burst, full, frames.waiting, yield)
		if s.err != nil {
			return s.err == errStopped
		}
	}
	s.err, s.lull, s.silence, s.watch.earlyFrom = readErr, pace.lull, pace.silence(), pace.from
	return false
}

// connect opens the stream. It proves the tip only once the office has taken the connection, so that dead offices cost gateways nothing.
func (s *session) connect(ctx context.Context) (*tls.Conn, error) {
	c, progress := s.watch.client, &s.watch.progress
	raw, err := c.dial(ctx, s.office.Address, officeapi.PongTimeout)
	if err != nil {
		return nil, code.Unavailable.Errorf("the office does not answer: %s", code.Sanitize(err.Error()))
	}
	end, err := s.locate(ctx)
	if err != nil {
		raw.Close()
		return nil, err
	}
	s.currency.through = end - 1

	settings := c.settings(s.keys)
	settings.NextProtos = officeapi.WatchProtocols()
	opened := func(context.Context, string) (net.Conn, error) { return raw, nil }
	conn, err := pin.Dialer(opened).Dial(ctx, s.office.Address, settings)
	if err != nil {
		return nil, s.office.refusal(err)
	}
	s.tellsLosses = conn.ConnectionState().NegotiatedProtocol == officeapi.StandingProtocol
	request := &officeapi.Watch{
		Ledger: c.member.Ledger().ID(), After: progress.position, Through: s.currency.through,
		Epoch: progress.reader.Trusted().Epoch, Unproved: s.watch.ReadExpired,
	}
	if !slices.Contains(settings.NextProtos, conn.ConnectionState().NegotiatedProtocol) {
		err = code.Unavailable.Errorf("the office is of a release that serves no watch; have it upgraded")
	} else if err = send(conn, request); err != nil {
		err = s.office.refusal(err)
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// locate proves the tip. It sets the office's keys, and returns the position after the ledger's last trade.
func (s *session) locate(ctx context.Context) (end uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, officeapi.PongTimeout)
	defer cancel()
	m := s.watch.client.member
	s.keys, end, err = m.ResolveAtEnd(ctx, s.office.Member)
	if err != nil {
		return 0, err
	}
	s.keysDue, s.keysUnder = time.Now().Add(keyLife-random.Duration(keyLife/2)), rosterNumber(m)
	if err := s.watch.progress.claim(m); err != nil {
		return 0, err
	}
	return end, s.watch.progress.holdAgainst(end)
}

// checkKeys ends the session if the office's key has been replaced, as a stolen one is. Its thief would never say so in a
// pong. So the member proves the tip again once it has a roster that retires that key, and in any case within keyLife.
func (s *session) checkKeys(ctx context.Context) error {
	m, before := s.watch.client.member, s.keys
	card, _ := m.Ledger().Roster().ByKey(before.Sign)
	suspect := card.Retired() && rosterNumber(m) != s.keysUnder
	if !suspect && time.Now().Before(s.keysDue) {
		return nil
	}
	if _, err := s.locate(ctx); err != nil {
		return err
	}
	if s.keys != before {
		return code.Unauthenticated.Errorf("the key of %s has been replaced since the watch connected", s.office.Member)
	}
	return nil
}

func send(conn net.Conn, m officeapi.Message) error {
	conn.SetWriteDeadline(time.Now().Add(officeapi.PongTimeout))
	_, err := conn.Write(officeapi.AppendFrame(nil, m))
	return err
}

// receive reads frames until the connection fails, or has brought nothing that moves the watch on for too long.
// The time that a slow caller holds it up does not count.
func receive(ctx context.Context, conn net.Conn, frames *queue, pace *cadence, ping func()) error {
	in := bufio.NewReaderSize(conn, 512) // the TLS layer holds a whole record already
	for left := officeapi.PongTimeout; ; {
		deadline := time.Now().Add(left)
		var frame officeapi.Message
		err := pace.await(conn, in, deadline, ping)
		if err == nil {
			conn.SetReadDeadline(deadline)
			frame, err = officeapi.ReadFromOffice(in)
		}
		if errors.Is(err, code.Malformed) {
			return ErrBadInbox.Errorf("the office's stream is not well formed (%v)", err)
		}
		if err != nil {
			return code.Unavailable.Errorf("the office no longer answers: %s", code.Sanitize(err.Error()))
		}
		pace.note(frame, time.Now())
		switch frame.(type) {
		case *officeapi.Block, *officeapi.Batch, *officeapi.Committee, *officeapi.Standing, *officeapi.Losses:
			left = time.Until(deadline)
		default:
			left = maxSilence
		}
		if err := frames.put(ctx, frame); err != nil {
			return err
		}
	}
}

// take verifies a burst of frames, and gives one News for all that was sound before any error.
// Full says that their bytes had filled the queue, and waiting reports whether further frames have come.
func (s *session) take(ctx context.Context, burst []officeapi.Message, full bool, waiting func() bool, yield func(*News) bool) (err error) {
	if err := s.checkKeys(ctx); err != nil {
		return err
	}
	var pong *officeapi.Pong
	for i := 0; i < len(burst) && err == nil; i++ {
		err = s.takeFrame(ctx, burst[i])
		if p, ok := burst[i].(*officeapi.Pong); ok && err == nil {
			pong = p
		}
	}
	if err == nil {
		err = s.verify(ctx)
	}
	position, wasCurrent := s.watch.progress.position, s.currency.current
	in := intake{frames: len(burst), full: full, pong: pong, position: position, waiting: waiting()}
	if len(s.items) > 0 {
		in.tradesAt = time.Now()
	}
	if s.currency.take(in) {
		s.watch.deadlines.pingSoon()
	}
	if len(s.items)+len(s.gap.Returned) == 0 && pong == nil && s.currency.current == wasCurrent {
		return err
	}

	stale := s.currency.stale
	news := s.watch.progress.news(s.office)
	if stale {
		news = s.watch.progress.outage(s.office, errStale)
	}
	news.Items, s.items = s.items, nil
	news.Gap, s.gap = s.gap, Gap{}
	link(news.Items)
	news.Current = s.currency.current
	s.advanced = s.advanced || len(news.Items) > 0
	s.served = s.served || !stale && pong != nil && pong.Position >= s.currency.through
	if s.served && !stale {
		s.watch.vainMoves = 0
	}
	s.watch.deadlines.pass(news.Time)
	if !yield(news) {
		return errStopped
	}
	if err == nil && stale && pong != nil && s.shouldLeave(ctx, pong) {
		if pong.Advancing {
			s.watch.vainMoves++
		}
		return errStale
	}
	return err
}

func (s *session) takeFrame(ctx context.Context, frame officeapi.Message) error {
	switch f := frame.(type) {
	case *officeapi.Block:
		s.block = f.Shared
		return nil
	case *officeapi.Batch:
		s.batch = f.Shared
		return nil
	case *officeapi.Standing:
		s.standing = *f
		return nil
	case *officeapi.Losses:
		s.losses, s.watch.progress.losses = f.Spans, officeapi.JoinLosses(s.watch.progress.losses, f.Spans)
		return nil
	case *officeapi.Record:
		s.takeRecord(f, false)
		return nil
	case *officeapi.Amended:
		s.takeRecord(&f.Record, true)
		return nil
	}
	// Each other frame moves the watch on, so the records before it come first.
	if err := s.verify(ctx); err != nil {
		return err
	}
	progress := &s.watch.progress
	switch f := frame.(type) {
	case *officeapi.Step:
		return progress.reader.Step(f.Encoded)
	case *officeapi.Committee:
		ctx, cancel := context.WithTimeout(ctx, officeapi.PongTimeout)
		defer cancel()
		return progress.reader.Committee(ctx, f.Proven)
	case *officeapi.Refusal:
		return f.Err()
	case *officeapi.Pong:
		progress.reach(f.Position, s.timeOf(f))
		if f.TimeMs != 0 && s.tellsLosses { // the office has sent what it has of the other losses
			progress.losses = s.losses
		}
		s.watch.rosters.named(ctx, f.Roster.Number)
	}
	return nil
}

func (s *session) takeRecord(r *officeapi.Record, amended bool) {
	behind, standing := r.Returned || amended, s.standing
	s.standing = officeapi.Standing{}
	if behind && len(r.Proof) == 0 && !s.watch.ReadExpired {
		s.gap.Returned = append(s.gap.Returned, r.Position)
		return
	}
	if behind && (!amended || len(r.Proof) == 0) { // each adjustment can come as amended, and its place keeps it from coming twice
		key := revisit{r.Position, amended, r.EndedBy > 0, standing}
		if s.revisited[key] {
			return
		}
		s.revisited[key] = true
	}
	s.unverified = append(s.unverified, pushed{r, push.Proof{Block: s.block, Batch: s.batch, Trade: r.Proof}, amended, standing})
}

func (s *session) now() time.Time {
	now, _ := s.watch.client.member.Clock()
	return now
}

// timeOf returns a pong's time, but none that lies ahead of the member's clock. One false pong would otherwise lapse all later offers.
func (s *session) timeOf(p *officeapi.Pong) time.Time {
	if p.TimeMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(p.TimeMs, uint64(s.now().UnixMilli())))).UTC()
}

// shouldLeave reports whether another office may do better than a stale one. None can while the ledger has no quorum.
func (s *session) shouldLeave(ctx context.Context, pong *officeapi.Pong) bool {
	c := s.watch.client
	if time.Now().Before(s.leaveFrom) || !c.listsOtherThan(s.office) {
		return false
	}
	behind := time.Duration(min(pong.StaleMs, math.MaxInt32))*time.Millisecond - maxStale
	l := lag{advancing: pong.Advancing, endured: min(behind, time.Since(s.began)), served: s.served, vainMoves: s.watch.vainMoves}
	if !l.outlastsPatience(c.member.Ledger().Roster().Members(), s.lot) {
		return false
	}
	s.leaveFrom = time.Now().Add(officeapi.PingEvery / 2)
	ctx, cancel := context.WithTimeout(ctx, officeapi.PongTimeout)
	defer cancel()
	_, err := c.member.End(ctx)
	return err == nil
}
