package settle

import (
	"errors"
	"iter"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

// CheckLost asks again for the trades that the file has as written off. It fails if one can be rebuilt by now, since it is too late to add it.
// A trade whose block is out of reach, as in an archive that is down, cannot be rebuilt either, so its line stands.
func (f *File) CheckLost(trades func(client.Span) iter.Seq2[*client.Trade, error]) error {
	for _, span := range f.Lost {
		for t, err := range trades(span) {
			if errors.Is(err, client.ErrUnavailable) {
				break
			} else if err != nil {
				return err
			}
			if !t.WrittenOff {
				return code.WrittenOff.Errorf("%s has trade %d as written off, and it has been recovered since; settle from there into a new file, or leave it out with a higher --from", f.file.Name(), t.Position)
			}
		}
	}
	return nil
}
