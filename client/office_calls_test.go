package client_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/office"
)

// callOffice returns the body of an answer once its first byte has come.
func (g *grid) callOffice(contact office.Contact, caller *client.Keys, path string, request any) *bufio.Reader {
	settings := pin.Client(func(client.PublicKey) bool { return true })
	settings.Certificates = []tls.Certificate{pin.Certificate(caller.Signer())}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
	text, _ := json.Marshal(request)
	response, err := web.Post("https://"+contact.Address+path, "application/json", bytes.NewReader(text))
	g.must(err)
	g.t.Cleanup(func() { response.Body.Close() })
	return bufio.NewReader(response.Body)
}

func TestACallThatWaitsTellsARetiredKeyOfNoLaterTrade(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	ahead := officeapi.Request[office.Query]{Ledger: g.Genesis.ID(), Through: 1, WaitMs: ample.Milliseconds()}
	retired := g.callOffice(contact, readtest.Counterparty, officeapi.InboxPath, ahead) // the first byte is a heartbeat of the wait
	author := g.callOffice(contact, readtest.Author, officeapi.InboxPath, ahead)
	g.replaceKeys("bob", newBob)
	_, err := g.member(1).Submit(within(t, ample), addressOf(newBob), body)
	g.must(err)
	for waiting, want := range map[*bufio.Reader]string{retired: `{"code":"unknown_member"`, author: `{"item":`} {
		if answer, err := io.ReadAll(waiting); err != nil || !strings.HasPrefix(strings.TrimSpace(string(answer)), want) {
			t.Errorf("want %s, and got %s and %v", want, answer, err)
		}
	}
}

func TestAClosingMayNameAsManySpansAsAreWrittenOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	var spans []string
	for position := 1; position < 8000; position += 2 {
		spans = append(spans, fmt.Sprint(position))
	}
	p := someDay
	p.Member, p.Without = "eve", office.Positions(strings.Join(spans, ","))
	p.StillWithout = p.Without
	ask := func() string {
		answer, _ := io.ReadAll(g.callOffice(contact, readtest.Stranger, officeapi.CorrectionsPath, officeapi.Request[office.Period]{Ledger: g.Genesis.ID(), Query: p}))
		return strings.TrimSpace(string(answer))
	}
	if answer := ask(); !strings.HasPrefix(answer, `{"code":"too_large"`) {
		t.Errorf("with nothing written off, the answer is %s", answer)
	}
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 8000}}})
	if answer := ask(); !strings.HasPrefix(answer, `{"end":`) {
		t.Errorf("the answer is %s", answer)
	}
}
