package console

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

var noon = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

// layOut makes a cluster's files: a standby for each of seven dealers, two of whom may be faulty.
func layOut(t *testing.T) *devnet.Cluster {
	c, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 7, Nodes: 14, Gateways: 3})
	ok(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func ok(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func healthy(height uint64, p remote.Progress) *remote.StatusReply {
	p.Reaches = 1<<7 - 1
	return &remote.StatusReply{Height: height, Trades: 10 * height, CaughtUp: true, Voting: true, Dealing: true, Vault: true, Progress: &p}
}

func (s *sight) hearSeats(r *remote.StatusReply, seats ...int) {
	for _, seat := range seats {
		s.hearNode(s.sitting.Seats[seat].Key, account{r, s.height})
	}
}

// prove has a survey at noon find a block with ten trades for each of its height.
func (s *sight) prove(height uint64, recent bool) {
	tip := follow.Tip{Header: ledger.Header{Height: height, First: 10*height + 1}, Recent: recent}
	s.hearSurvey(&status.Survey{Tip: tip, Registry: &ledger.RegistryRecord{Registry: s.genesis.Registry}}, noon)
}

func TestThePictureIsRecentOnlyWhileAQuorumSaysSo(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	s.prove(100, false)
	s.hearSeats(healthy(100, remote.Progress{Status: handover.Status{Lapse: "all is lost"}}), 0, 1, 2)
	if p := s.picture(noon); p.Recent || p.Height != 100 || p.Handover.Lapse != "" {
		t.Errorf("with no quorum's word: %+v", p)
	}
	s.prove(101, true)
	s.prove(1, false)
	if p := s.picture(noon); !p.Recent || p.Height != 101 || s.picture(noon.Add(recentFor)).Recent {
		t.Errorf("with a quorum's word: %+v", p)
	}
}

func TestAProvenDecreeChangesWhoIsAsked(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	survey := &status.Survey{Registry: &ledger.RegistryRecord{Decrees: 1, Registry: *s.genesis.Registry.Clone()}}
	survey.Header.Height, survey.Registry.Gateways = 2, nil
	if !s.hearSurvey(survey, noon) || len(s.registry.Gateways) > 0 || s.hearSurvey(survey, noon) {
		t.Error("a decree must be news once, and only once")
	}
}

func TestReplacedProcessesAreForgotten(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	for _, n := range s.nodes() {
		s.hearNode(n.Key, account{})
	}
	for _, g := range s.registry.Gateways {
		s.hearGateway(g.Key, nil, noon)
	}
	survey := &status.Survey{Registry: &ledger.RegistryRecord{Decrees: 1, Registry: *s.genesis.Registry.Clone()}}
	survey.Registry.Gateways, survey.Registry.Pools[0] = survey.Registry.Gateways[1:], nil
	s.hearSurvey(survey, noon)
	// The first seat's dealer sits until the round ends.
	if len(s.accounts) != 13 || len(s.gateways) != 2 {
		t.Errorf("it remembers %d nodes and %d gateways", len(s.accounts), len(s.gateways))
	}
}

func TestDealersThatAreBehindDoNotReportTheHandover(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	s.prove(100, true)
	s.hearSeats(healthy(99, remote.Progress{Status: handover.Status{Lapse: "long ago"}}), 0, 1, 2)
	if p := s.picture(noon); p.Handover.Lapse != "" {
		t.Errorf("the picture shows %+v", p.Handover)
	}
}

func TestLiarsDoNotMoveThePicture(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	s.prove(100, true)
	truth := healthy(100, remote.Progress{Status: handover.Status{Phase: handover.Keying, Offered: 0b101}})
	lie := healthy(1<<40, remote.Progress{Status: handover.Status{Phase: handover.Idle, Lapse: "all is lost"}})
	lie.Decrees = 9

	s.hearSeats(truth, 2, 3, 4, 5, 6)
	s.hearSeats(lie, 0, 1)
	s.hearSeats(truth, 2, 3, 4, 5, 6)
	s.hearSeats(lie, 0, 1)
	p := s.picture(noon)
	if p.Height != 100 || p.Trades != 1000 || p.Handover.Phase != "keying" || !slices.Equal(p.Handover.Offered, []int{0, 2}) || len(p.Ailing) > 0 {
		t.Errorf("two liars of seven led to %+v", p)
	}
	s.hearSeats(lie, 2)
	if p := s.picture(noon); p.Handover.Lapse == "" || p.Height != 100 {
		t.Errorf("three dealers of seven are believed about a handover, and never about the height: %+v", p)
	}
}

func TestConditions(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	level, late, shareless := healthy(100, remote.Progress{}), healthy(100-lagBlocks-1, remote.Progress{}), healthy(100, remote.Progress{})
	shareless.Vault = false
	s.prove(100, true)
	s.hearSeats(level, 0, 1, 2)
	s.hearSeats(late, 3)
	s.hearSeats(shareless, 4)
	s.hearSeats(nil, 5)
	for i, g := range s.registry.Gateways {
		r := &api.StatusResponse{Ready: i > 0}
		for seat := range 7 {
			r.Seats = append(r.Seats, &api.Seat{Up: seat != 1, RefusedShares: uint64(seat)})
		}
		if r.Seats[2].AckMs = slowAckMs + 1; i == 0 { // one gateway's trouble is its own
			r.Seats[0] = &api.Seat{AckMs: math.MaxUint32}
		}
		s.hearGateway(g.Key, r, noon)
	}

	p := s.picture(noon)
	for seat, want := range []condition{ready, cutOff, slow, lagging, keyless, silent, unheard} {
		if got := p.Seats[seat]; got.Condition != want || got.Refused != 3*uint64(seat) {
			t.Errorf("seat %d is %+v, want %s", seat, got, want)
		}
	}
	if len(p.Ailing) != 2 || p.Ailing[0].Behind != lagBlocks+1 || p.Nodes != 14 {
		t.Errorf("of %d nodes, these ail: %+v", p.Nodes, p.Ailing)
	}
	if p.Gateways[0].Condition != cutOff || p.Gateways[1].Condition != ready {
		t.Errorf("gateways: %+v", p.Gateways)
	}
}

// In an outage no node can prove its columns, and none is to blame for that.
func TestADealerThatIsNotStockedIsNotShownAsReady(t *testing.T) {
	for recent, want := range map[bool]int{true: 1, false: 0} {
		s := newSight(layOut(t).Genesis)
		owing := healthy(100, remote.Progress{})
		owing.Owes = true
		s.prove(100, recent)
		s.hearSeats(owing, 0)
		if recent {
			s.hearSeats(healthy(100, remote.Progress{}), 1, 2, 3, 4, 5, 6)
		}
		if p := s.picture(noon); len(p.Ailing) != want || (p.Seats[0].Condition == ready) == recent {
			t.Errorf("with a quorum: %t, its seat is %+v, and these ail: %+v", recent, p.Seats[0], p.Ailing)
		}
	}
}

// The console and the gateways may well reach both sides of a partition.
func TestDealersThatReachNoQuorumAreNotAtWork(t *testing.T) {
	for first, want := range map[int]int{0: 7, 1: 6, 2: 5, 3: 0} { // so many seats are apart from the rest
		s := newSight(layOut(t).Genesis)
		s.prove(100, true)
		for seat := range 7 {
			r := healthy(100, remote.Progress{})
			if r.Progress.Reaches = 1<<first - 1; seat >= first {
				r.Progress.Reaches ^= 1<<7 - 1
			}
			s.hearSeats(r, seat)
		}
		working := 0
		for _, seat := range s.picture(noon).Seats {
			if seat.Working {
				working++
			} else if seat.Condition != cutOff {
				t.Errorf("seat %d is %s", seat.Seat, seat.Condition)
			}
		}
		if working != want {
			t.Errorf("with %d dealers apart, %d are at work, want %d", first, working, want)
		}
	}
}

func TestTheFaultsThatANodeOwnsUpToAreShown(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	s.prove(100, true)
	cases := []struct {
		ail     func(*remote.StatusReply)
		want    condition
		working bool
	}{
		{func(r *remote.StatusReply) { r.Full = true }, full, false},
		{func(r *remote.StatusReply) { r.LockedOut = true }, lockedOut, true},
		{func(r *remote.StatusReply) { r.LockedOut, r.Voting = true, false }, lockedOut, false},
		{func(r *remote.StatusReply) { r.Stuck.Count = 1 }, damaged, true},
		{func(r *remote.StatusReply) { r.Damaged = 1 }, damaged, true},
		{func(r *remote.StatusReply) { r.Protocol, r.Supports, r.CaughtUp = 2, 1, false }, tooOld, false},
		{func(*remote.StatusReply) {}, ready, true},
	}
	for seat, c := range cases {
		r := healthy(100, remote.Progress{})
		c.ail(r)
		s.hearSeats(r, seat)
	}
	p := s.picture(noon)
	for seat, c := range cases {
		if got := p.Seats[seat]; got.Condition != c.want || got.Working != c.working {
			t.Errorf("seat %d is %+v, want %s and working = %v", seat, got, c.want, c.working)
		}
	}
	if len(p.Ailing) != len(cases)-1 {
		t.Errorf("these ail: %+v", p.Ailing)
	}
}

func TestAGatewayWithoutTheRosterInForceIsShown(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	survey := &status.Survey{Registry: &ledger.RegistryRecord{Registry: s.genesis.Registry}}
	survey.Header.Roster.Number = 2
	s.hearSurvey(survey, noon)
	for i, r := range []*api.StatusResponse{{Roster: 1}, {Roster: 2, StaleRoster: true}, {Roster: 2}} {
		r.Ready = true
		s.hearGateway(s.registry.Gateways[i].Key, r, noon)
	}
	for i, want := range []condition{staleRoster, staleRoster, ready} {
		if got := s.picture(noon).Gateways[i]; got.Condition != want {
			t.Errorf("gateway %d is %+v, want %s", i, got, want)
		}
	}
}

func TestSecondsJoinAndStayBounded(t *testing.T) {
	s := newSight(layOut(t).Genesis)
	now := noon
	for range 2 * keptSeconds {
		now = now.Add(time.Second)
		unix := uint64(now.Unix())
		for i, seconds := range [][]*api.Second{
			{{Unix: unix, Ordered: 100, Shed: 1, P50Ms: 200, P99Ms: 300}},
			{{Unix: unix + 3600, Ordered: 100, Shed: 2, P50Ms: 100, P99Ms: 900}}, // its clock is wrong
			{nil, {Unix: math.MaxUint64}, {Unix: unix + 1e6}, {Unix: unix, Ordered: 1e9}},
		} {
			s.hearGateway(s.registry.Gateways[i].Key, &api.StatusResponse{Seconds: seconds, Seats: []*api.Seat{nil}}, now)
		}
	}
	series := s.picture(now).Seconds
	if want := (second{Unix: now.Unix() - 2, Saved: 100, Shed: 3, P50Ms: 200, P99Ms: 900}); series[len(series)-1] != want {
		t.Errorf("the last second is %+v, want %+v", series[len(series)-1], want)
	}
	if len(s.seconds) != keptSeconds+1 {
		t.Errorf("%d seconds are kept", len(s.seconds))
	}
}
