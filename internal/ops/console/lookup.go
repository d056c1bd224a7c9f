package console

import (
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const lookupTimeout = 10 * time.Second

// A proof is a verified receipt, taken apart.
type proof struct {
	ID       client.ID `json:"id"`
	Position uint64    `json:"position"`
	Height   uint64    `json:"height"`
	Epoch    uint64    `json:"epoch"`
	Time     time.Time `json:"time"`
	Signers  []int     `json:"signers"` // seats that signed its block
	Holders  []int     `json:"holders"` // seats that acknowledged a valid share of it
	Bytes    int       `json:"bytes"`
}

func (c *Console) lookup(ctx context.Context, text string) (*proof, error) {
	if c.member == nil {
		return nil, code.BadConfig.Errorf("gateways look up trades for members only; start the console with --profile")
	}
	id, err := client.ParseID(text)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	verified, err := c.member.Lookup(ctx, id)
	if err != nil {
		return nil, err
	}
	var r ledger.Receipt
	if err := wire.Unmarshal(verified.Proof(), &r); err != nil {
		return nil, err
	}
	p := &proof{
		ID: id, Position: verified.Position, Height: verified.Height, Epoch: verified.Epoch, Time: verified.Time,
		Signers: list(r.Seal.Signers()), Bytes: len(verified.Proof()),
	}
	for _, ack := range r.Entry.Certificate.Acks {
		if !ack.Refused.Has(r.Index) {
			p.Holders = append(p.Holders, ack.Seat)
		}
	}
	return p, nil
}
