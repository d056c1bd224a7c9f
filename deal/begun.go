package deal

import (
	"context"
	"errors"

	"tidewater.example/sealed/client"
)

// sendBegun sends what an earlier call has left in the outbox under a key, which would keep a void with another reason out.
// It fails only if that still waits. The ledger gives every other outcome again when the key is next submitted.
func sendBegun(ctx context.Context, outbox *client.Outbox, key string) error {
	queued, found, _ := outbox.Find(ctx, key) // the submission reports an outbox that fails
	if !found || queued.Failure != nil {
		return nil
	}
	_, _, err := outbox.Send(ctx, queued)
	if errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return nil
}

// takeOverVoid is for the key of a void that already has another trade. If that voids the same deal, it returns
// its receipt and its body, so that the other party is told the same reason. Otherwise it returns the refusal.
func takeOverVoid(ctx context.Context, outbox *client.Outbox, terms *Terms, receipt *client.Receipt, refusal error) (*client.Receipt, []byte, error) {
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
