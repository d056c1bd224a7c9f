package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

// ledgerOf has pools of three, whose nodes are called d0, a0, b0, d1 and so on. The d nodes are seated.
func ledgerOf(seats int, unready ...string) *LedgerReport {
	r := &LedgerReport{Recent: true}
	for seat := range seats {
		for _, prefix := range []string{"d", "a", "b"} {
			r.Processes = append(r.Processes, Line{Name: fmt.Sprint(prefix, seat), Seat: &seat, seated: prefix == "d"})
		}
	}
	r.Processes = append(r.Processes, Line{Name: "g0", Address: "gateway.example:7410"}, Line{Name: "g1"})
	for i, p := range r.Processes {
		r.Processes[i].ready = !slices.Contains(unready, p.Name)
		r.Processes[i].working, r.Processes[i].reaches = r.Processes[i].ready && (p.seated || p.Seat == nil), quorum.Size(seats).All()
	}
	return r
}

func first(count int, prefixes ...string) (names []string) {
	for _, prefix := range prefixes {
		for seat := range count {
			names = append(names, fmt.Sprint(prefix, seat))
		}
	}
	return names
}

func TestMayStop(t *testing.T) {
	for _, c := range []struct {
		seats, spare  int
		unready, stop []string
		refusal       string
	}{
		{4, DefaultSpare, nil, []string{"d0"}, ""},
		{4, DefaultSpare, nil, []string{"d0", "d0", "a0", "b0"}, ""},
		{4, DefaultSpare, nil, []string{"d0", "d1"}, "2 dealers would be ready, and it takes 3 and 0 to spare"},
		{4, DefaultSpare, []string{"d1"}, []string{"d0"}, "2 dealers would be ready"},
		{4, 1, []string{"d1"}, []string{"d1"}, ""},
		{64, DefaultSpare, nil, first(11, "d", "a", "b"), ""},
		{64, DefaultSpare, nil, first(12, "d"), "52 dealers would be ready, and it takes 43 and 10 to spare"},
		{64, 0, nil, first(21, "d"), ""},
		{64, 0, nil, first(22, "d"), "42 dealers"},
		{64, DefaultSpare, nil, first(33, "a"), ""},
		{64, DefaultSpare, first(33, "a"), []string{"b63"}, "would seat 52.7 ready nodes"},
		{4, DefaultSpare, nil, []string{"g0"}, ""},
		{4, DefaultSpare, []string{"g1"}, []string{"gateway.example:7410"}, "no other gateway"},
		{4, DefaultSpare, nil, []string{"d0", "d4"}, `no node or gateway has the name or address "d4"`},
	} {
		err := ledgerOf(c.seats, c.unready...).MayStop(c.stop, c.spare)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestNothingMayStopWhileSavingIsInDoubt(t *testing.T) {
	r := ledgerOf(4)
	r.Problem, r.InDoubt = "a partition", true
	if r.MayStop([]string{"a0"}, DefaultSpare) == nil {
		t.Error("a standby may stop")
	}
}

func TestNothingMayStopThatSavingRestsOn(t *testing.T) {
	type ailment func(line func(name string) *Line)
	fetching := func(line func(string) *Line) { line("d1").ready = false }
	fetchingBesideADeadOne := func(line func(string) *Line) {
		fetching(line)
		line("d2").ready, line("d2").working = false, false
	}
	gatewaysMissOne := func(line func(string) *Line) { line("g0").reaches, line("g1").reaches = 0b0111, 0b0111 }
	oneGatewayMissesTwo := func(line func(string) *Line) { line("g1").reaches = 0b0011 }
	oneDealerIsCutOff := func(line func(string) *Line) {
		line("d0").reaches, line("d1").reaches, line("d2").reaches, line("d3").reaches = 0b0111, 0b0111, 0b0111, 0b1000
	}
	for i, c := range []struct {
		ails    ailment
		stop    string
		refused bool
	}{
		{fetching, "d1", false},
		{fetchingBesideADeadOne, "d1", true},
		{fetchingBesideADeadOne, "d2", false},
		{gatewaysMissOne, "d0", true},
		{gatewaysMissOne, "d3", false},
		{oneGatewayMissesTwo, "g0", true},
		{oneGatewayMissesTwo, "g1", false},
		{oneDealerIsCutOff, "d0", true},
		{oneDealerIsCutOff, "d3", false},
	} {
		r := ledgerOf(4)
		c.ails(func(name string) *Line {
			return &r.Processes[slices.IndexFunc(r.Processes, func(p Line) bool { return p.Name == name })]
		})
		if err := r.MayStop([]string{c.stop}, DefaultSpare); (err != nil) != c.refused {
			t.Errorf("case %d, stopping %s: %v", i, c.stop, err)
		}
	}
}
