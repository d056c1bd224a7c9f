package office

import (
	"errors"
	"testing"

	"tidewater.example/sealed/client"
)

// Ten trades up to position 10 are written off. The job's numbers may be from an earlier write-off, whose trades have returned.
func TestAnOldCountStandsForNoEarlierWriteOff(t *testing.T) {
	for given, want := range map[[2]uint64]error{
		{10, 10}: nil,
		{17, 38}: client.ErrWrittenOff,
		{10, 38}: client.ErrWrittenOff,
		{17, 10}: client.ErrWrittenOff,
		{10, 0}:  client.ErrWrittenOff,
	} {
		if err := (Period{AccountedFor: given[0], AccountedThrough: given[1]}).checkExact(10, 10); !errors.Is(err, want) {
			t.Errorf("with %d trades through position %d, the error is %v", given[0], given[1], err)
		}
	}
}
