package settle

import (
	"errors"
	"iter"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// CheckLost asks again for the trades that the file has as written off. It fails if one can be rebuilt by now, since it is too late to add it.
// It returns the spans about which it got no answer, as when their archives are down. The file can be added to, but is not known to be right.
func (f *File) CheckLost(trades func(client.Span) iter.Seq2[*client.Trade, error]) (unknown ledger.Spans, _ error) {
	for _, span := range f.Lost {
		for t, err := range trades(span) {
			if errors.Is(err, client.ErrUnavailable) {
				unknown = unknown.With(span)
				break
			} else if err != nil {
				return nil, err
			}
			if !t.WrittenOff {
				return nil, code.WrittenOff.Errorf("%s has trade %d as written off, and it has been recovered since; settle from there into a new file, or leave it out with a higher --from", f.file.Name(), t.Position)
			}
		}
	}
	return unknown, nil
}
