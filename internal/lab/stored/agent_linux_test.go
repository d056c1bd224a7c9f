package stored

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// An agent is today's, running on the stored profile of m7.
type agent struct{ t *testing.T }

// startAgent returns once the agent has emptied the queue that it found.
func startAgent(t *testing.T) (a agent, stop func()) {
	cmd := exec.Command("sealed-agent", "--profile", "run/members/m7", "--listen", "127.0.0.1:7450")
	cmd.Stderr = os.Stderr
	check(t, cmd.Start())
	stop = func() {
		cmd.Process.Signal(os.Interrupt)
		cmd.Wait()
	}
	t.Cleanup(stop)
	a = agent{t}
	for deadline := time.Now().Add(2 * time.Minute); strings.Contains(a.call("outbox"), "ticket"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the queue still has %s", a.call("outbox"))
		}
	}
	return a, stop
}

// call returns the body of an answer that must be a success. The flag --no-fail also takes a refusal.
func (a agent) call(path string, args ...string) string {
	a.t.Helper()
	patient := []string{"--silent", "--show-error", "--fail", "--retry", "60", "--retry-delay", "1", "--retry-connrefused",
		"--oauth2-bearer", strings.TrimSpace(file(a.t, "run/members/m7/agent.token")), "http://127.0.0.1:7450/v1/" + path}
	return run(a.t, "curl", append(patient, args...)...)
}

func (a agent) post(key, path, body string, args ...string) string {
	a.t.Helper()
	return a.call(path, append(args, "-H", "Idempotency-Key: "+key, "--data-binary", body)...)
}

// requireSavedOnce shows that each body which was queued is saved once, and that the agent still knows its keys.
func (a agent) requireSavedOnce(nextPosition int, queued ...string) {
	t := a.t
	settled := as(t, "settlement", "settle", "--from", fmt.Sprint(nextPosition))
	for _, body := range queued {
		if times := strings.Count(settled, `"`+base64.StdEncoding.EncodeToString([]byte(body))+`"`); times != 1 {
			t.Errorf("the trade %q was saved %d times", body, times)
		}
	}
	if again := placeOf(t, a.post("queued", "trades?to=m1&wait=120", "queued")); again.ID == "" || !strings.Contains(settled, again.ID) {
		t.Errorf("a repeat of the queued request gave %v", again)
	}
	samePlace(t, a.post("saved", "trades?to=m0&wait=120", "saved"), "agent/saved.receipt")
	samePlace(t, a.post("accepted", "deals?wait=120", "@agent/accepted.offer"), "agent/accepted.receipt")
	if a.post("offered", "offers", "@agent/terms.json") != file(t, "agent/offered.offer") {
		t.Error("a repeated request signed a second offer")
	}
}

// resumeAgent is for the ledgers of versions 2 and 3, whose agents also took a trade with no key.
func resumeAgent(t *testing.T, nextPosition int) {
	a, stop := startAgent(t)
	defer stop()
	a.requireSavedOnce(nextPosition, "queued", "keyless")
}
