//go:build !race

package search_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/search"
)

var (
	seedsFlag = flag.String("seeds", "1-4", "the seeds to try: one, a range such as 1-100, or \"new\" for endless ones from a random start")

	// -storms draws plans of the kind that found bugs 4, 9, 52 and 112, where the plain search had passed 30,000
	// seeds. It is off because it replaces the plain plans, and its trials do not repeat exactly. `make test` runs
	// both kinds, and `make storms` hunts on new seeds. See journal/search.md, "Storms".
	storms    = flag.Bool("storms", false, "draw plans of storms, whose liars follow no rules")
	seatsFlag = flag.String("seats", "", "the sizes of committee that a seed draws from; 4,7,10, or 4,4,7 for storms")

	// -reseed tries one attack under other keys and choices. Use it when a failure seldom comes back. Without it a
	// plan runs under its own seed. See docs/search.md.
	reseed = flag.Bool("reseed", false, "try the plan of -plan under each of the seeds")

	// -keep saves the evidence of a failure that may not come back. Set it in long searches. See docs/search.md.
	keep = flag.String("keep", "", "a folder for the story of each trial that breaks a promise")

	// -burst reaches reserves and reads in lists, which single trades do not: one of 6,859 such trials found a
	// halt. It is off because trials then carry many times the trades. `make test` sets it for 16 seeds; set it
	// after changing batches or reads. See journal/search.md, "An hour on 32 cores".
	burst     = flag.Int("burst", 0, "make each trade into so many at once; from 16 on, batches have a reserve")
	archives  = flag.Bool("archives", false, "give the nodes archives, and volumes of one trade")
	timeLimit = flag.Duration("for", 0, "begin no trial after this long")
	workers   = flag.Int("workers", runtime.GOMAXPROCS(0), "how many trials run at once, each on one core")

	// -until ends a search early. Set it when one failure is enough. By default a search reports every failure.
	stopAt   = flag.String("until", "", "stop at the first failure of one of these checks, separated by commas, or of \"any\"")
	planFlag = flag.String("plan", "", "try this plan, as a failure printed it, in place of seeds")
	times    = flag.Int("times", 1, "how often to try each plan")

	// -shrink cuts a failing plan down to what it needs, by running it many times more. Use it to understand a
	// failure. See docs/search.md.
	shrinking = flag.Bool("shrink", false, "shrink each plan that fails")

	// -story shows what led to a failure. It prints a lot, so set it only when replaying one plan. See
	// docs/search.md.
	story = flag.String("story", "", "tell what happens: \"yes\", or also the logs of some processes, as in \"n3,g0\" or \"all\"")
)

// TestSearch tries plans, and fails if any breaks a promise.
func TestSearch(t *testing.T) {
	began, pool := time.Now(), make(pool, *workers)
	var (
		running sync.WaitGroup
		totals  tally
	)
	inFlight := make(chan struct{}, *workers)
	for p := range plans(t) {
		inFlight <- struct{}{}
		if *timeLimit > 0 && time.Since(began) > *timeLimit || totals.found(*stopAt) {
			break
		}
		running.Go(func() {
			defer func() { <-inFlight }()
			o := pool.try(p)
			totals.add(o)
			for _, symptom := range o.Known {
				fmt.Printf("KNOWN bug %d: seed %d, %d seats: %s\n", symptom.Bug, o.Plan.Seed, o.Plan.Seats, symptom.Detail)
			}
			if o.Broken == "" {
				return
			}
			t.Fail()
			report("FAILED", o)
			if *shrinking {
				report("SHRUNK", pool.shrink(o))
			}
		})
	}
	running.Wait()
	fmt.Print(totals.String())
	if *planFlag == "" && totals.trials > 3 && (totals.lies == 0 || totals.receipts == 0) {
		t.Error("the trials told no lie, or checked no receipt")
	}
	for bug, count := range totals.known {
		if count > 1+totals.trials/4 {
			t.Errorf("bug %d is rare, so it does not explain %d halts", bug, count)
		}
	}
}

func report(heading string, o result) {
	fmt.Printf("%s %s: seed %d, %d seats\n    %s\n    -plan '%v'\n", heading, o.Broken, o.Plan.Seed, o.Plan.Seats, strings.ReplaceAll(o.Detail, "\n", "\n    "), o.Plan)
}

// plans yields what the flags ask for.
func plans(t *testing.T) iter.Seq[search.Plan] {
	var seats []int
	sizes := cmp.Or(*seatsFlag, "4,7,10")
	if *storms {
		sizes = cmp.Or(*seatsFlag, "4,4,7")
	}
	if err := json.Unmarshal([]byte("["+sizes+"]"), &seats); err != nil || len(seats) == 0 {
		t.Fatalf("-seats %q is not a list of numbers", *seatsFlag)
	}
	first, last := seedRange(t)
	draw := func(seed uint64) (p search.Plan) {
		if *storms {
			p = search.NewStormPlan(seed, seats)
		} else {
			p = search.NewPlan(seed, seats)
			p.Burst = *burst
		}
		p.Archives = *archives
		return p
	}
	if *planFlag != "" {
		var p search.Plan
		if err := json.Unmarshal([]byte(*planFlag), &p); err != nil {
			t.Fatalf("-plan: %v", err)
		}
		if !*reseed {
			first, last = p.Seed, p.Seed
		}
		draw = func(seed uint64) search.Plan {
			p.Seed = seed
			return p
		}
	}
	return func(yield func(search.Plan) bool) {
		for seed := first; seed <= last; seed++ {
			for range *times {
				if !yield(draw(seed)) {
					return
				}
			}
		}
	}
}

func seedRange(t *testing.T) (first, last uint64) {
	if *seedsFlag == "new" {
		first = rand.Uint64N(1e6) * 1e6
		fmt.Println("seeds from", first)
		return first, first + 1e9
	}
	from, to, _ := strings.Cut(*seedsFlag, "-")
	first, err := strconv.ParseUint(from, 10, 64)
	if err == nil {
		last, err = strconv.ParseUint(cmp.Or(to, from), 10, 64)
	}
	if err != nil || last < first {
		t.Fatalf("-seeds %q is neither a seed, a range nor \"new\"", *seedsFlag)
	}
	return first, last
}

// shrink keeps each simplification with which the same check still fails. A plan
// does not always replay, so each gets a few tries.
func (p pool) shrink(o result) result {
	const tries = 3
	rejected := make(map[string]bool)
	for at := 0; ; at++ {
		simpler := slices.DeleteFunc(o.Plan.Simpler(), func(q search.Plan) bool { return rejected[q.String()] })
		if len(simpler) == 0 {
			return o
		}
		at %= len(simpler)
		candidate, results := simpler[at], make(chan result, tries)
		rejected[candidate.String()] = true
		for range tries {
			go func() { results <- p.try(candidate) }()
		}
		var failures []result
		for range tries {
			if again := <-results; again.Broken == o.Broken {
				failures = append(failures, again)
			}
		}
		at--
		// A plan that fails only once in a while is no better for being shorter.
		if 2*len(failures) > tries {
			o = failures[0]
		}
	}
}

// A tally sums up trials.
type tally struct {
	mu                              sync.Mutex
	trials                          int
	known                           map[int]int // by bug
	broken                          map[string]int
	slowest                         map[string]result // by step
	cpu, simulated                  float64
	epochs, receipts, lies, outages uint64
}

func (t *tally) add(r result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.trials == 0 {
		t.broken, t.known, t.slowest = make(map[string]int), make(map[int]int), make(map[string]result)
	}
	t.trials++
	t.cpu, t.simulated = t.cpu+r.cpu.Seconds(), t.simulated+r.Seconds
	t.epochs, t.receipts, t.lies = t.epochs+r.Epochs, t.receipts+r.Receipts, t.lies+r.Lies
	t.outages += r.Outages
	for _, symptom := range r.Known {
		t.known[symptom.Bug]++
	}
	if r.Broken != "" {
		t.broken[r.Broken]++
		return
	}
	if r.WaitSeconds > t.slowest[r.Slowest].WaitSeconds {
		t.slowest[r.Slowest] = r
	}
}

func (t *tally) found(checks string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return checks == "any" && len(t.broken) > 0 || slices.ContainsFunc(strings.Split(checks, ","), func(check string) bool { return t.broken[check] > 0 })
}

func (t *tally) String() string {
	text := fmt.Sprintf("TOTAL %d trials in %.0f s of CPU: %.0f simulated seconds, %d epochs, %d receipts, %d lies; failures %v\n",
		t.trials, t.cpu, t.simulated, t.epochs, t.receipts, t.lies, t.broken)
	if t.outages > 0 {
		text += fmt.Sprintf("    %d outages in storms; symptoms of open bugs %v\n", t.outages, t.known)
	}
	for _, step := range slices.Sorted(maps.Keys(t.slowest)) {
		r := t.slowest[step]
		text += fmt.Sprintf("    slowest %s: %.1f s, seed %d with %d seats\n", step, r.WaitSeconds, r.Plan.Seed, r.Plan.Seats)
	}
	return text
}
