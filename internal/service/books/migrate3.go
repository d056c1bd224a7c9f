package books

// Version 4 has the tables of version 3, and doubts. Its number also says that what version 3 could get wrong has been mended.
// Nothing in the tables tells whether they began as version 2, so all are treated as if they had. None of this needs the ledger.

import (
	"strings"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// firstOfVersion4 begins the part of the schema that version 3 lacks.
const firstOfVersion4 = "CREATE TABLE doubts"

func (v *view) migrateFrom3() error {
	if err := v.exec(v.dialect.types.Replace(schema[strings.Index(schema, firstOfVersion4):])); err != nil {
		return err
	}
	e := newEdit(v)
	for _, step := range []func() error{e.doubtLacked, e.mendReturns, e.doubtVoids} {
		if err := step(); err != nil {
			return err
		}
	}
	e.head.version = schemaVersion
	return e.storeSums()
}

// doubtLacked doubts the trades that the books lack. Version 3 also called those written off that it had yet to read again.
func (e *edit) doubtLacked() error {
	checked := *e.view
	checked.trusting = e.head.unchecked > 0
	_, lacked, err := checked.leftOut()
	if err != nil {
		return err
	}
	return e.storeDoubt(energy.KindWrittenOff, nil, lacked.UpTo(uint64(e.head.position)))
}

// mendReturns redoes what follows from each trade that has returned. Version 3 kept totals from before it, could leave it out of its
// members' lists, and told no watch of those that its migration had taken out. Watches that resume from here now get those.
func (e *edit) mendReturns() error {
	comebacks, err := e.comebacks()
	if err != nil || len(comebacks) == 0 {
		return err
	}
	stored, err := e.storedStretches()
	if err != nil {
		return err
	}
	e.members = &memberIndex{stored: stored}
	for _, back := range comebacks {
		trades, err := e.tradesAt(back.position)
		if err != nil {
			return err
		}
		if err := e.listReturned(trades[0]); err != nil {
			return err
		}
		if trades[0].author != deal.Office {
			continue
		}
		if err := e.replace(&back, &comeback{back.position, e.head.position, back.number}); err != nil {
			return err
		}
	}
	return e.dropTotals()
}
