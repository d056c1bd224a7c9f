// Package rerun runs one test by itself, in a second copy of the test program.
package rerun

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Alone runs t in a new process, with these further environment variables, and with this
// process's flags apart from those of package testing. It returns all that the process printed.
func Alone(t *testing.T, env ...string) ([]byte, error) {
	cmd, err := Command(t, env...)
	if err != nil {
		return nil, err
	}
	return cmd.CombinedOutput()
}

// Command returns the process that Alone would run.
func Command(t *testing.T, env ...string) (*exec.Cmd, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	for _, arg := range os.Args[1:] {
		if !strings.HasPrefix(arg, "-test.") {
			args = append(args, arg)
		}
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), env...)
	return cmd, nil
}

// Passed reports whether the output of Alone shows that the named test ran and passed.
func Passed(name string, output []byte) bool {
	return bytes.Contains(output, []byte("--- PASS: "+name+" "))
}
