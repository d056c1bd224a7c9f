package main

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"tidewater.example/sealed/internal/protocol/committee"
)

type versionFlag bool

// BeforeReset is called by kong as soon as it meets the flag, so that no command is needed.
func (versionFlag) BeforeReset(app *kong.Kong) error {
	var release, commit string
	if build, ok := debug.ReadBuildInfo(); ok {
		release = build.Main.Version
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
		}
	}
	fmt.Fprintf(app.Stdout, "sealed %s, commit %s, protocol up to version %d\n", cmp.Or(release, "(devel)"), cmp.Or(commit, "unknown"), committee.Version)
	app.Exit(0)
	return nil
}
