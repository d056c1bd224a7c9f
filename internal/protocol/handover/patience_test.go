package handover

import (
	"testing"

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
