package meters

import (
	"slices"
	"time"

	"tidewater.example/sealed/client"
)

// A sorting says what is to become of each finding.
type sorting struct {
	due       []Finding // that call for an adjustment
	standing  int       // that have the right amount
	unmetered []Finding // that lack some reading, or all
	unsettled []error   // one for each that keeps its amount, though the readings may call for another
}

// sortOut fails if the readings must change no deal at all.
func sortOut(findings []Finding, readings Readings, confirmed []Doubt) (s sorting, _ error) {
	isMet := slices.Contains(confirmed, NoDeals)
	for _, f := range findings {
		isMet = isMet || f.HasReadings()
		switch {
		case f.cutLine != 0:
			return s, errCut(f.cutLine)
		case !f.Whole():
			s.unmetered = append(s.unmetered, f)
			if err := f.checkPart(); err != nil {
				s.unsettled = append(s.unsettled, err)
			}
		case f.seemsRight():
			s.standing++
		case f.isCrowdedOut() && !slices.Contains(confirmed, Oversold):
			s.unsettled = append(s.unsettled, client.ErrMalformed.Errorf("%v keeps its amount: the meter shows %d of its %d Wh, but the seller's other deals would leave it %d; "+
				"void any of them that is a sham and run this again, or give --confirm oversold", &f.Sale, f.aloneWh(), f.SignedWh, f.DeliveredWh()))
		default:
			s.due = append(s.due, f)
		}
	}
	if !isMet {
		from, to := readings.Span()
		return s, client.ErrMalformed.Errorf("these readings cover no deal. They were read as going from %s to %s; check the file's names and times, --dates and --zone, "+
			"or give --confirm no-deals if these members sold nothing then", from.UTC().Format(time.RFC3339), to.UTC().Format(time.RFC3339))
	}
	return s, nil
}

// checkPart fails if readings for a part of a delivery may call for another amount. They may even if they are not short,
// since the ledger does not say for which part a deal was lowered.
func (f *Finding) checkPart() error {
	const cure = "keeps its amount; give readings for all of its delivery"
	switch {
	case f.ShortWh > 0:
		return client.ErrMalformed.Errorf("%v is at least %d Wh short, and %s", &f.Sale, f.ShortWh, cure)
	case f.HasReadings() && f.BilledWh < f.SignedWh:
		return client.ErrMalformed.Errorf("%v was lowered before, perhaps by a reading that these correct, and %s", &f.Sale, cure)
	}
	return nil
}

func errCut(line int) error {
	return client.ErrMalformed.Errorf("line %d: has no line end, so its last cell may have been cut short, which would change a bill; "+
		"end the line, or give --confirm whole, if the file is whole", line)
}
