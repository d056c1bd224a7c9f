package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// -prometheus tries the shipped queries on a real server, so it needs that program. `make test-alerts` sets it.
var withPrometheus = flag.Bool("prometheus", false, "run Prometheus against a cluster")

// A prometheus is a server that scrapes a cluster every second, with the shipped rules.
type prometheus struct {
	t   *testing.T
	url string
}

func startPrometheus(t *testing.T, c *devnet.Cluster) prometheus {
	ports, release, err := devnet.ReservePorts(1)
	check(t, err)
	t.Cleanup(release)
	var targets []string
	for _, p := range c.All() {
		targets = append(targets, strings.TrimPrefix(p.LocalMonitor(), "http://"))
	}
	rules, err := filepath.Abs("../../deploy/alerts.yml")
	check(t, err)
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", ports[0])
	config := fmt.Sprintf(`{global: {scrape_interval: 1s, evaluation_interval: 1s}, rule_files: [%q],
  scrape_configs: [{job_name: sealed, static_configs: [{targets: ["%s"]}]}]}`, rules, strings.Join(targets, `", "`))
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	server.Dir, server.Stderr = dir, t.Output()
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // it is killed
	return prometheus{t, "http://" + address + "/api/v1/"}
}

func (p prometheus) get(path string, data any) error {
	response, err := http.Get(p.url + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Error string
		Data  any
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error == "" {
		return err
	}
	return errors.New(reply.Error)
}

// until waits for a condition, since a series needs a few scrapes, and a busy machine may miss some.
func (p prometheus) until(holds func() error) {
	p.t.Helper()
	for giveUp := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		err := holds()
		if err == nil {
			return
		}
		if time.Now().After(giveUp) {
			p.t.Fatal(err)
		}
	}
}

// answers waits until a query gives a number.
func (p prometheus) answers(query string) {
	p.t.Helper()
	p.until(func() error {
		var data struct{ Result []struct{ Value [2]any } }
		if err := p.get("query?query="+url.QueryEscape(query), &data); err != nil {
			return fmt.Errorf("%s: %w", query, err)
		}
		if !slices.ContainsFunc(data.Result, func(r struct{ Value [2]any }) bool { return r.Value[1] != "NaN" }) {
			return fmt.Errorf("%s gives no number", query)
		}
		return nil
	})
}

// rules waits until Prometheus has evaluated every rule without an error, and returns their queries.
func (p prometheus) rules() (queries []string) {
	p.until(func() error {
		var data struct {
			Groups []struct {
				Rules []struct{ Name, Query, Health, LastError string }
			}
		}
		queries = nil
		err := p.get("rules", &data)
		for _, group := range data.Groups {
			for _, r := range group.Rules {
				queries = append(queries, r.Query)
				if r.Health != "ok" {
					err = fmt.Errorf("%s is %s: %s", r.Name, r.Health, r.LastError)
				}
			}
		}
		return err
	})
	return queries
}

func TestPrometheusAnswersEveryQueryOfTheDashboardAndTheRules(t *testing.T) {
	if !*withPrometheus {
		t.Skip("make test-alerts runs this")
	}
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 5, Gateways: 1, Office: true, Archiving: devnet.Archiving{Archive: t.TempDir()}})
	check(t, err)
	defer cluster.Close()
	cluster.Command = []string{"sealed"}
	server := startPrometheus(t, cluster)
	check(t, cluster.Up(t.Context()))
	defer cluster.Down()
	member, err := client.Open(cluster.ProfileDir("m0"))
	check(t, err)
	defer member.Close()
	callOffice(t, cluster, member)
	var trading sync.WaitGroup
	defer trading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	trading.Go(func() {
		for retry.Sleep(ctx, 50*time.Millisecond) {
			node := cluster.Remote(cluster.Nodes()[0])
			_, _ = node.Network.Call(ctx, node.Addr, remote.Status, []byte("junk")) // for the series of refusals
			_, _ = member.Submit(ctx, member.Address(), []byte("trade"))            // the queries show whether any is saved
		}
	})

	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	check(t, json.Unmarshal([]byte(readFile(t, "../../deploy/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$instance", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		if (len(panel.Targets) == 0) != (panel.Type == "row") {
			t.Errorf("the panel %q has %d queries", panel.Title, len(panel.Targets))
		}
		for _, target := range panel.Targets {
			server.answers(variables.Replace(target.Expr))
		}
	}

	// A rule that is not broken gives nothing, and so does one with a misspelt metric.
	queries := server.rules()
	if written := strings.Count(readFile(t, "../../deploy/alerts.yml"), "- alert: "); len(queries) != written || len(dashboard.Panels) == 0 {
		t.Fatalf("Prometheus has %d of %d rules, and the dashboard %d panels", len(queries), written, len(dashboard.Panels))
	}
	for _, metric := range regexp.MustCompile(`\b(sealed|process)_\w+`).FindAllString(strings.Join(queries, " "), -1) {
		server.answers(metric)
	}
	// Nobody is paged for a sound cluster, but by the one rule that is written for 64 dealers.
	server.answers(`absent(ALERTS{severity="page", alertname!="SealedQuorumAtRisk"})`)

	check(t, cluster.Kill(cluster.Where(func(p devnet.Process) bool { return !p.IsGateway() && p.Seat < 2 })...))
	server.answers(`ALERTS{alertname="SealedDown"}`)
	server.answers(`ALERTS{alertname="SealedGatewayStalled"}`)
}
