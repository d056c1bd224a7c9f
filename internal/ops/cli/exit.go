package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/logqueue"
)

// Exit codes.
const (
	success    = 0
	failure    = 1
	wrongUsage = 2

	// With DetailedExit, these take the place of some failures.
	tryAgain = 75 // EX_TEMPFAIL
	inDoubt  = 76
)

// DetailedExit is a flag for a grammar to embed.
type DetailedExit struct {
	// Detailed lets a script retry only what can succeed, so set it in any script that retries. It is off by default
	// because scripts test for exit code 1, which is documented for every failure. See journal/consortium.md.
	Detailed bool `name:"detailed-exit" env:"SEALED_DETAILED_EXIT" help:"Exit with 75 if running the command again is safe and may succeed, and with 76 if it could save a trade twice."`
}

func (d *DetailedExit) wantsDetail() bool { return d.Detailed }

// passing are the refusals that time alone can end.
var passing = []code.Code{code.Unavailable, code.Overloaded, code.Unconfirmed, code.Throttled, code.StaleEpoch, code.StaleRoster, code.NoRoom}

type unrepeatableError struct{ error }

func (e unrepeatableError) Unwrap() error { return e.error }

// Unrepeatable marks the error of a command that has had its effect, or may yet, and would have it twice if it were run again.
func Unrepeatable(err error) error { return unrepeatableError{err} }

// exitCode reports how a command ended.
func exitCode(name string, err error, detailed bool) int {
	if err == nil {
		return success
	}
	if !logqueue.WasLogged(err) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
	}
	_, unrepeatable := errors.AsType[unrepeatableError](err)
	switch {
	case detailed && unrepeatable:
		return inDoubt
	case detailed && slices.Contains(passing, code.Of(err)):
		return tryAgain
	}
	return failure
}
