package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const specimenVariable = "SEALED_KNOWN_BUGS_SPECIMEN"

var specimens = map[string]struct {
	mark    func(*testing.T, int, string, func(*testing.T))
	body    func(*testing.T)
	passes  bool
	verdict string
}{
	"fails":             {Fails, func(t *testing.T) { t.Fatal("a trade is lost") }, true, "failed, as expected"},
	"panics":            {Fails, func(*testing.T) { panic("a trade is lost") }, true, "failed, as expected"},
	"passes":            {Fails, func(*testing.T) {}, false, "PASSED, BUT"},
	"fails otherwise":   {Fails, func(t *testing.T) { t.Fatal("no such file") }, false, "ANOTHER REASON"},
	"skips":             {Fails, (*testing.T).SkipNow, false, "DID NOT RUN"},
	"rare, and passes":  {SometimesFails, func(*testing.T) {}, true, "only in some runs"},
	"rare, and fails":   {SometimesFails, func(t *testing.T) { t.Fatal("a trade is lost") }, true, "failed, as expected"},
	"rare, but differs": {SometimesFails, func(t *testing.T) { t.Fatal("no such file") }, false, "ANOTHER REASON"},
}

// Each specimen runs in a process of its own, since some must fail.
func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	if specimen, ok := specimens[os.Getenv(specimenVariable)]; ok {
		specimen.mark(t, 7, "trade is lost", specimen.body)
		return
	}
	for name, specimen := range specimens {
		file := filepath.Join(t.TempDir(), "report")
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), specimenVariable+"="+name, reportVariable+"="+file, modeVariable+"=")
		output, err := cmd.CombinedOutput()
		if (err == nil) != specimen.passes {
			t.Errorf("the test that %s ended with %v:\n%s", name, err, output)
		}
		line, err := os.ReadFile(file)
		if !strings.HasPrefix(string(line), "bug 7: "+t.Name()) || !strings.Contains(string(line), specimen.verdict) {
			t.Errorf("the test that %s was reported as %q (%v), want %q", name, line, err, specimen.verdict)
		}
	}
}

func TestTheSymptomExcusesNoRaceAndNoHang(t *testing.T) {
	e := expectation{bug: 7, symptom: regexp.MustCompile("trade is lost")}
	for _, rest := range []string{"WARNING: DATA RACE", "panic: test timed out after 9m0s"} {
		if verdict, expected := e.judge("TestX", []byte("a trade is lost\n"+rest), true); expected {
			t.Errorf("with %q, the test %s", rest, verdict)
		}
	}
}
