package office

import (
	"context"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
)

// readDisclosed is deal.Read for a trade that the member's key has signed, and yet cannot open. A thief of that key can make
// one, by spoiling the author's tag. The office can open it, and its disclosure proves who signed. Without
// that proof the error is client.ErrNotAuthorized.
func (c *Client) readDisclosed(ctx context.Context, e Entry) (*client.Trade, deal.Verdict, error) {
	saved, err := c.disclosed(ctx, e)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	// Stolen old keys can forge a disclosure's receipt, but not what the ledger says today.
	placed, err := c.place(ctx, e.ID)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	own := slices.ContainsFunc(c.addresses(), func(a client.Address) bool { return a.Sign == saved.Author })
	if !own || saved.Entry != placed.Entry {
		return nil, deal.Verdict{}, client.ErrNotAuthorized
	}
	roster, err := c.member.RosterFor(ctx, saved)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	verdict, err := deal.Judge(saved, roster)
	return saved, verdict, err
}

func (c *Client) disclosed(ctx context.Context, e Entry) (*client.Trade, error) {
	ledger := c.member.Ledger()
	request := officeapi.Request[officeapi.Authorship]{Ledger: ledger.ID(), Through: e.Position, WaitMs: c.Wait.Milliseconds()}
	for _, keys := range c.member.AllKeys() {
		signature := keys.Signer().Sign(officeapi.AuthorshipDigest(ledger.ID(), e.Position, c.member.Address().Sign))
		request.Query.Signatures = append(request.Query.Signatures, signature)
	}
	c.disclosing.Lock()
	defer c.disclosing.Unlock()
	end, err := call[officeapi.Disclosed](ctx, c, officeapi.DisclosurePath, &request, func(*struct{}) error { return nil })
	switch code.Of(err) {
	case code.NotAuthorized, code.Malformed: // the second is from an office that has no such call
		return nil, client.ErrNotAuthorized
	}
	if err != nil {
		return nil, err
	}
	saved, _, err := client.VerifyDisclosure(ledger.Genesis(), end.Disclosure)
	if err != nil {
		return nil, client.ErrNotAuthorized
	}
	return saved, nil
}
