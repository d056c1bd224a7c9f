// Package knownbug runs the tests of open bugs, which are expected to fail.
//
// Such a test asserts what the system should do, like any other. Its body runs in a second copy of
// the test program, so it may fail in any way, even by a panic. The test passes if the body fails
// with the bug's symptom, and fails if the body passes or fails without it:
//
//	func TestReadsSurviveAFullDisk(t *testing.T) {
//		knownbug.Fails(t, 44, `cannot be read`, func(t *testing.T) { … })
//	}
//
// To see the body fail as an ordinary test, set SEALED_KNOWN_BUGS=fail. Once the bug is fixed,
// take the wrapper away.
package knownbug

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/rerun"
)

const (
	// modeVariable, if it is "fail", has each body run as an ordinary test.
	//
	// Set it while fixing a bug, to see the bug's own failure. As a default it would let every open bug fail the
	// build. See docs/testing.md.
	modeVariable = "SEALED_KNOWN_BUGS"

	// reportVariable names a file that gains a line for each test. Go prints nothing of a test that
	// passes, so `make test` prints this file.
	reportVariable = "SEALED_KNOWN_BUGS_REPORT"
)

// Fails runs a test that fails in every run because of the bug with that number in journal/bugs.
// The regular expression symptom must match its failure and nothing else that it prints.
// Fails must be all that the test does, apart from calling t.Parallel first.
func Fails(t *testing.T, bug int, symptom string, body func(*testing.T)) {
	t.Helper()
	run(t, expectation{bug: bug, symptom: regexp.MustCompile(symptom)}, body)
}

// SometimesFails is like Fails, for a bug that shows only in some runs. The body may also pass.
func SometimesFails(t *testing.T, bug int, symptom string, body func(*testing.T)) {
	t.Helper()
	run(t, expectation{bug: bug, symptom: regexp.MustCompile(symptom), intermittent: true}, body)
}

type expectation struct {
	bug          int
	symptom      *regexp.Regexp
	intermittent bool
}

func run(t *testing.T, e expectation, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(modeVariable) == "fail" {
		body(t)
		return
	}
	output, err := rerun.Alone(t, modeVariable+"=fail")
	var exit *exec.ExitError
	if err != nil && !errors.As(err, &exit) {
		t.Fatalf("running the test of bug %d: %v", e.bug, err)
	}
	verdict, expected := e.judge(t.Name(), output, err != nil)
	line := fmt.Sprintf("bug %d: %s %s", e.bug, t.Name(), verdict)
	if err := report(line); err != nil {
		t.Errorf("reporting on bug %d: %v", e.bug, err)
	}
	if !expected {
		t.Fatalf("%s\n%s", line, output)
	}
	t.Logf("%s: %s", line, e.symptom.Find(output))
}

// judge says how a run of the named test ended, and whether that is what the bug leads one to expect.
func (e expectation) judge(name string, output []byte, failed bool) (verdict string, expected bool) {
	raced, hung := bytes.Contains(output, []byte("WARNING: DATA RACE")), bytes.Contains(output, []byte("panic: test timed out"))
	switch {
	case failed && e.symptom.Match(output) && !raced && !hung:
		return "failed, as expected", true
	case failed:
		return "FAILED FOR ANOTHER REASON", false
	case !rerun.Passed(name, output):
		return "DID NOT RUN", false
	case e.intermittent:
		return "passed this time; it is expected to fail only in some runs", true
	default:
		return "PASSED, BUT IS EXPECTED TO FAIL", false
	}
}

func report(line string) error {
	name := os.Getenv(reportVariable)
	if name == "" {
		return nil
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
