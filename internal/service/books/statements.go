package books

import (
	"context"
	"database/sql"
	"sync"
)

// preparedQueries keeps the statements of SQLite's readers. Parsing them took two fifths of a page, and much of that under the
// driver's one lock for memory, which the writer needs too. No query's text depends on its arguments, so they are few.
type preparedQueries struct {
	db     *sql.DB
	byText sync.Map // of *sql.Stmt
}

// query runs one in a transaction of the pool. Each connection parses it once.
func (p *preparedQueries) query(ctx context.Context, tx *sql.Tx, text string, args []any) (*sql.Rows, error) {
	known, found := p.byText.Load(text)
	if !found {
		statement, err := p.db.PrepareContext(ctx, text)
		if err != nil {
			return nil, err
		}
		known, found = p.byText.LoadOrStore(text, statement)
		if found {
			statement.Close()
		}
	}
	return tx.StmtContext(ctx, known.(*sql.Stmt)).QueryContext(ctx, args...)
}
