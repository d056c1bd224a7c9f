package report

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
)

// lateMs is the p99 of lateness above which a second belongs to a LateSpell.
const lateMs = 100

// A LoadPart is one process of the load.
type LoadPart struct {
	Part      int    `json:"part"`
	Host      string `json:"host"`
	Due       int    `json:"due"`
	LateP99Ms Figure `json:"late_p99_ms"`
}

// A LateSpell is a run of seconds in which one part of the load began its trades late,
// with what its machine did until it had caught up. The waits of those trades count in full.
type LateSpell struct {
	Part    int      `json:"part"`
	Host    string   `json:"host"`
	FromS   int      `json:"from_s"` // when the trades were due
	ToS     int      `json:"to_s"`
	LateMs  Figure   `json:"late_ms"` // of the latest
	Machine Activity `json:"machine"`
}

func (r *Report) addLateness(h *history.History, usage []meter.Usage) {
	r.LoadParts, r.LateSpells = []LoadPart{}, []LateSpell{}
	for _, u := range usage {
		if u.Load == nil {
			continue
		}
		r.RealClients += u.Load.RealClients
		part, bySecond := LoadPart{Part: u.Load.Part, Host: u.Host}, make([][]Figure, len(r.Seconds))
		for _, t := range h.Trades {
			if int(t.Part) == part.Part {
				part.Due++
				bySecond[t.Due/time.Second] = append(bySecond[t.Due/time.Second], millis(t.Began-t.Due))
			}
		}
		for _, late := range bySecond {
			slices.Sort(late)
		}
		part.LateP99Ms = p99(bySecond)
		r.LoadParts = append(r.LoadParts, part)
		r.LateSpells = append(r.LateSpells, lateSpells(part, bySecond, u.Samples)...)
	}
	slices.SortFunc(r.LoadParts, func(a, b LoadPart) int { return cmp.Compare(a.Part, b.Part) })
	slices.SortStableFunc(r.LateSpells, func(a, b LateSpell) int { return cmp.Compare(b.LateMs, a.LateMs) })
}

// lateSpells takes how late each trade of a part was begun, sorted for each second.
func lateSpells(part LoadPart, bySecond [][]Figure, samples []meter.Sample) (spells []LateSpell) {
	for second, late := range bySecond {
		if percentile(late, 99) <= lateMs {
			continue
		}
		if len(spells) == 0 || spells[len(spells)-1].ToS != second {
			spells = append(spells, LateSpell{Part: part.Part, Host: part.Host, FromS: second})
		}
		s := &spells[len(spells)-1]
		s.ToS, s.LateMs = second+1, max(s.LateMs, percentile(late, 100))
	}
	for i, s := range spells {
		caughtUp := time.Duration(s.ToS)*time.Second + time.Duration(bySecond[s.ToS-1][0])*time.Millisecond
		spells[i].Machine = activity(samples, time.Duration(s.FromS)*time.Second, caughtUp)
	}
	return spells
}
