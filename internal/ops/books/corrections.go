package books

import (
	"context"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// correctionsQuery finds, between the positions $1 and $2, the endings of deals that were accepted by $3, and the
// new deals that still stand at $4. It keeps to those that overlap a period. One of the two conditions below completes it.
const correctionsQuery = `
SELECT e.position, e.kind, d.deal, ` + saleColumns + ` FROM endings AS e CROSS JOIN deals AS d
WHERE e.position > $1 AND e.position <= $2 AND d.deal = e.deal AND d.position <= $3 AND d.end_s > $5 AND d.start_s < $6
UNION ALL
SELECT d.position, 'deal', d.deal, ` + saleColumns + ` FROM deals AS d
WHERE NOT EXISTS (SELECT 1 FROM endings AS e WHERE e.deal = d.deal AND e.position <= $4) AND d.end_s > $5 AND d.start_s < $6 AND `

const (
	ofAnyMember = `d.position > $1 AND d.position <= $2 ORDER BY 1`
	ofOneMember = `d.position IN (SELECT position FROM trades WHERE author = $7 AND position > $1 AND position <= $2
	UNION SELECT position FROM trades WHERE counterparty = $7 AND position > $1 AND position <= $2) ORDER BY 1`
)

// correctionsPage is the positions that one query covers. No connection is held while a caller takes its results.
const correctionsPage = 1 << 16

// Corrections gives each the changes that the trades after a period's AsOf, and up to through, make to that period.
func (b *Books) Corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) error {
	asOf, err := closedAt(p, through)
	period := span{p.From.Unix(), p.To.Unix()}
	for after := asOf; err == nil && after < through; after += correctionsPage {
		var page []office.Correction
		var c office.Correction
		var sold sale
		var id []byte
		args := []any{int64(after), int64(min(after+correctionsPage, through)), int64(through), int64(asOf), period.from, period.to}
		query := correctionsQuery + ofAnyMember
		if p.Member != "" {
			query, args = correctionsQuery+ofOneMember, append(args, p.Member)
		}
		err = b.query(ctx, query, args, append([]any{&c.Position, &c.Kind, &id}, sold.fields()...), func() {
			copy(c.Deal[:], id)
			c.Seller, c.Buyer, c.Wh = sold.seller, sold.buyer, sold.within(period)
			if c.Kind != deal.KindDeal {
				c.Wh = -c.Wh
			}
			c.Due = sold.valueOf(c.Wh)
			if p.Member == "" || p.Member == c.Seller || p.Member == c.Buyer {
				page = append(page, c)
			}
		})
		for i := 0; err == nil && i < len(page); i++ {
			err = each(&page[i])
		}
	}
	return err
}
