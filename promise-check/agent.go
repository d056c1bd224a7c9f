package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// An agent is sealed-agent for one profile. Its port is free, since the check has a network of its own.
type agent struct {
	profile string
	running *exec.Cmd
}

const agentAddress = "127.0.0.1:7450"

func (a *agent) start() {
	a.running = exec.Command(filepath.Join(*work, "sealed-agent"), "--profile", a.profile, "--listen", agentAddress)
	a.running.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(a.running.Start())
	if !await(time.Minute, process{Address: agentAddress}.listens) {
		fatal("the agent does not listen")
	}
}

func (a *agent) kill() {
	check(a.running.Process.Kill())
	a.running.Wait()
}

// post asks the agent to save an order, under its reference. The status is 0 if there was no answer.
func (a *agent) post(o *order, wait time.Duration) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), wait+callTimeout)
	defer cancel()
	url := fmt.Sprintf("http://%s/v1/trades?to=%s&wait=%.0f", agentAddress, o.to, wait.Seconds())
	request := must(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(o.body)))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must(os.ReadFile(filepath.Join(a.profile, "agent.token"))))))
	request.Header.Set("Idempotency-Key", o.reference)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

// killTheAgent kills an agent again and again while it takes requests, and the ledger is down for half of that time.
// It must then save by itself each one that it answered with 200 or 202. Every request is repeated at the end, and is one trade.
func (p *play) killTheAgent() {
	m := p.newcomers("agent", 1)[0]
	defer m.Close()
	a := &agent{profile: p.path("members", m.name)}
	a.start()
	e := p.record.begin(event{Op: "fault", Who: "agent"})
	var mu sync.Mutex
	var posting sync.WaitGroup
	var orders, taken []*order
	for round := range 20 {
		switch round {
		case 5:
			kill(p.gateways)
		case 15:
			p.start(p.gateways)
		}
		for i := range 10 {
			o := p.load.newOrder(m.name, pick(p.load.honest).name)
			orders = append(orders, o)
			posting.Go(func() {
				time.Sleep(time.Duration(i) * 30 * time.Millisecond)
				if status, _ := a.post(o, time.Duration(i%2)*time.Second); status == http.StatusOK || status == http.StatusAccepted {
					mu.Lock()
					defer mu.Unlock()
					taken = append(taken, o)
				}
			})
		}
		time.Sleep(time.Duration(p.dice.IntN(600)) * time.Millisecond)
		a.kill()
		a.start()
	}
	posting.Wait()
	p.record.end(e, nil)
	defer a.kill()

	saved := map[string]bool{}
	next, lacking := uint64(1), len(taken)
	await(2*time.Minute, func() bool {
		time.Sleep(time.Second)
		for entry, err := range m.WithTimeout(mustTimeout).Find(context.Background(), next, false) {
			if err != nil {
				break
			}
			t, err := m.WithTimeout(mustTimeout).Read(context.Background(), entry.ID)
			if err != nil {
				break
			}
			saved[string(t.Body)], next = true, entry.Position+1
		}
		lacking = 0
		for _, o := range taken {
			if !saved[string(o.body)] {
				lacking++
			}
		}
		return lacking == 0
	})
	p.record.saw("agent's queue", "P54", unless(len(taken) > 0 && lacking == 0, "%d of the %d requests that it took are unsaved", lacking, len(taken)))

	each(16, orders, func(o *order) {
		status, answer := a.post(o, mustTimeout)
		receipt, err := m.Ledger().VerifyReceipt(answer)
		p.record.saw("agent's receipt", "P54", unless(status == http.StatusOK && err == nil, "%d: %s", status, answer))
		if err != nil {
			return
		}
		// The agent's receipt may be short, and only the full one names the holders that the judge counts.
		full, err := m.WithTimeout(mustTimeout).Lookup(context.Background(), receipt.ID)
		if err == nil {
			err = unless(full.Position == receipt.Position && full.Height == receipt.Height, "it has position %d, and the full one %d", receipt.Position, full.Position)
			p.load.received(o.draft, full)
		}
		p.record.saw("agent's receipt in full", "P1 P54", err)
	})
}
