package search

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
)

func TestAKindThatNobodyListedIsAttacked(t *testing.T) {
	const kind = "node serves something new"
	acts := make(map[Act]bool)
	for seed := range uint64(200) {
		book := newRulebook(NewPlan(seed, []int{4}))
		if rule, drawn := book.lookUp(kind); drawn {
			acts[rule.Act] = true
			if book.all()[kind] != rule {
				t.Errorf("seed %d: the plan that a failure prints would lack the rule", seed)
			}
		}
	}
	if len(acts) != 6 {
		t.Errorf("it met only %v", acts)
	}
}

func TestAPrintedPlanIsThePlanAndShrinksToNothing(t *testing.T) {
	for seed := range uint64(50) {
		p := NewPlan(seed, []int{4, 7})
		var printed Plan
		if err := json.Unmarshal([]byte(p.String()), &printed); err != nil || fmt.Sprint(printed.Rules) != fmt.Sprint(p.Rules) || !reflect.DeepEqual(printed.Events, p.Events) {
			t.Fatalf("%v was read back as %v: %v", p, printed, err)
		}
		for _, e := range p.Events {
			if events[e.What] == nil {
				t.Errorf("seed %d draws the unknown event %q", seed, e.What)
			}
		}
		for simpler := p.Simpler(); len(simpler) > 0; simpler = p.Simpler() {
			p = simpler[len(simpler)-1]
		}
		if len(p.Rules)+len(p.Events)+len(p.Feeds) > 0 || p.NodeLiar+p.GatewayLiar != "" {
			t.Errorf("seed %d shrinks no further than %v", seed, p)
		}
	}
}

func TestAPrintedPlanOfStormsIsThePlanAndShrinksToOneCalmStorm(t *testing.T) {
	for seed := range uint64(50) {
		p := NewStormPlan(seed, []int{4, 7})
		var printed Plan
		if err := json.Unmarshal([]byte(p.String()), &printed); err != nil || !reflect.DeepEqual(printed, p) {
			t.Fatalf("%v was read back as %v: %v", p, printed, err)
		}
		for simpler := p.Simpler(); len(simpler) > 0; simpler = p.Simpler() {
			p = simpler[0]
		}
		if len(p.Troubles) > 0 || p.Storms != 1 {
			t.Errorf("seed %d shrinks no further than %v", seed, p)
		}
	}
}

func TestPlansDrawBothWaysOfVotingAndAMixture(t *testing.T) {
	for name, draw := range map[string]func(uint64, []int) Plan{"liars": NewPlan, "storms": NewStormPlan} {
		var none, some, all bool
		for seed := range uint64(50) {
			p, collecting := draw(seed, []int{7}), 0
			for i := range p.Seats {
				if p.collects(fmt.Sprint("n", i)) {
					collecting++
				}
			}
			none, some, all = none || collecting == 0, some || collecting%p.Seats != 0, all || collecting == p.Seats
		}
		if !none || !some || !all {
			t.Errorf("%s: there are plans in which no node collects: %v, some: %v, all: %v", name, none, some, all)
		}
	}
}
