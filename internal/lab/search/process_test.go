//go:build !race

package search_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/search"
)

// Each trial has a process of its own, which is this program again. So a panic or a deadlock
// is one more outcome, and the trial can seed crypto/rand and keep to one thread.

const (
	planVariable = "SEALED_SEARCH_PLAN"
	outcomeMark  = "\nOUTCOME "

	// trialTimeout ends a trial that works without end while simulated time stands still.
	trialTimeout = 30 * time.Minute
)

// A pool has one place for each trial that may run at once.
type pool chan struct{}

type result struct {
	search.Outcome
	cpu time.Duration
}

func (p pool) try(plan search.Plan) (r result) {
	p <- struct{}{}
	defer func() { <-p }()
	program, err := os.Executable()
	if err != nil {
		return died(plan, err, nil)
	}
	// A trial syncs its genesis and keys to real files, which costs nothing in memory.
	dir, err := os.MkdirTemp("/dev/shm", "sealed-search")
	if err != nil {
		dir, err = os.MkdirTemp("", "sealed-search")
	}
	if err != nil {
		return died(plan, err, nil)
	}
	defer os.RemoveAll(dir)

	ctx, cancel := context.WithTimeout(context.Background(), trialTimeout)
	defer cancel()
	trial := exec.CommandContext(ctx, program, "-test.run=^TestTrial$", "-story="+*story, "-keep="+*keep)
	trial.Env = append(os.Environ(), planVariable+"="+plan.String(), "TMPDIR="+dir, "GOTMPDIR="+dir, "GOMAXPROCS=1", "GOGC=200")
	trial.Cancel = func() error { return trial.Process.Signal(syscall.SIGQUIT) } // it prints its goroutines
	output, err := trial.CombinedOutput()
	told, outcome, _ := bytes.Cut(output, []byte(outcomeMark))
	if json.NewDecoder(bytes.NewReader(outcome)).Decode(&r.Outcome) != nil {
		r = died(plan, err, output)
		keepStory(r, output)
		return r
	}
	keepStory(r, output)
	if *story != "" && *keep == "" {
		os.Stdout.Write(told)
	}
	r.cpu = trial.ProcessState.UserTime() + trial.ProcessState.SystemTime()
	return r
}

// died returns the result of a trial that ended with no outcome.
func died(plan search.Plan, err error, output []byte) result {
	if _, panicked, found := bytes.Cut(append([]byte("\n"), output...), []byte("\npanic: ")); found {
		output = panicked
	}
	o := search.Outcome{Broken: "died", Detail: fmt.Sprintf("%v\n%.100000s", err, output), Plan: plan}
	if bytes.HasPrefix(output, []byte(standstill)) {
		o.Broken, o.Detail = "standstill", standstill+"; -keep saves their stacks"
	}
	return result{Outcome: o}
}

func TestAStandstillIsToldFromACrashWithOrWithoutAStory(t *testing.T) {
	for _, story := range []string{"", "1.000 n3 loses power\n"} {
		for cause, want := range map[string]string{standstill: "standstill", "nil map": "died"} {
			if r := died(search.Plan{}, nil, []byte(story+"panic: "+cause)); r.Broken != want {
				t.Errorf("%q after the story %q counts as %q", cause, story, r.Broken)
			}
		}
	}
}

// keepStory saves what a trial printed, if it broke a promise. A plan may not do so again.
func keepStory(r result, output []byte) {
	if *keep == "" || r.Broken == "" && len(r.Known) == 0 {
		return
	}
	name := fmt.Sprintf("%s-%d-%d", strings.ReplaceAll(cmp.Or(r.Broken, "known"), " ", "-"), r.Plan.Seed, time.Now().UnixMilli())
	if err := os.WriteFile(filepath.Join(*keep, name), output, 0o600); err != nil {
		fmt.Println("keeping a story:", err)
	}
}

// TestTrial is the process of one trial.
func TestTrial(t *testing.T) {
	var plan search.Plan
	if json.Unmarshal([]byte(os.Getenv(planVariable)), &plan) != nil {
		t.Skip("TestSearch runs this")
	}
	var heartbeats atomic.Uint64
	go watchForDeadlock(&heartbeats)
	if plan.Storms > 0 {
		go watchForStandstill(&heartbeats)
	}
	hooks := search.Hooks{Heartbeat: func() { heartbeats.Add(1) }, Done: func(o search.Outcome) {
		text, _ := json.Marshal(o)
		fmt.Printf("%s%s\n", outcomeMark, text)
		syscall.Exit(0)
	}}
	if *story != "" || *keep != "" {
		hooks.Story, hooks.Logged = os.Stdout, strings.Split(*story, ",")
	}
	search.Try(t, plan, hooks)
}

// watchForDeadlock ends a process in which simulated time stands still and no goroutine can run. That
// is a deadlock, or a goroutine that sleeps while it holds a mutex that another waits for.
func watchForDeadlock(heartbeats *atomic.Uint64) {
	const patience = 20 // in looks, a second apart
	busy := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for idle := 0; idle < patience; idle++ {
		before := heartbeats.Load()
		time.Sleep(time.Second)
		metrics.Read(busy)
		if heartbeats.Load() != before || busy[0].Value.Uint64() > 0 {
			idle = 0
		}
	}
	debug.SetTraceback("all")
	panic("simulated time has stopped: look for a goroutine that waits for a mutex")
}

const standstill = "simulated time stands still while goroutines run"

// watchForStandstill ends a process in which something spins. It goes by the real clock, so a
// machine that starves the process for a minute ends it too.
func watchForStandstill(heartbeats *atomic.Uint64) {
	for before := uint64(0); ; before = heartbeats.Load() {
		time.Sleep(time.Minute)
		if heartbeats.Load() == before {
			debug.SetTraceback("all")
			panic(standstill)
		}
	}
}
