package cli

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/code"
)

func TestOnlyWhatIsSafeToRepeatExitsAsWorthAnotherTry(t *testing.T) {
	for err, want := range map[error]int{
		fmt.Errorf("asking: %w", code.Overloaded.Errorf("later")): tryAgain,
		Unrepeatable(code.Unavailable.Errorf("it may be saved")):  inDoubt,
		code.NotAuthorized.Errorf("never"):                        failure,
		errors.New("a full disk"):                                 failure,
	} {
		if got, plain := exitCode("test", err, true), exitCode("test", err, false); got != want || plain != failure {
			t.Errorf("%v: exits with %d, and by default with %d", err, got, plain)
		}
	}
}
