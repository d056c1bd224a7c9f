package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/office"
)

const (
	healthPath  = "/v1/health"
	metricsPath = "/metrics"
	metricsType = "text/plain; version=0.0.4; charset=utf-8"
)

func (a *Agent) routeHealth(api router) {
	route(api, "GET "+healthPath, huma.Operation{
		OperationID: "health", Summary: "Get 200 if the agent knows of nothing that keeps the member from trading, or else the error that does",
	}, a.health)
	route(api, "GET "+metricsPath, huma.Operation{
		OperationID: "metrics", Summary: "Get the agent's metrics, in Prometheus's text format",
		Responses: map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{"text/plain": {Schema: &huma.Schema{Type: huma.TypeString}}}}},
	}, a.metrics)
}

type healthInput struct {
	Probe bool `query:"probe" doc:"Also ask the ledger and the office, which costs them a call each. Without it the agent makes no call."`
}

// Health is the answer of an agent that knows of no fault.
type Health struct {
	Queued int `json:"queued" doc:"The requests that are not saved yet."`
	Failed int `json:"failed" doc:"The requests that have failed while no caller waited. The outbox lists them."`

	oldest time.Duration // for how long any has been queued
}

func (a *Agent) health(ctx context.Context, in *healthInput) (*reply[Health], error) {
	if in.Probe {
		a.renewFailedCensus(ctx)
		a.renewFailedPledge(ctx)
	}
	h, err := a.surveyOutbox(ctx)
	err = cmp.Or(err, a.knownFault(h))
	if err == nil && in.Probe {
		err = a.probe(ctx)
	}
	return &reply[Health]{h}, err
}

func (a *Agent) surveyOutbox(ctx context.Context) (h Health, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leastLookup)
	defer cancel()
	entries, err := a.outbox.List(ctx)
	for _, q := range entries {
		if q.Failure != nil {
			h.Failed++
		} else {
			h.Queued++
			h.oldest = max(h.oldest, time.Since(q.QueuedAt))
		}
	}
	return h, err
}

// knownFault returns what the agent's own work has shown to be wrong, or nil. It asks the same parts that refuse a request.
func (a *Agent) knownFault(h Health) error {
	_, badLimits := loadLimits(a.options.Profile)
	if err := cmp.Or(badLimits, a.queue.blockedBy()); err != nil {
		return err
	}
	if err := a.checkRoom(h); err != nil {
		return err
	}
	a.checkNotes()
	switch err := a.unlessAwaitingDecree(a.Roster(), a.censusFault()); {
	case errors.Is(err, client.ErrUnknownMember): // as an order would be told, since no request is at fault
		return client.ErrBadConfig.Errorf("this member's key is refused: %v", err)
	case err != nil:
		return err
	}
	if err := a.pledges.fault(); err != nil {
		return err
	}
	if h.Queued > 0 && a.queue.stalled() {
		return client.ErrUnavailable.Errorf("the ledger is not saving this member's requests, of which %d wait; the outbox says why", h.Queued)
	}
	if _, outage := a.watches.survey(); outage != nil {
		return client.ErrUnavailable.Errorf("new trades may be missing: %v", outage)
	}
	return nil
}

// checkRoom reports an outbox or a disk that is full. It writes only after a write has failed, to see whether that lasts.
func (a *Agent) checkRoom(h Health) error {
	if h.Queued >= client.MaxQueued {
		return code.NoRoom.Errorf("the outbox is full, with %d requests", h.Queued)
	}
	if err := a.commitments.save(); err != nil {
		return err
	}
	if !a.tally.sawNoRoom.Swap(false) {
		return nil
	}
	path := filepath.Join(a.options.Profile, stateFolder, "room")
	defer os.Remove(path)
	if err := os.WriteFile(path, make([]byte, client.MaxBody), 0o600); err != nil {
		a.tally.sawNoRoom.Store(true)
		return err
	}
	return nil
}

// renewFailedCensus waits for a new attempt if the last one stands in health's way, since its cause may be mended.
func (a *Agent) renewFailedCensus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, censusPatience)
	defer cancel()
	if a.censusFault() == nil {
		return
	}
	first, _ := a.census.facts()
	a.census.want()
	for {
		f, changed := a.census.facts()
		if f.lists > first.lists || f.failures > first.failures {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// probe has a quorum say where the ledger ends, and an office answer for the member up to there.
func (a *Agent) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	before := a.Roster()
	err := a.withOffice(ctx, func(o *office.Client) error {
		_, err := o.Fates(ctx, office.Offered{Deadline: time.Unix(math.MaxUint32, 0)}) // of no deal, which is the cheapest call
		return err
	})
	return a.unlessAwaitingDecree(before, err)
}

// A tally counts the answers since the agent started.
type tally struct {
	sawNoRoom atomic.Bool // a request was refused for want of room, and health has not found any since

	mu       sync.Mutex
	outcomes map[[2]string]uint64 // by operation, and by error code or "ok"
}

func (t *tally) note(operation string, outcome client.Code) {
	if outcome == code.NoRoom {
		t.sawNoRoom.Store(true)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outcomes == nil {
		t.outcomes = make(map[[2]string]uint64)
	}
	t.outcomes[[2]string{operation, string(outcome)}]++
}

func (t *tally) snapshot() map[[2]string]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.outcomes)
}

// metrics writes the format itself, to keep Prometheus's library out of a program that must fit a controller.
func (a *Agent) metrics(ctx context.Context, _ *struct{}) (*bytesReply, error) {
	var out bytes.Buffer
	gauge := func(name, help string, value any) {
		fmt.Fprintf(&out, "# HELP sealed_agent_%[1]s %[2]s\n# TYPE sealed_agent_%[1]s gauge\nsealed_agent_%[1]s %[3]v\n", name, help, value)
	}
	h, err := a.surveyOutbox(ctx)
	healthy := 0
	if cmp.Or(err, a.knownFault(h)) == nil {
		healthy = 1
	}
	gauge("healthy", "1 if "+healthPath+" answers 200.", healthy)
	if err == nil {
		gauge("queued", "The requests that are not saved yet.", h.Queued)
		gauge("failed", "The requests that have failed while no caller waited.", h.Failed)
		gauge("oldest_queued_seconds", "For how long the oldest request has been queued.", int64(h.oldest.Seconds()))
	}
	open, _ := a.watches.survey()
	gauge("watches", "The open watches of the inbox.", open)
	gauge("commitments", "The deals and offers that count towards max_wh_per_quarter.", a.commitments.count())

	const answers = "sealed_agent_answers_total"
	fmt.Fprintf(&out, "# HELP %[1]s The answers to well-formed requests, by operation and by error code, or ok.\n# TYPE %[1]s counter\n", answers)
	counts := a.tally.snapshot()
	for _, labels := range slices.SortedFunc(maps.Keys(counts), func(x, y [2]string) int { return slices.Compare(x[:], y[:]) }) {
		fmt.Fprintf(&out, "%s{operation=%q,code=%q} %d\n", answers, labels[0], labels[1], counts[labels])
	}
	return &bytesReply{metricsType, out.Bytes()}, nil
}
