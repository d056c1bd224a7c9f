// Package apitest runs a package's tests over both ways into a gateway.
package apitest

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

// BothWays is for TestMain. It runs the tests with *overHTTP false, for frames, and then
// again with it true, for Connect. Fuzzing and profiling have only the first run.
func BothWays(m *testing.M, overHTTP *bool) {
	status := m.Run()
	given := func(name string) bool { return flag.Lookup(name).Value.String() != "" }
	if status == 0 && !given("test.fuzz") && !given("test.cpuprofile") && !given("test.list") {
		fmt.Println("Once more, over Connect:")
		*overHTTP = true
		status = m.Run()
	}
	os.Exit(status)
}
