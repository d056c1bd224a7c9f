package api

import "context"

// Page returns the encoded ledger.Page that a request with a GoalEpoch asks for.
func (c *Client) Page(ctx context.Context, as *Credential, request *CommitteeRequest) ([]byte, error) {
	r, err := call(ctx, c, as, c.service.Committee, request)
	return r.GetPage(), err
}
