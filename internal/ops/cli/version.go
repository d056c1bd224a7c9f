package cli

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"tidewater.example/sealed/internal/protocol/committee"
)

// Release is the number of the release that this source is, or leads up to. The changelog's first entry and the
// TypeScript package have the same number, and tools/dist reads it here.
const Release = "0.4.2"

// A VersionFlag prints the program's release and commit, and exits.
type VersionFlag bool

// BeforeReset is called by kong as soon as it meets the flag, so that no command is needed.
func (VersionFlag) BeforeReset(app *kong.Kong) error {
	fmt.Fprintln(app.Stdout, version(app.Model.Name))
	app.Exit(0)
	return nil
}

func version(program string) string {
	var commit string
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
		}
	}
	return fmt.Sprintf("%s %s, commit %s, protocol up to version %d", program, Release, cmp.Or(commit, "unknown"), committee.NodeVersion)
}
