package books

import (
	"context"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// correctionsQuery finds, from the position $1 to $2, the endings of deals that were accepted by $4, and the new deals
// that still stand at $5. It keeps to those that overlap a period, and to the member $3 if that is not empty.
// One of the two conditions below completes it.
const correctionsQuery = `
SELECT e.position, e.kind, d.deal, ` + saleColumns + ` FROM endings AS e CROSS JOIN deals AS d
WHERE e.position BETWEEN $1 AND $2 AND d.deal = e.deal AND d.position <= $4 AND ` + concerned + `
UNION ALL
SELECT d.position, 'deal', d.deal, ` + saleColumns + ` FROM deals AS d
WHERE NOT EXISTS (SELECT 1 FROM endings AS e WHERE e.deal = d.deal AND e.position <= $5) AND ` + concerned

const (
	concerned   = `d.end_s > $6 AND d.start_s < $7 AND CAST($3 AS text) IN ('', d.seller, d.buyer)`
	ofAnyMember = ` AND d.position BETWEEN $1 AND $2 ORDER BY 1`
	ofOneMember = ` AND d.position IN (` + ownTrades + `) ORDER BY 1`
)

// correctionsBits gives the positions that one query covers. No connection is held while a caller takes its results.
const correctionsBits = 16

// Corrections gives each the changes that the trades after a period's AsOf, and up to through, make to that period.
func (b *Books) Corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) error {
	asOf, err := closedAt(p, through)
	if err != nil {
		return err
	}
	period, query := span{p.From.Unix(), p.To.Unix()}, correctionsQuery+ofAnyMember
	if p.Member != "" {
		query = correctionsQuery + ofOneMember
	}
	for first, last := range stretches(asOf, through, correctionsBits) {
		var page []office.Correction
		var c office.Correction
		var sold sale
		var id []byte
		args := []any{first, last, p.Member, int64(asOf), int64(through), period.from, period.to}
		err := b.query(ctx, query, args, append([]any{&c.Position, &c.Kind, &id}, sold.fields()...), func() {
			copy(c.Deal[:], id)
			c.Seller, c.Buyer, c.Wh = sold.seller, sold.buyer, sold.within(period)
			if c.Kind != deal.KindDeal {
				c.Wh = -c.Wh
			}
			c.Due = sold.valueOf(c.Wh)
			page = append(page, c)
		})
		for i := 0; err == nil && i < len(page); i++ {
			err = each(&page[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
