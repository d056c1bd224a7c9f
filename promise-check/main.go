// Promise-check runs a cluster of real processes under load and faults, records what its clients send and get back,
// and holds that record against docs/promise-list.md. It uses only the public SDK, the ledger's commands and the nodes' logs.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
)

var (
	work         = flag.String("work", "", "a `folder` that holds sealed and sealed-lab, and takes the cluster")
	recordFile   = flag.String("record", "", "the `file` to record in")
	promisesFile = flag.String("promises", "", "the `file` that lists the promises")
	seed         = flag.Uint64("seed", 1, "chooses the order of the scenes, their victims and their moments")
	dealers      = flag.Int("dealers", 16, "seats on the committee")
	nodes        = flag.Int("nodes", 0, "ledger nodes; the default is two for each seat")
	controllers  = flag.Int("controllers", 100, "members, each with a client of its own; one in twenty cheats")
	rate         = flag.Float64("rate", 200, "trades a second")
	only         = flag.String("scenes", "", "play only the scenes whose names match this `regexp`")
	archived     = flag.Bool("archive", false, "give each operator an archive, to which its nodes move nearly all history, and play the archives' scenes too")
	votesToAll   = flag.Bool("votes-to-all", false, "have dealers send their votes to all, as in a deployment, where a trial cluster's send them to the proposer")
	playFor      = flag.Duration("for", 0, "begin no scene after this long, and name those that are left out; the default is no limit")
	judgeFile    = flag.String("judge", "", "play nothing, and judge this earlier `record`")
)

const (
	exitBroken     = 1
	exitIncomplete = 2 // the check itself failed, as when a fault took no effect
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *judgeFile == "" {
		record := newRecord(*recordFile)
		cluster := startCluster()
		p := &play{cluster: cluster, record: record, load: newLoad(cluster, record), dice: rand.New(rand.NewPCG(*seed, 0))}
		p.run(regexp.MustCompile(*only))
		*judgeFile = *recordFile
	}
	events := readRecord(*judgeFile)
	verdicts := judge(events)
	summarize(events)
	broken := verdicts.print(*promisesFile)
	doctor(events, verdicts)
	if broken {
		fmt.Println("VERDICT: BROKEN")
		os.Exit(exitBroken)
	}
	fmt.Println("VERDICT: held")
}

// fatal ends a run that cannot be trusted.
func fatal(format string, args ...any) {
	log.Printf("INCOMPLETE: "+format, args...)
	os.Exit(exitIncomplete)
}

func check(err error) {
	if err != nil {
		fatal("%v", err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// each calls do for all the items, at most limit at a time.
func each[T any](limit int, items []T, do func(T)) {
	var running sync.WaitGroup
	places := make(chan struct{}, max(1, limit))
	for _, item := range items {
		places <- struct{}{}
		running.Go(func() {
			do(item)
			<-places
		})
	}
	running.Wait()
}

func pick[T any](items []T) T { return items[rand.N(len(items))] }
