// Package apitest runs a package's tests over both ways into a gateway.
package apitest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// wayVariable, if it is set to "frames" or "connect", has the tests take only that way.
//
// By default the tests take both ways, and a benchmark does not take Connect. Set it to trace a failure, or to
// compare the ways as journal/frames.md does.
const wayVariable = "SEALED_TEST_WAY"

// BothWays is for TestMain. It runs the tests with *overHTTP false, for frames, and in a second
// process with it true, for Connect. Fuzzing, benchmarks and profiles have only the first.
func BothWays(m *testing.M, overHTTP *bool) {
	flag.Parse()
	way := os.Getenv(wayVariable)
	given := func(name string) bool { return flag.Lookup("test."+name).Value.String() != "" }
	if way != "" || slices.ContainsFunc([]string{"fuzz", "fuzzcachedir", "bench", "cpuprofile", "memprofile", "coverprofile", "list"}, given) {
		*overHTTP = way == "connect"
		os.Exit(m.Run())
	}

	ownFile := func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile=") }
	second := exec.Command(os.Args[0], slices.DeleteFunc(slices.Clone(os.Args[1:]), ownFile)...)
	var output bytes.Buffer
	second.Env, second.Stdout, second.Stderr = append(os.Environ(), wayVariable+"=connect"), &output, &output
	ended := make(chan error)
	go func() { ended <- second.Run() }()
	status := m.Run()
	if err := <-ended; err != nil {
		fmt.Printf("With %s=connect, the tests failed (%v):\n%s", wayVariable, err, &output)
		status = 1
	}
	os.Exit(status)
}
