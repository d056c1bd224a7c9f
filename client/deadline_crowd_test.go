//go:build unix

package client_test

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// cpuTime returns for how long the process has had a processor.
func cpuTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Calls that are in time still fill the processor, and one that is out of time must wait its turn to return.
// That wait is measured in CPU time, against what splits cost, so that neither the machine's load nor its speed counts.
func TestACallKeepsItsDeadlineBehindACrowdThatHasTime(t *testing.T) {
	const calls, allowedSplits = 1000, 100
	s := newSite(t, 64)
	m := s.as(readtest.Author)
	// The splitter counts on four processors and gets one, so that splits find free slots and have to yield.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	splitter, err := m.Splitter(within(t, ample))
	if err != nil {
		t.Fatal(err)
	}
	s.setBoth(hung) // or their work for one crowd would count against the next
	drafts := make([]*client.Draft, calls+allowedSplits)
	for i := range drafts {
		if drafts[i], err = m.Prepare(counterparty, body); err != nil {
			t.Fatal(err)
		}
	}
	runtime.GOMAXPROCS(1)
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection's cost depends on what other tests have left
	began := cpuTime(t)
	for _, d := range drafts[calls:] {
		splitter.Split(d)
	}
	allowed := cpuTime(t) - began

	// One crowd says too little, since the scheduler's order and the kernel's price for memory vary.
	var late [9]time.Duration
	for i := range late {
		late[i] = lateBehindACrowd(t, m, drafts[:calls])
		for _, d := range drafts {
			client.DropSplit(d)
		}
	}
	slices.Sort(late[:])
	second, worst := late[len(late)-2], late[len(late)-1]
	t.Logf("the last saves of the two worst crowds were %v and %v late, and %d splits take %v", second, worst, allowedSplits, allowed)
	if second > allowed || worst > 3*allowed {
		t.Errorf("it waited behind the crowds, for %v", late)
	}
}

// lateBehindACrowd saves every tenth draft in a hurry, and returns the CPU time from their deadline until all of those have returned.
func lateBehindACrowd(t *testing.T, m *client.Member, drafts []*client.Draft) time.Duration {
	const timeout = 10 * time.Millisecond
	crowd, disperse := context.WithCancel(t.Context())
	deadline := cpuTime(t) + timeout
	hasty := within(t, timeout)
	var patient, hurried sync.WaitGroup
	defer patient.Wait()
	defer disperse()
	for i, d := range drafts {
		if i%10 == 0 {
			hurried.Go(func() { m.Save(hasty, d) })
		} else {
			patient.Go(func() { m.Save(crowd, d) })
		}
	}
	hurried.Wait()
	return cpuTime(t) - deadline
}
