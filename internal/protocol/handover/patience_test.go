package handover

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

func TestADealerWaitsOnlyForWinnersThatItHeardInTime(t *testing.T) {
	const never = LapseMs
	// A span is a time in which one rekey of the winner waits on the dealer's agenda.
	type span struct {
		fromMs, untilMs uint64
		rekey           byte
	}
	for name, c := range map[string]struct {
		spans  []span
		wantMs uint64
	}{
		"silent":                       {nil, PatienceMs},
		"left out of every block":      {[]span{{0, never, 1}}, never},
		"repeated after it expired":    {[]span{{0, 10_000, 1}, {11_250, never, 1}}, never},
		"an offer behind a rekey":      {[]span{{0, 9_000, 1}, {10_000, never, 2}}, never},
		"a rekey, and then nothing":    {[]span{{0, 9_250, 1}}, 9_000 + silenceMs},
		"heard long ago":               {[]span{{0, 1_000, 1}}, PatienceMs},
		"heard too late":               {[]span{{PatienceMs, never, 1}}, PatienceMs},
		"a third rekey beyond the end": {[]span{{0, 8_000, 1}, {8_000, 9_000, 2}, {9_000, never, 3}}, 9_000},
	} {
		var p patience
		s, nowMs := newSim(t, 1, 4, 1, 0).head(), uint64(0)
		for ; nowMs < never; nowMs += stepMs {
			in := Input{NowMs: startMs + nowMs}
			for _, span := range c.spans {
				if span.fromMs <= nowMs && nowMs < span.untilMs {
					in.Rekeys = map[int]digest.Hash{3: {span.rekey}}
				}
			}
			if p.over(s, in) {
				break
			}
		}
		if nowMs != c.wantMs {
			t.Errorf("%s: the dealer waited for %d ms, want %d", name, nowMs, c.wantMs)
		}
	}
}

// keyingBesideTheAbsent returns 7 dealers in a refresh that lacks only the offer of seat 6, which is down.
// Seat 5 was down through the handover before, so it is keyless.
func keyingBesideTheAbsent(t *testing.T) *sim {
	m := founded(t, 7, 1)
	m.crash(m.nodes[5], 2*PatienceMs)
	m.call = true
	m.untilEpoch(2, 2*PatienceMs)
	m.crash(m.nodes[6], dayMs)
	m.until("the offers", 2*PatienceMs, func() bool { return m.head().refresh && m.head().offered.Len() == 6 })
	return m
}

func TestARefreshDoesNotWaitForDealersThatAQuorumHasLongNotReached(t *testing.T) {
	const long, short = PatienceMs, PatienceMs - 1
	for name, c := range map[string]struct {
		unansweredMs [6]uint64 // by the seat that calls seat 6
		waits        bool
	}{
		"a quorum":                         {[6]uint64{long, long, long, long, long, 0}, false},
		"one short of a quorum":            {[6]uint64{long, long, long, long, 0, 0}, true},
		"one has not waited in full":       {[6]uint64{long, long, long, long, short, 0}, true},
		"the keyless one has tried a bit":  {[6]uint64{long, long, long, long, 0, silenceMs}, false},
		"the keyless one has barely tried": {[6]uint64{long, long, long, long, 0, silenceMs - 1}, true},
	} {
		m := keyingBesideTheAbsent(t)
		for seat, ms := range c.unansweredMs {
			m.nodes[seat].unansweredMs[6] = ms
		}
		if m.run(PatienceMs / 2); (m.epoch() == 2) != c.waits {
			t.Errorf("%s: epoch %d, %+v", name, m.epoch(), m.head().Status())
		}
		m.untilEpoch(3, PatienceMs)
		m.checkKey()
		if !bytes.Equal(wire.Marshal(m.replay()), wire.Marshal(m.head())) {
			t.Errorf("%s: the replayed state differs", name)
		}
	}
}

func TestADealerWhoseRekeyIsHeardIsNotUnreachable(t *testing.T) {
	s, in := keyingBesideTheAbsent(t).head(), Input{Rekeys: map[int]digest.Hash{6: {1}}}
	in.UnansweredMs[6] = LapseMs
	if missingAreUnreachable(s, 0, in) {
		t.Error("a dealer that takes no calls was given up while its rekey waited")
	}
}

// The winners of a draw are not the dealers whose links are watched.
func TestNoDrawIsShortenedByUnreachableDealers(t *testing.T) {
	m := founded(t, 4, 1)
	m.crash(m.nodes[3], dayMs)
	m.call = true
	m.until("the offers", 2_000, func() bool { return m.head().offered.Len() == 3 })
	if err := m.head().Clone().Apply(m.sign(m.nodes[0], new(Unreachable)), m.env()); !errors.Is(err, code.Replayed) {
		t.Errorf("the note was met with %v", err)
	}
}
