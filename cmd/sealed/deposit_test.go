package main

import (
	"testing"

	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
)

func TestOnlyTheDepositOfTheLastAuditKeyIsBackedUp(t *testing.T) {
	first, second := committee.AuditEra{FirstEpoch: 1}, committee.AuditEra{FirstEpoch: 5}
	for name, c := range map[string]struct {
		keysSet int
		eras    []committee.AuditEra
		whole   uint64
		taken   bool
	}{
		"no key":                         {0, nil, 0, false},
		"the first key is only ordered":  {1, nil, 0, false},
		"the first deposit":              {1, []committee.AuditEra{first}, 1, true},
		"the second key is only ordered": {2, []committee.AuditEra{first}, 1, false},
		"the second is not whole yet":    {2, []committee.AuditEra{first, second}, 1, false},
		"the second deposit":             {2, []committee.AuditEra{first, second}, 5, true},
	} {
		err := checkNewest(c.keysSet, &committee.Committee{AuditEras: c.eras}, &status.DepositReport{Epoch: c.whole})
		if (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}
