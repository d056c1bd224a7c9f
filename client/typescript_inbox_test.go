//go:build typescript

// Here a controller in TypeScript trades with one in Go, on real processes with two offices.

package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/office"
)

// A controller is the test's side of test/controller.js.
type controller struct {
	*testing.T
	ctx     context.Context
	cluster *devnet.Cluster
	mux     *http.ServeMux
	site    string // its URL
	reports chan controllersReport
	answers chan controllersAnswer
}

type controllersReport struct {
	Error  string
	Offer  json.RawMessage
	News   news
	Lapsed bool
}

type controllersAnswer struct {
	Accept   *deal.Offer `json:"accept,omitempty"`
	Deadline time.Time   `json:"deadline,omitzero"`
	Stop     bool        `json:"stop,omitempty"`
}

func newController(t *testing.T) *controller {
	cluster := newCluster(t, devnet.Options{Dealers: 4, Office: true, Sites: 2})
	c := &controller{
		T: t, ctx: within(t, 5*time.Minute), cluster: cluster, mux: http.NewServeMux(),
		reports: make(chan controllersReport), answers: make(chan controllersAnswer, 1),
	}
	c.mux.HandleFunc("/report", func(w http.ResponseWriter, r *http.Request) {
		var report controllersReport
		if err := json.NewDecoder(r.Body).Decode(&report); err != nil {
			report.Error = err.Error()
		}
		select {
		case c.reports <- report:
		case <-c.ctx.Done():
		}
		select {
		case answer := <-c.answers:
			json.NewEncoder(w).Encode(answer)
		case <-c.ctx.Done():
		}
	})
	site := httptest.NewServer(c.mux)
	t.Cleanup(site.Close)
	c.site = site.URL
	return c
}

// next returns the controller's next report. It then waits for an answer.
func (c *controller) next() (report controllersReport) {
	select {
	case report = <-c.reports:
	case <-c.ctx.Done():
		report.Error = "the controller reports nothing"
	}
	if report.Error != "" {
		c.Fatal(report.Error)
	}
	return report
}

// hears answers the last report, and expects these items to come until there is enough.
func (c *controller) hears(answer controllersAnswer, enough func(controllersReport) bool, want ...string) controllersReport {
	c.Helper()
	for items := []item{}; ; answer = (controllersAnswer{}) {
		c.answers <- answer
		report := c.next()
		items = append(items, report.News.Items...)
		if !enough(report) {
			continue
		}
		if fmt.Sprintf("%q", items) != fmt.Sprintf("%q", want) {
			c.Fatalf("the controller hears %q, in place of %q", items, want)
		}
		return report
	}
}

// trade takes the controller through a deal each way, the loss of its first office, a handover, a cancellation and an offer's lapse.
func (c *controller) trade() {
	gopher := openMember(c.T, c.cluster, "m0")
	outbox, err := gopher.Outbox(c.TempDir())
	must(c.T, err)
	through := func(position uint64) func(controllersReport) bool {
		return func(r controllersReport) bool { return r.News.Current && r.News.Cursor.Position >= position }
	}
	sold, err := deal.ParseOffer(c.next().Offer)
	must(c.T, err)
	c.hears(controllersAnswer{}, through(0))
	_, err = deal.Accept(c.ctx, outbox, sold)
	must(c.T, err)
	c.hears(controllersAnswer{}, through(1), "1 deal live")

	must(c.T, c.cluster.Kill(*c.cluster.Office), c.cluster.Handover(c.ctx))
	bought, err := deal.Propose(c.ctx, gopher, saleOf("m0", "m1", 7))
	must(c.T, err)
	c.hears(controllersAnswer{Accept: bought}, through(2), "2 deal live")
	cancel, err := deal.ProposeCancel(c.ctx, gopher, &sold.Terms, time.Time{})
	must(c.T, err)
	c.hears(controllersAnswer{Accept: cancel}, through(3), "3 cancel ended by 3")

	deadline := time.Now().Add(time.Second).Truncate(time.Millisecond)
	if last := c.hears(controllersAnswer{Deadline: deadline}, func(r controllersReport) bool { return r.Lapsed }); last.News.Time.Before(deadline) {
		c.Errorf("an offer until %v has lapsed at %v", deadline, last.News.Time)
	}
	c.answers <- controllersAnswer{Stop: true}
}

func TestTypeScriptControllerUnderNode(t *testing.T) {
	c := newController(t)
	must(t, c.cluster.Up(c.ctx))
	profile := c.cluster.ProfileDir("m1")
	var contacts []byte
	for i, p := range c.cluster.Offices() {
		contacts = fmt.Appendf(contacts, "[[office]]\naddress = %q\npriority = %d\n", p.Address, i)
	}
	must(t, os.WriteFile(filepath.Join(profile, office.ContactFile), contacts, 0o600))
	cmd := exec.CommandContext(c.ctx, "node", "--input-type=module", "--eval", `
		import { officesOf, openProfile } from "./dist/src/node.js";
		import { control } from "./test/controller.js";
		const [, profile, url] = process.argv;
		await control(openProfile(profile), officesOf(profile), url);`, profile, c.site+"/report")
	cmd.Dir, cmd.Stderr = typescriptDir, os.Stderr
	must(t, cmd.Start())
	c.trade()
	must(t, cmd.Wait()) // a watch that has been left keeps no process alive
}

func TestTypeScriptControllerInABrowser(t *testing.T) {
	browser, c := findBrowser(t), newController(t)
	gateway := serveBrowsers(t, c.cluster, "g0", fmt.Sprintf("origins = [%q]", c.site))
	must(t, c.cluster.Up(c.ctx))
	var offices []map[string]any
	for i, p := range c.cluster.Offices() {
		offices = append(offices, map[string]any{"address": "ws://" + p.Address + officeapi.WatchPath, "priority": i})
	}
	seed, seedErr := c.cluster.Seed()
	roster, err := os.ReadFile(c.cluster.RosterPath())
	must(t, seedErr, err)
	c.mux.Handle("/", http.FileServer(http.Dir(typescriptDir+"/test")))
	c.mux.Handle("/sealed.js", http.FileServer(http.Dir(typescriptDir+"/dist")))
	c.mux.HandleFunc("/task", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{
			"seed": seed.Derive("m1"), "genesis": string(c.cluster.Genesis.JSON()), "roster": string(roster), "url": "http://" + gateway, "offices": offices,
		})
	})
	defer openPage(t, browser, c.site+"/controller.html")()
	c.trade()
}
