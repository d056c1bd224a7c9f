package read

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// WrittenOff returns the results of a job that could not be read, if the proven spans
// cover every one of its trades. Otherwise it returns nil, and the failure stands.
func (j *Job) WrittenOff(spans ledger.Spans) []Result {
	results := slices.Clone(j.trades)
	for i := range results {
		r := &results[i]
		if !spans.Covers(ledger.Span{First: r.Position, Last: r.Position}) {
			return nil
		}
		r.Err = code.WrittenOff.Errorf("trade %d is saved, but cannot be rebuilt, and the authority has written it off as lost", r.Position)
	}
	return results
}
