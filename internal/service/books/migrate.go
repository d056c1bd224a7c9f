package books

// The tables of version 1 have no checksums, and computing those from the rows would vouch for any damage that
// they have. So the rows stay in place, unchecked, and the office replaces each as it reads the ledger again.

import (
	_ "embed"
	"strings"

	"tidewater.example/sealed/energy"
)

//go:embed migrate.sql
var migration string

// firstOfVersion3 begins the part of the schema that version 2 lacks.
const firstOfVersion3 = "CREATE TABLE changes"

// migrateFrom1 gives the tables of version 1, which have reached a position, the columns of version 2.
func (v *view) migrateFrom1(ledger []byte, position int64) error {
	sums := schema[strings.Index(schema, "CREATE TABLE sums"):strings.Index(schema, firstOfVersion3)]
	if err := v.exec(v.dialect.types.Replace(migration + sums)); err != nil {
		return err
	}
	v.head = head{version: 2, ledger: ledger, unchecked: position}
	return v.storeHead()
}

// replaceUnchecked removes the rows of version 1 at a batch's positions. Those of a trade that has been written off since cannot
// be checked, and so are not billed. They may be its only copy, so they move to tables whose names begin with unproven_.
func (e *edit) replaceUnchecked(batch []*posting) (err error) {
	var lost []int64
	for _, p := range batch {
		if p.trade.kind == string(energy.KindWrittenOff) {
			lost = append(lost, p.trade.position)
		}
	}
	for _, table := range []string{"trades", "deals", "one_sided", "voids", "endings", "changes"} {
		if err == nil && len(lost) > 0 {
			err = e.setAside(table, lost)
		}
		if err == nil {
			err = e.exec(`DELETE FROM `+table+` WHERE position BETWEEN $1 AND $2`, batch[0].trade.position, batch[len(batch)-1].trade.position)
		}
	}
	return err
}

func (v *view) setAside(table string, positions []int64) error {
	if err := v.exec(`CREATE TABLE IF NOT EXISTS unproven_` + table + ` AS SELECT * FROM ` + table + ` WHERE false`); err != nil {
		return err
	}
	condition, argument := v.dialect.among(positions)
	return v.exec(`INSERT INTO unproven_`+table+` SELECT * FROM `+table+` WHERE `+condition, argument)
}
