package office

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
)

// The trades from 1 to 10 are written off. The job's positions may be from an earlier write-off, whose trades have returned.
func TestAnOldCountStandsForNoEarlierWriteOff(t *testing.T) {
	s := &Summary{AsOf: 50, Lacks: "1-10"}
	for without, want := range map[Positions]error{
		"1-10":       nil,
		"22-38":      client.ErrWrittenOff,
		"29-38":      client.ErrWrittenOff,
		"1-10,22-28": client.ErrWrittenOff,
		"2-10":       client.ErrWrittenOff,
		"10":         client.ErrWrittenOff,
	} {
		if err := (Period{Without: without}).CheckLosses(s, Positions("1-10,22-38").set(), false); !errors.Is(err, want) {
			t.Errorf("without %s, the error is %v", without, err)
		}
	}
}

// The ledger has written off 2 and 3. An answer passes only if it leaves out exactly what the caller has named, and that is all that the office lacks.
func TestEveryClosingIsHeldToWhatIsLackedAndWrittenOff(t *testing.T) {
	for _, c := range []struct {
		given  bool
		lacks  Positions
		passes string
	}{
		{false, None, "[] [none]"}, {false, "2", "[2]"}, {false, "2-3", "[2-3]"}, {false, "9", "[] [none]"},
		{true, None, "[none] [2] [3] [2-3]"}, {true, "2", "[2] [2-3]"}, {true, "2-3", "[2-3]"},
	} {
		var passes []string
		for _, without := range []Positions{"", None, "1", "2", "3", "1-2", "2-3", "2-4", "9"} {
			err := closing{position: 5, given: c.given, without: without}.check(c.lacks.set(), Positions("2-3,9").set())
			if err == nil {
				passes = append(passes, "["+string(without)+"]")
			} else if !errors.Is(err, client.ErrWrittenOff) {
				t.Errorf("without %q, the error is %v", without, err)
			}
		}
		if got := strings.Join(passes, " "); got != c.passes {
			t.Errorf("for %+v, these pass: %s", c, got)
		}
	}
}

func TestAClosedPeriodIsNotAdvisedToLeaveOutWhatOneOfficeLacks(t *testing.T) {
	err := Period{AsOf: 40, Without: None}.CheckLosses(&Summary{AsOf: 40, Lacks: "1-9"}, nil, false)
	if !errors.Is(err, client.ErrWrittenOff) || strings.Contains(err.Error(), "--without 1-9") {
		t.Errorf("the error is %v", err)
	}
}

func TestTheAnswerOfAnEarlierOfficeIsRefused(t *testing.T) {
	if err := (&Summary{AsOf: 1}).check(); !errors.Is(err, client.ErrBadConfig) {
		t.Errorf("the error is %v", err)
	}
}
