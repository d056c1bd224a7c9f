package client_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/agent"
)

// This test of the agent is here for the ledger in memory, whose old keys can be stolen.

// An agentVerdict is an answer of POST /v1/verify, or its error.
type agentVerdict struct {
	Code client.Code
	Data []byte
}

// runAgent starts a real agent, and returns a function that shows it a disclosure.
func (g *grid) runAgent(seed byte) func(disclosure []byte) agentVerdict {
	call := g.serveAgent(g.install(seed))
	return func(disclosure []byte) (v agentVerdict) {
		call("POST /v1/verify", "", disclosure, &v)
		return v
	}
}

var gzipMagic = []byte{0x1f, 0x8b}

// serveAgent starts a real agent. The function that it returns sends it a request, decodes the answer, and gives its status.
func (g *grid) serveAgent(profile string) func(operation, key string, body []byte, answer any) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	g.must(err)
	return g.serveAgentOn(profile, listener)
}

func (g *grid) serveAgentOn(profile string, listener net.Listener) func(operation, key string, body []byte, answer any) int {
	// These tests' deliveries have fixed dates, and some of their offers stay open for a day.
	const limits = "max_days_ahead = 36500\nmax_days_past = 36500\nmax_offer_minutes = 2880\n"
	if _, err := os.Stat(filepath.Join(profile, agent.LimitsFile)); err != nil {
		g.must(os.WriteFile(filepath.Join(profile, agent.LimitsFile), []byte(limits), 0o600))
	}
	a, err := agent.Open(agent.Options{Profile: profile, Log: slog.New(slog.DiscardHandler)})
	g.must(err)
	var running sync.WaitGroup
	running.Go(func() {
		defer a.Close()
		a.Serve(g.t.Context(), listener)
	})
	g.t.Cleanup(running.Wait)
	token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
	g.must(err)
	return func(operation, key string, body []byte, answer any) int {
		method, path, _ := strings.Cut(operation, " ")
		request, err := http.NewRequest(method, "http://"+listener.Addr().String()+path, bytes.NewReader(body))
		g.must(err)
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		request.Header.Set("Authorization", "Bearer "+string(token))
		if bytes.HasPrefix(body, gzipMagic) {
			request.Header.Set("Content-Encoding", "gzip")
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		g.must(err)
		defer response.Body.Close()
		if answer != nil {
			g.must(json.NewDecoder(response.Body).Decode(answer))
		}
		return response.StatusCode
	}
}

// The trade is on the ledger. Its author has the voting keys of its epoch, and no share of the chain key.
func TestOldVotingKeysForgeNoDisclosureForAnAgent(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	ctx, m, splitter := within(t, ample), g.as(readtest.Counterparty), g.Splitter()
	saved := g.Draft(100)
	second := *saved
	second.Body = bytes.Repeat([]byte{7}, 100)
	second.Sign(readtest.Author, g.Genesis.ID())
	block, err := g.Save(0, splitter.Split(saved))
	g.must(err)
	genuine, err := m.Prove(ctx, saved.ID())
	g.must(err)
	_, receipt, err := client.VerifyDisclosure(g.Genesis, genuine)
	g.must(err)

	forge := func(proof []byte, changes map[string]any) []byte {
		encoded := func(b []byte) []byte { return wire.Marshal(wire.Func(func(c *wire.Codec) { c.Bytes(&b, len(b)) })) }
		whole, _ := receipt.MarshalBinary()
		forged, err := client.VerifyReceipt(g.Genesis, slices.Concat(bytes.TrimSuffix(whole, encoded(receipt.Proof())), encoded(proof)))
		var fields map[string]any
		g.must(err, json.Unmarshal(genuine, &fields))
		maps.Copy(fields, changes)
		fields["receipt"] = forged
		disclosure, _ := json.Marshal(fields)
		_, _, err = client.VerifyDisclosure(g.Genesis, disclosure) // with no network, nothing can tell
		g.must(err)
		return disclosure
	}
	resealed := func(change func(*ledger.Header)) []byte {
		return forge(ledger.NewIssuer(splitter.Scope(), g.Reseal(block, change), 0, block.Manifest).Receipt(0), nil)
	}
	unsaved := splitter.Split(&second)
	forgeries := map[string][]byte{
		"an earlier time": resealed(func(h *ledger.Header) { h.TimeMs = 1 }),
		"another roster":  resealed(func(h *ledger.Header) { h.Roster.Digest[0] ^= 1 }),
		"a second body": forge(g.ForgeReceipt(receipt.Epoch, wire.Marshal(receiptTemplate(g.site, block, unsaved.Commitment))),
			map[string]any{"ciphertext": unsaved.Ciphertext}),
	}

	verify := g.runAgent(2)
	for range 3 {
		if v := verify(genuine); v.Code != "" || !bytes.Equal(v.Data, saved.Body) {
			t.Errorf("in epoch %d the true disclosure gives %q", g.Epoch(), v.Code)
		}
		g.Handover()
		for name, forged := range forgeries {
			if v := verify(forged); v.Code != client.ErrBadDisclosure {
				t.Errorf("in epoch %d a disclosure with %s gives %q", g.Epoch(), name, v.Code)
			}
		}
	}
}
