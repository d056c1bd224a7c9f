package admission

import (
	"testing"
	"time"
)

// beside runs the model, and returns the size of a desk whose own questions are prompt.
func (m *model) beside(d *Desk, rate int, span time.Duration) int {
	for range span / Tick {
		m.run(rate, Tick)
		d.Answered(1, 10*time.Millisecond)
		if m.window.Congested() && m.room.Crowded(m.now) {
			d.Adjust(Ceiling(m.window))
		} else {
			d.Adjust(MaxDesk)
		}
	}
	return d.Places()
}

func TestReadsYieldToTradesOnlyUnderOverload(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		m, d := newModel(2000, latency), NewDesk()
		if places := m.beside(d, 1500, 20*time.Second); places != MaxDesk {
			t.Errorf("latency %v: %d places within capacity", latency, places)
		}
		m.beside(d, 10_000, 20*time.Second)
		for range 100 {
			if places := m.beside(d, 10_000, Tick); places < MinDesk || places > 100 {
				t.Fatalf("latency %v: %d places under overload", latency, places)
			}
		}
		if places := m.beside(d, 500, 20*time.Second); places != MaxDesk {
			t.Errorf("latency %v: %d places after it", latency, places)
		}
	}
}

func TestADeskClosesOnItsOwnDelay(t *testing.T) {
	const capacity = 200 // a second
	d, crowd := NewDesk(), 0
	for range 200 {
		crowd = d.Places()
		d.Answered(int(capacity*Tick.Seconds()), time.Duration(crowd)*time.Second/capacity)
		d.Adjust(MaxDesk)
	}
	if delay := time.Duration(crowd) * time.Second / capacity; delay < Patience/2 || delay > Patience*5/4 {
		t.Errorf("%d questions at once, which take %v", crowd, delay)
	}
}

// More holders of a grant than the desk has places ask again as soon as they are served.
func TestPreferredMembersCannotTakeEveryTurn(t *testing.T) {
	waitBesidePreferred(t, MinDesk+1)
	waitBesidePreferred(t, 2*maxTurns)
}

func waitBesidePreferred(t *testing.T, preferred int) {
	d := NewDesk()
	d.Adjust(MinDesk)
	var served, waiting []*Turn
	for range preferred {
		s := new(Share)
		s.Prefer()
		waiting = append(waiting, d.Wait(s, 1))
	}
	hasCome := func(t *Turn) bool {
		select {
		case <-t.Come:
			return true
		default:
			return false
		}
	}
	member := d.Wait(new(Share), 1)
	if member == nil {
		t.Fatalf("beside %d preferred members, no other may wait", preferred)
	}
	for range 100 {
		for len(waiting) > 0 && hasCome(waiting[0]) {
			served, waiting = append(served, waiting[0]), waiting[1:]
		}
		d.Leave(served[0].share, 1)
		if hasCome(member) {
			return
		}
		served, waiting = served[1:], append(waiting, d.Wait(served[0].share, 1))
	}
	t.Error("100 places came free, and none went to the member who is not preferred")
}
