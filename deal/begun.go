package deal

import (
	"context"
	"errors"

	"tidewater.example/sealed/client"
)

// takeOverVoid is for the key of a void that already has another trade, saved or queued. If that voids the same deal,
// it returns its receipt and its body, so that the other party is told the same reason. Otherwise it returns the refusal.
func takeOverVoid(ctx context.Context, outbox *client.Outbox, terms *Terms, key string, receipt *client.Receipt, refusal error) (*client.Receipt, []byte, error) {
	if receipt == nil {
		queued, found, err := outbox.Find(ctx, key)
		if !found {
			return nil, nil, errors.Join(refusal, err)
		}
		receipt, _, err = outbox.Send(ctx, queued)
		if err != nil {
			return nil, nil, err
		}
	}
	_, v, err := Read(ctx, outbox.Member(), receipt.ID)
	if err != nil {
		return nil, nil, err
	}
	if v.Kind != KindVoid || v.Deal != terms.idOn(outbox.Member().Ledger()) {
		return nil, nil, refusal
	}
	body, err := VoidBody(terms, v.Reason)
	return receipt, body, err
}
