package main

import (
	"context"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/ops/cli"
	"tidewater.example/sealed/internal/ops/enroll"
	"tidewater.example/sealed/internal/protocol/committee"
)

// enrollment returns the commands that prepare a profile.
func (c *command) enrollment() map[string]cli.SmallCommand {
	var genesis, roster, name string
	setPath := func(to *string) func(string) error {
		return func(path string) (err error) {
			*to, err = filepath.Abs(path) // the profile would take a relative one from its own folder
			return err
		}
	}
	setName := func(given string) error {
		name = given
		return committee.CheckName(name)
	}
	return map[string]cli.SmallCommand{
		"init": {
			Flags: cli.SmallFlags{"profile": c.setProfile, "genesis": setPath(&genesis), "roster": setPath(&roster)}, Required: []string{"profile"},
			Run: func(context.Context) error { return enroll.Init(c.Profile, genesis, roster, os.Stderr) },
		},
		"card": {
			Flags: cli.SmallFlags{"profile": c.setProfile, "name": setName}, Required: []string{"profile", "name"},
			Run: func(context.Context) error { return enroll.Card(c.Profile, name, os.Stdout) },
		},
		"replace-key": {
			Flags: cli.SmallFlags{"profile": c.setProfile}, Required: []string{"profile"},
			Run: func(context.Context) error { return enroll.ReplaceKey(c.Profile, os.Stderr) },
		},
	}
}
