package planted

import "testing"

const (
	officeServer   = "internal/service/books/server.go"
	officeInbox    = "internal/service/books/inbox.go"
	officeWatchers = "internal/service/books/watchers/server.go"
	officePosting  = "internal/service/books/posting.go"
)

var officeBugs = []bug{
	{"an inbox skips trades", []edit{
		{officeInbox, "for _, e := range entries {", "for _, e := range entries {\nif e.Position%7 == 0 {\ncontinue\n}"},
	}, []string{"P47: an inbox left out a trade"}},

	{"a watch skips trades", []edit{
		{officeWatchers, "give(e.Counterparty, e)", "if e.Position%3 != 0 {\ngive(e.Counterparty, e)\n}"},
	}, []string{"P47: an inbox left out a trade"}},

	{"an inbox is another member's", []edit{
		{officeInbox, "v.selected(member, q, through)", `v.selected("m0", q, through)`},
		{officeWatchers, "give(e.Counterparty, e)", `give("m0", e)`},
	}, []string{"P47: an inbox gave a false trade", "P47: an office showed a stranger"}},

	{"any member gets any statement", []edit{
		{officeServer, "if r.Query.Member == caller.Name {", "if caller.Name != \"\" {"},
	}, []string{"P47: an office showed a stranger"}},

	{"a cancellation ends nothing", []edit{
		{officePosting, "if v.Ends || ", "if "},
	}, []string{"P45: a deal that had ended was shown as live", "P46: an office's tables differ", "P46: a statement is not the sum"}},

	{"a price is rounded", []edit{
		{officePosting, "sell(d.Price,", "sell(d.Price/10*10,"},
	}, []string{"P46: an office's tables differ", "P46: a statement is not the sum"}},
}

// TestOfficeBugs checks that each bug can still be planted, and with -planted that the lab catches it.
func TestOfficeBugs(t *testing.T) {
	if !*long {
		for _, b := range officeBugs {
			t.Run(b.name, func(t *testing.T) { overlay(t, b.edits) })
		}
		return
	}
	passes(t, "deals", "heard heard_as_ended inbox_entries_listed statement_lines strangers_refused_by_offices office_rows office_deals office_endings")
	for _, b := range officeBugs {
		b.isCaught(t, "deals")
	}
}
