package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent"
)

var (
	dealers = flag.Int("dealers", 4, "the seats of the cluster on which the agent's footprint is measured")
	trades  = flag.Int("trades", 8, "how many trades of each size it times")
)

func (p *process) usage() (peakMB, nowMB float64, cpu time.Duration) {
	proc, err := procfs.NewProc(p.Process.Pid)
	must(p.t, err)
	status, err := proc.NewStatus()
	must(p.t, err)
	stat, err := proc.Stat()
	must(p.t, err)
	return float64(status.VmHWM) / 1e6, float64(status.VmRSS) / 1e6, time.Duration(stat.CPUTime() * float64(time.Second))
}

// measure sends so many requests, some at once, and logs what they cost.
func (p *process) measure(what string, count, atOnce int, body string, request func(i int) string) []string {
	answers, took := make([]string, count), make([]time.Duration, count)
	var callers errgroup.Group
	callers.SetLimit(atOnce)
	_, _, cpuBefore := p.usage()
	began := time.Now()
	for i := range count {
		callers.Go(func() error {
			began := time.Now()
			r, err := p.try(request(i), client.NewKey(), body)
			answers[i], took[i] = string(r.body), time.Since(began)
			if err == nil && r.status != 200 {
				err = fmt.Errorf("%s: %d %s", what, r.status, r.body)
			}
			return err
		})
	}
	must(p.t, callers.Wait())
	peak, now, cpu := p.usage()
	slices.Sort(took)
	p.t.Logf("%s, %d at once: median %v, slowest %v, %.0f a second, %v of CPU each; %.0f MB, and %.0f at most", what, atOnce,
		took[count/2].Round(time.Millisecond/10), took[count-1].Round(time.Millisecond), float64(count)/time.Since(began).Seconds(), (cpu-cpuBefore)/time.Duration(count), now, peak)
	return answers
}

// The profile has both of its rosters, as it does from the first change of members on. One is read again during the trades.
func TestAnAgentFitsAControllerAmong40000Members(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Dealers: *dealers, Members: 40_000, Office: true})
	roster, err := os.ReadFile(c.RosterPath())
	must(t, err, os.WriteFile(filepath.Join(c.ProfileDir("m0"), "fetched-roster.json"), roster, 0o600))
	p := startProgram(t, build(t, "sealed-agent"), c.ProfileDir("m0"))
	peak, now, cpu := p.usage()
	t.Logf("starting: %v of CPU; %.0f MB, and %.0f at most", cpu, now, peak)
	must(t, os.Chtimes(c.MemberRosterPath("m0"), time.Now(), time.Now()))

	save := func(int) string { return "POST /v1/trades?to=m1&wait=300" }
	for _, load := range []struct{ count, atOnce int }{{*trades, 1}, {12 * *trades, 96}} {
		for _, size := range []int{100, 2048, client.MaxBody} {
			body := strings.Repeat("x", size)
			receipts := p.measure(fmt.Sprint("saving ", size, " bytes"), load.count, load.atOnce, body, save)
			read := func(i int) string { return fmt.Sprint("GET /v1/trades/", decode[agent.Receipt](t, receipts[i]).ID) }
			if got := p.measure(fmt.Sprint("reading ", size, " bytes"), load.count, load.atOnce, "", read); !slices.Equal(slices.Compact(got), []string{body}) {
				t.Errorf("a trade of %d bytes was read back changed", size)
			}
		}
	}
	p.measure("a page of the inbox", 4, 4, "", func(int) string { return "GET /v1/inbox" })
	if peak, _, _ := p.usage(); peak >= 60 {
		t.Errorf("the agent took %.0f MB of memory", peak)
	}
}
