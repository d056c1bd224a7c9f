package daemon

import "testing"

func TestWorkOfALowPriorityFillsNoMachine(t *testing.T) {
	for times, want := range map[cpuTimes]int{
		{idle: 12, nice: 0, total: 16}: 25,
		{idle: 8, nice: 4, total: 16}:  50,
		{idle: 0, nice: 14, total: 16}: 75,
		{idle: 0, nice: 1, total: 16}:  93,
		{idle: 0, nice: 0, total: 16}:  100,
	} {
		if percent, known := times.loadSince(cpuTimes{}); percent != want || !known {
			t.Errorf("%+v is a load of %d%%, want %d", times, percent, want)
		}
	}
}
