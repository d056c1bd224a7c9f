package read

import "tidewater.example/sealed/internal/base/wire"

// MaxListed bounds the queries of a [QueryList].
const MaxListed = 256

// A QueryList is several readers' queries, which a gateway puts to a dealer in one call.
// They share the dealer's wake-up and its vector arithmetic, and nothing else.
type QueryList []Query

func (l *QueryList) Code(c *wire.Codec) { wire.List(c, (*[]Query)(l), MaxListed) }

// An AnswerList has an entry for each query of a [QueryList]. A nil one says
// that the query must be put by itself, to get its answer or its error.
type AnswerList []*Answer

func (l *AnswerList) Code(c *wire.Codec) {
	wire.Each(c, (*[]*Answer)(l), MaxListed, func(a **Answer) { wire.Optional(c, a) })
}

// Listable reports whether q may go in a list. That is the usual first query
// for one trade, of this epoch or an earlier one, or a confirmation. Their answers are small and cheap.
func (q *Query) Listable() bool {
	return q.Secret == Confirmation || len(q.Trades) == 1 && q.Secret <= VaultShares && q.Text <= Pieces
}
