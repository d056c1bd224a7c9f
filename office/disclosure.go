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
	saved, _, err := c.Authored(ctx, e.ID)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	return c.judged(ctx, saved)
}

func (c *Client) judged(ctx context.Context, saved *client.Trade) (*client.Trade, deal.Verdict, error) {
	roster, err := c.member.RosterFor(ctx, saved)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	verdict, err := deal.Judge(saved, roster)
	return saved, verdict, err
}

// Authored returns a trade that one of the member's keys has signed, and its disclosure, though a thief of that key
// has made it so that the member cannot open it. For any other trade the error is client.ErrNotAuthorized.
func (c *Client) Authored(ctx context.Context, id client.ID) (_ *client.Trade, disclosure []byte, _ error) {
	placed, err := c.place(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	return c.authored(ctx, placed.Entry)
}

func (c *Client) authored(ctx context.Context, e client.Entry) (*client.Trade, []byte, error) {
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
		return nil, nil, client.ErrNotAuthorized
	}
	if err != nil {
		return nil, nil, err
	}
	saved, _, err := client.VerifyDisclosure(ledger.Genesis(), end.Disclosure)
	// Stolen old keys can forge a disclosure's receipt, but not what the ledger says today.
	if err != nil || saved.Entry != e || !slices.ContainsFunc(c.addresses(), func(a client.Address) bool { return a.Sign == saved.Author }) {
		return nil, nil, client.ErrNotAuthorized
	}
	return saved, end.Disclosure, nil
}
