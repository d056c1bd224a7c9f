package main

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent"
)

// waitForTheInbox follows dealAndCancel, whose members have three trades by then.
func waitForTheInbox(t *testing.T, c *devnet.Cluster) {
	maker, taker := start(t, c.ProfileDir("m2")), start(t, c.ProfileDir("m3"))
	var cursor uint64
	next := func(query string) agent.InboxPage {
		page := decode[agent.InboxPage](t, maker.call(200, fmt.Sprint("GET /v1/inbox?after=", cursor, query), "", ""))
		cursor = page.Cursor
		return page
	}
	listed := decode[agent.InboxPage](t, maker.call(200, "GET /v1/inbox", "", ""))
	for _, want := range listed.Items {
		page := next("&wait=300&limit=1")
		if got, want := asJSON(page.Items[0]), asJSON(want); got != want {
			t.Fatalf("the office pushes %.300s, and lists %.300s", got, want)
		}
	}
	if page := next("&wait=0"); len(page.Items) > 0 || len(listed.Items) != 3 {
		t.Fatalf("after %d trades there are %d more", len(listed.Items), len(page.Items))
	}

	// More callers wait than may read at once, and each is woken by the deal.
	const callers = 12
	answers := make(chan response, callers)
	for range callers {
		go func() {
			r, _ := maker.try(fmt.Sprint("GET /v1/inbox?wait=300&after=", cursor), "", "")
			answers <- r
		}()
	}
	offer := maker.call(200, "POST /v1/offers", "at:"+time.Now().UTC().Format("2006-01-02T15:04:05Z")+"/heard", terms("m3", ""))
	accepted := decode[agent.Receipt](t, taker.call(200, "POST /v1/deals?wait=300", "", offer))
	for range callers {
		if page := decode[agent.InboxPage](t, string((<-answers).body)); len(page.Items) != 1 || page.Items[0].ID != accepted.ID {
			t.Fatalf("a waiting caller gets %+v", page)
		}
	}
	heard := next("&wait=300").Items[0]
	cancellation := fmt.Sprint("POST /v1/trades/", heard.ID, "/cancellation")
	for _, body := range []string{"", `{"deal":` + asJSON(heard.Deal) + `}`} {
		if o := decode[deal.Offer](t, maker.call(200, cancellation, "", body)); o.Deal != heard.Deal.ID {
			t.Errorf("the offer cancels deal %v, not %v", o.Deal, heard.Deal.ID)
		}
	}
	heard.Deal.AmountWh++
	maker.refuses(400, "malformed", cancellation, "", `{"deal":`+asJSON(heard.Deal)+`}`)

	// The ledger is idle, so only a block that is asked for shows that the time has come.
	lapse := time.Now().Add(time.Second).UTC()
	if page := next("&wait=300&lapse=" + lapse.Format(time.RFC3339Nano)); len(page.Items) > 0 || page.Time.Before(lapse) {
		t.Errorf("a wait for %v ends with %+v", lapse, page)
	}

	must(t, c.Kill(*c.Office))
	for r := (response{status: 200}); r.status != 503; {
		var err error
		r, err = maker.try(fmt.Sprint("GET /v1/inbox?wait=1&after=", cursor), "", "")
		must(t, err)
	}
}

func asJSON(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}
