package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"sealed-agent": main}) }

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// build returns the path of a program, built as `make build` does.
func build(t *testing.T, name string) string {
	program := filepath.Join(t.TempDir(), name)
	command := exec.Command("go", "build", "-trimpath", "-o", program, "../"+name)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// layOut makes a cluster's files, and starts nothing.
func layOut(t *testing.T, o devnet.Options) *devnet.Cluster {
	c, err := devnet.Create(t.TempDir(), o)
	must(t, err)
	t.Cleanup(func() { must(t, c.Down(), c.Close()) })
	return c
}

func startCluster(t *testing.T, o devnet.Options) *devnet.Cluster {
	c := layOut(t, o)
	c.Command = []string{build(t, "sealed")}
	must(t, c.Up(t.Context()), c.OpenOffice(t.Context()))
	return c
}

// A process is a running agent.
type process struct {
	*exec.Cmd
	t                   *testing.T
	url, profile, token string
}

// start runs an agent inside the test's own program, so that the race detector sees it.
func start(t *testing.T, profile string) *process { return startProgram(t, "sealed-agent", profile) }

func startProgram(t *testing.T, program, profile string) *process {
	t.Helper()
	p := &process{Cmd: exec.Command(program, "--profile", profile, "--listen", "127.0.0.1:0"), t: t, profile: profile}
	log := new(bytes.Buffer)
	p.Stderr = log
	stdout, err := p.StdoutPipe()
	must(t, err, p.Start())
	t.Cleanup(func() {
		p.kill()
		if text := log.String(); t.Failed() || strings.Contains(text, "DATA RACE") || strings.Contains(text, "panic") {
			t.Errorf("the agent's log:\n%s", text)
		}
	})
	url, err := bufio.NewReader(stdout).ReadString('\n')
	must(t, err)
	token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
	must(t, err)
	p.url, p.token = strings.TrimSpace(url), string(token)
	return p
}

func (p *process) kill() {
	p.Process.Kill()
	p.Wait()
}

type response struct {
	status int
	body   []byte
}

// try sends a request, given as "METHOD /path", under a key unless that is empty.
func (p *process) try(request, key, body string) (response, error) {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, p.url+path, strings.NewReader(body))
	if err != nil {
		return response{}, err
	}
	r.Header.Set("Authorization", "Bearer "+p.token)
	if key != "" {
		r.Header.Set("Idempotency-Key", key)
	}
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		return response{}, err
	}
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	return response{answer.StatusCode, data}, err
}

// call returns the body of an answer that must have a status.
func (p *process) call(status int, request, key, body string) string {
	p.t.Helper()
	r, err := p.try(request, key, body)
	if err != nil || r.status != status {
		p.t.Fatalf("%s: got %d %.600s (%v), want %d", request, r.status, r.body, err, status)
	}
	return string(r.body)
}

func (p *process) refuses(status int, code client.Code, request, key, body string) agent.Problem {
	p.t.Helper()
	problem := decode[agent.Problem](p.t, p.call(status, request, key, body))
	if problem.Code != code || problem.Message == "" {
		p.t.Errorf("%s: got %+v, want the code %s", request, problem, code)
	}
	p.t.Logf("%.60s: %v", request, &problem)
	return problem
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	must(t, json.Unmarshal([]byte(text), &value))
	return value
}

type object = map[string]any

// conforms holds an answer's fields against a schema of the description that the agent serves.
func (p *process) conforms(name string, answer object) {
	p.t.Helper()
	type schema struct {
		Required   []string
		Properties object
	}
	type components struct{ Schemas map[string]schema }
	s := decode[struct{ Components components }](p.t, p.call(200, "GET /openapi.json", "", "")).Components.Schemas[name]
	for _, field := range slices.AppendSeq(s.Required, maps.Keys(answer)) {
		if answer[field] == nil || s.Properties[field] == nil {
			p.t.Errorf("an answer and the schema %s differ in the field %s", name, field)
		}
	}
}

func (p *process) outbox() []agent.OutboxEntry {
	p.t.Helper()
	return decode[agent.Outbox](p.t, p.call(200, "GET /v1/outbox", "", "")).Entries
}

// drained waits until nothing is queued, and returns what has failed.
func (p *process) drained() []agent.OutboxEntry {
	p.t.Helper()
	queued := func(e agent.OutboxEntry) bool { return e.State == "queued" }
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		entries := p.outbox()
		if !slices.ContainsFunc(entries, queued) {
			return entries
		}
		if time.Since(began) > 3*time.Minute {
			p.t.Fatalf("%d entries are left, the first being %+v", len(entries), entries[0])
		}
	}
}

// bodiesOnLedger counts a member's trades by their bodies, with no help from an agent.
func bodiesOnLedger(t *testing.T, profile string) map[string]int {
	m, err := client.Open(profile)
	must(t, err)
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	counts := make(map[string]int)
	for e, err := range m.Find(ctx, 1, false) {
		must(t, err)
		trade, err := m.Read(ctx, e.ID)
		must(t, err)
		counts[string(trade.Body)]++
	}
	return counts
}
