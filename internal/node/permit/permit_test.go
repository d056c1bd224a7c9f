package permit

import (
	"slices"
	"testing"
)

// A state has a bit for each fact that holds.
type state uint32

func (s state) holds(f Fact) bool { return s&(1<<f) != 0 }

func stateOf(facts ...Fact) (s state) {
	for _, f := range facts {
		s |= 1 << f
	}
	return s
}

// forbidden states the rules again, as the threat model has them.
var forbidden = [Permissions]func(anyOf func(...Fact) bool) bool{
	TakeBatches: func(anyOf func(...Fact) bool) bool { return anyOf(DiskLow, CatchingUp) },
	RunEngine: func(anyOf func(...Fact) bool) bool {
		return anyOf(DiskFull, CatchingUp, WatermarkUnsure, NoSeatKeys, LacksVotedColumns)
	},
	Vote: func(anyOf func(...Fact) bool) bool { return anyOf(DiskHung, NoEngine, Abstaining) },
	TellHeight: func(anyOf func(...Fact) bool) bool {
		return anyOf(TooOld, Skimming, Behind, HistoryUnsure, WatermarkUnsure)
	},
	OfferKeys: func(anyOf func(...Fact) bool) bool {
		mute, unproved := anyOf(Winner) && anyOf(DiskFull), anyOf(Joining) && anyOf(Unproved, ArchiveUnproved)
		return mute || unproved || anyOf(CatchingUp, Unlisted, ArchiveUnfit, LacksSettledColumns)
	},
	BeStocked: func(anyOf func(...Fact) bool) bool {
		return anyOf(CutOff, Poolless, ReadOnly, Behind, HistoryUnsure, WatermarkUnsure, Damaged, Stuck, ArchiveUnproved, LacksRecentColumns, Unproved, OwesSpares, OwesDeposit)
	},
}

// Each permission is tried on every combination of the facts that its rules name, with all other facts false, and with all true.
// It asks about no other, so that covers every state.
func TestEveryCombinationOfFacts(t *testing.T) {
	const all = state(1<<facts-1) &^ (1 << None)
	for p := range Permissions {
		named := stateOf(slices.Concat(rules[p]...)...)
		for some, more := named, true; more; some, more = (some-1)&named, some != 0 {
			for _, s := range []state{some, some | all&^named} {
				reason := Against(p, func(f Fact) bool {
					if !named.holds(f) {
						t.Fatalf("to %v, it asks whether %v", p, f)
					}
					return s.holds(f)
				})
				want := forbidden[p](func(of ...Fact) bool { return s&stateOf(of...) != 0 })
				if (reason != None) != want || reason != None && !s.holds(reason) {
					t.Fatalf("in state %b, the reason not to %v is %q", s, p, reason)
				}
			}
		}
	}
}

func TestTroublesThatMustNotStopSaving(t *testing.T) {
	for name, c := range map[string]struct {
		state state
		may   []Permission
	}{
		"an archive that is down":    {stateOf(ArchiveUnproved, Unproved), []Permission{TakeBatches, RunEngine, Vote, TellHeight, OfferKeys}},
		"a batch that nobody has":    {stateOf(Stuck, Damaged, LacksRecentColumns, LacksSettledColumns), []Permission{TakeBatches, RunEngine, Vote, TellHeight}},
		"a disk that is nearly full": {stateOf(DiskLow, Winner), []Permission{RunEngine, Vote, TellHeight, OfferKeys}},
		"a lost key file":            {stateOf(Keyless), []Permission{TakeBatches, RunEngine, Vote, TellHeight}},
	} {
		for _, p := range c.may {
			if reason := Against(p, c.state.holds); reason != None {
				t.Errorf("beside %s, %s", name, p.Refusal(reason))
			}
		}
	}
}

func TestEveryFactHasItsWordsAndARule(t *testing.T) {
	var used state
	for p := range Permissions {
		used |= stateOf(slices.Concat(rules[p]...)...)
		if p.String() == "" {
			t.Errorf("permission %d has no words", p)
		}
	}
	for f := None + 1; f < facts; f++ {
		if f.String() == "" || !used.holds(f) {
			t.Errorf("fact %d, %q, has no words or no rule", f, f)
		}
	}
}
