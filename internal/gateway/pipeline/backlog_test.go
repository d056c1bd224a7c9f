package pipeline

import (
	"maps"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway/admission"
)

// The dealers carry 4,000 places a second. Quiet members offer a quarter of that, and one member sends all that it may.
func TestOneMembersBacklogShutsOutNoQuietMember(t *testing.T) {
	const busy, mostOpen, large, quiet = 0, 1500, 8, 5000
	s := newSim(t, sharetest.New(t, 4), 1)
	s.answer = func(int) (time.Duration, bool) {
		return 50*time.Millisecond + time.Duration(s.p.facts(0, s.now).InFlight)*time.Second/4000, true
	}
	s.orders = func() (time.Duration, bool) { return 20 * time.Millisecond, true }

	type call struct{ member, places int }
	var window admission.Limiter
	shares, open := make([]admission.Share, 1+quiet), make(map[int]call)
	submit := func(c call) bool {
		if !window.Enter(&shares[c.member], c.places) {
			return false
		}
		open[s.trades] = c
		s.trades++
		if s.p.Add(Trade[int]{Prepared: s.prepared, Member: sign.PublicKey{byte(c.member), byte(c.member >> 8)}, Places: c.places, Ticket: s.trades - 1}, s.now) {
			s.step()
		}
		return true
	}
	offered, refused, wasFull := 0, 0, false
	for tick := range 1500 {
		s.after(time.Duration(tick)*10*time.Millisecond, func() {
			window.Apply(s.p.Admission())
			wasFull = wasFull || s.p.Admission().Full
			maps.DeleteFunc(open, func(trade int, c call) bool {
				outcome, ended := s.outcomes[trade]
				if ended {
					window.Leave(&shares[c.member], c.places)
				}
				if outcome != "" && c.member != busy {
					refused++
				}
				return ended
			})
			for shares[busy].Held() < mostOpen*large && submit(call{busy, large}) {
			}
			for range 10 {
				if offered++; !submit(call{1 + offered%quiet, 1}) {
					refused++
				}
			}
		})
	}
	s.run()
	if refused > 0 || !wasFull {
		t.Errorf("%d of the quiet members' %d trades were refused; the window closed: %v", refused, offered, wasFull)
	}
}
