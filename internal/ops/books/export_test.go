package books

import (
	"context"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

const MaxCommit = maxCommit

// Commit adds trades with the verdicts given, which spares a test from signing millions.
func (b *Books) Commit(ctx context.Context, trades []*client.Trade, verdicts []deal.Verdict) error {
	batch := make([]*posting, len(trades))
	for i, t := range trades {
		batch[i] = newPosting(t, &verdicts[i])
	}
	return b.commit(ctx, batch)
}

// SkipTo moves empty books to a position, as if the trades before it concerned nobody.
func (b *Books) SkipTo(position uint64) error {
	b.advance(position)
	_, err := b.writer.Exec(`UPDATE office SET position = $1`, position)
	return err
}
