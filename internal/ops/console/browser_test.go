//go:build browser

// The build tag browser adds the tests of the page itself, which need Chromium. `make test` sets it. See
// docs/testing.md.

package console

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/service/daemon"
)

// -screenshots saves pictures in which to look for faults that no assertion shows. Set it after changing the page.
// See journal/console.md.
var screenshots = flag.String("screenshots", "", "a folder for pictures of each scene")

// A page is the console in headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

// open fails the test if the page ever throws or breaks its own policy.
func open(t *testing.T, url string) page {
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium")),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium will not start as root otherwise
	})...)
	ctx, _ = chromedp.NewContext(ctx)
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for m, err := range messages {
			if err == nil && m.Source != "network" {
				t.Errorf("the page says: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		chromedp.Cancel(ctx)
		cancel()
		<-heard
	})
	ok(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return page{t, ctx}
}

func (p page) until(expression string) {
	p.t.Helper()
	_, err := chromedp.Run(p.ctx, chromedp.Poll[chromedp.Void](expression,
		chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(time.Minute)))
	if err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.t.Fatalf("%s: %v\n%s", expression, err, text)
	}
}

func (p page) shows(id, text string) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.getElementById(%q).textContent.includes(%q)", id, text))
}

func (p page) lookUp(id string) {
	ok(p.t, chromedp.Do(p.ctx, chromedp.Evaluate[chromedp.Void](`document.getElementById("lookup").reset()`),
		chromedp.SendKeys("#id", id), chromedp.Click("#lookup button")))
}

// fits checks the page on a phone and on a desk, in the dark and in the light.
func (p page) fits(scene string) {
	p.t.Helper()
	for _, width := range []int64{390, 1360} {
		ok(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(width, 900)))
		p.until(`document.documentElement.scrollWidth <= innerWidth && document.querySelector("#rate canvas").clientWidth == document.getElementById("rate").clientWidth`)
		for scheme, background := range map[string]string{"dark": "rgb(16, 21, 22)", "light": "rgb(243, 244, 242)"} {
			_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
				Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
			})
			ok(p.t, err)
			if p.until(fmt.Sprintf("getComputedStyle(document.body).backgroundColor == %q", background)); *screenshots != "" {
				png, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
				ok(p.t, err)
				ok(p.t, os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d-%s.png", scene, width, scheme)), png, 0o644))
			}
		}
	}
}

// run starts a node or gateway inside the test, and returns the way to stop it.
func run(t *testing.T, c *devnet.Cluster, p devnet.Process) (stop func()) {
	serve := daemon.RunNode
	if p.IsGateway() {
		serve = daemon.RunGateway
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := serve(ctx, c.ConfigPath(p), daemon.Options{Log: io.Discard}); err != nil {
			t.Errorf("%s: %v", p.Name, err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

func TestBrowserFollowsACluster(t *testing.T) {
	cluster := layOut(t)
	c, err := Start(Config{Genesis: cluster.GenesisPath(), Profile: cluster.ProfileDir("m2")})
	ok(t, err)
	defer c.Close()
	p := open(t, c.URL)
	p.shows("verdict", "State unknown: no quorum confirms the latest block (0 dealers at work, 5 needed)")
	p.fits("all-down")

	stops := make(map[string]func())
	for _, process := range cluster.Processes {
		stops[process.Name] = run(t, cluster, process)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	ok(t, cluster.WaitReady(ctx))
	p.shows("legend", "7 ready")

	author, err := client.Open(cluster.ProfileDir("m0"))
	ok(t, err)
	defer author.Close()
	var receipt *client.Receipt
	for range 12 {
		receipt, err = author.Submit(ctx, author.Address(), []byte("a secret"))
		ok(t, err)
	}
	p.shows("total", "12 saved")
	p.until(`parseInt(document.querySelector("#rate b").textContent) > 0 && parseInt(document.querySelector("#wait b").textContent) > 0`)

	p.fits("healthy")

	// With a whole pool dead, its seat's winner is absent and the handover waits for it.
	dead := cluster.Where(func(p devnet.Process) bool { return p.Seat == 3 })
	for _, process := range dead {
		stops[process.Name]()
	}
	p.shows("verdict", "Taking trades, with 1 dealer out")
	p.until(`document.querySelector("#seats .bad").textContent == "3"`)
	p.shows("ailing", "standby, seat 3no answer")
	handed := make(chan error, 1)
	go func() { handed <- cluster.Handover(ctx) }()
	p.shows("reason", "6 of 7 winners posted keys")
	p.shows("reason", "Missing: n")
	p.fits("handover")
	ok(t, <-handed)
	p.shows("where", "round 2")
	p.shows("changes", "1 absent")

	p.lookUp(receipt.ID.String())
	p.shows("proof", "Verified. Saved at position 12")
	p.until(`[...document.querySelectorAll("#proof .strip")].filter(s => s.querySelectorAll(".good").length >= 5).length == 2`)
	p.fits("receipt")
	p.lookUp(strings.Repeat("0", 40))
	p.shows("proof", "unknown_id")
	p.lookUp("<b>")
	p.shows("proof", "40 hexadecimal digits")

	p.lookUp(receipt.ID.String())
	p.shows("proof", fmt.Sprint(receipt.Time.Local().Year(), " at "))

	// With two more pools dead there is no quorum. One dealer restarts meanwhile, and a member keeps trying.
	for _, process := range cluster.Where(func(p devnet.Process) bool { return !p.IsGateway() && p.Seat < 2 }) {
		stops[process.Name]()
	}
	for _, process := range cluster.Where(func(p devnet.Process) bool { return p.Seat == 6 }) {
		stops[process.Name]()
		run(t, cluster, process)
	}
	lost := time.Now()
	trying, giveUp := context.WithTimeout(t.Context(), 5*time.Minute)
	defer giveUp()
	go author.WithTimeout(0).Resolve(trying, "m1")
	p.shows("verdict", "State unknown")
	p.shows("gateways", "g0 waiting for a quorum")
	p.shows("legend", "1 waiting for a quorum")
	p.shows("seat", "Out, by operator: utility-0 (1), utility-1 (1), utility-3 (1).")
	p.shows("ailing", " utility-1dealer, seat 1no answer")
	for !slices.ContainsFunc(c.watch.picture().Seconds, func(s second) bool { return s.Unix > lost.Unix() && s.Shed > 0 }) {
		if !retry.Sleep(trying, 100*time.Millisecond) {
			t.Fatal("the member's failures show nowhere")
		}
	}
	p.fits("no-quorum")

	c.server.Close()
	p.shows("verdict", "The console has stopped")
	p.fits("stopped")
}

func TestBrowserShowsMarkupAsText(t *testing.T) {
	const markup = `<img id="planted" src="icon.svg">`
	s := newSight(layOut(t).Genesis)
	s.genesis.Name, s.registry.Gateways[0].Name, s.sitting.Seats[0].Name = markup, markup, markup
	s.prove(1, true)
	s.hearSeats(nil, 0)
	s.hearSeats(healthy(1, remote.Progress{
		Status:  handover.Status{Phase: handover.Keying, Waiting: markup, Offered: 0b1110, Struck: 1},
		Winners: []string{markup},
	}), 1, 2, 3)
	server := httptest.NewServer(routes(func() *picture { return s.picture(noon) },
		func(context.Context, string) (*proof, error) { return nil, fmt.Errorf("%s", markup) }))
	defer server.Close()

	p := open(t, server.URL+"/#00")
	for _, id := range []string{"name", "gateways", "ailing", "reason", "proof"} {
		p.shows(id, "<img id=")
	}
	p.until(`!document.getElementById("planted")`)
}

// Missing links leave saving in doubt only while some gateway takes trades, as in `sealed status`.
func TestBrowserDoubtsSavingOnlyIfNothingElseRulesItOut(t *testing.T) {
	gateway := func(ready bool, reached int) *api.StatusResponse {
		r := &api.StatusResponse{Ready: ready}
		for seat := range 7 {
			r.Seats = append(r.Seats, &api.Seat{Up: seat < reached})
		}
		return r
	}
	const all, firstFour = quorum.Seats(1<<7 - 1), quorum.Seats(1<<4 - 1)
	cases := []struct {
		name          string
		side, dead    quorum.Seats // the dealers on one side of a partition, and those that do not answer
		eachGatewayIs *api.StatusResponse
		want          string
	}{
		{"no fault", all, 0, gateway(true, 7), "Taking trades"},
		{"a partition", firstFour, 0, gateway(true, 7), "Saving is in doubt: 7 dealers cut off, 0 at work, 5 needed"},
		{"a partition and dead gateways", firstFour, 0, nil, "No gateway takes trades"},
		{"dealers cut off from all gateways", all, 0, gateway(false, 4), "No gateway takes trades"},
		{"dead dealers", all, all &^ firstFour, gateway(false, 4), "No quorum: 4 dealers at work, 5 needed"},
	}
	g := layOut(t).Genesis
	var shown atomic.Pointer[picture]
	shown.Store(newSight(g).picture(noon))
	server := httptest.NewServer(routes(shown.Load, nil))
	defer server.Close()

	p := open(t, server.URL)
	for _, c := range cases {
		s := newSight(g)
		s.prove(1, true)
		for seat := range 7 {
			r := healthy(1, remote.Progress{})
			switch {
			case c.dead.Has(seat):
				r = nil
			case c.side.Has(seat):
				r.Progress.Reaches = c.side
			default:
				r.Progress.Reaches = all &^ c.side
			}
			s.hearSeats(r, seat)
		}
		for _, listed := range s.registry.Gateways {
			s.hearGateway(listed.Key, c.eachGatewayIs, noon)
		}
		next := s.picture(noon)
		next.Name = c.name
		shown.Store(next)
		p.shows("name", c.name)
		got, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](`document.getElementById("verdict").textContent`))
		ok(t, err)
		if got != c.want {
			t.Errorf("with %s the page says %q, not %q", c.name, got, c.want)
		}
	}
}
