package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
)

// A Small is a program with a few flags and no commands. It does without kong, whose calls
// by reflection keep the linker from dropping any method, and so make the agent 4 MB larger.
type Small struct {
	Name, Help string
	Flags      map[string]func(value string) error // each takes up its flag's value, or refuses it
	Required   []string
}

// Run is the function Run for a small program.
func (s Small) Run(run func(context.Context) error) int {
	flags := flag.NewFlagSet(s.Name, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	wantsVersion := flags.Bool("version", false, "")
	switch err := s.parse(flags); {
	case errors.Is(err, flag.ErrHelp):
		fmt.Println(s.Help)
		return success
	case *wantsVersion:
		fmt.Println(version(s.Name))
		return success
	case err != nil:
		return misused(s.Name, s.Name, err)
	}
	ctx, stop := untilInterrupted()
	defer stop()
	return exitCode(s.Name, run(ctx), false)
}

func (s Small) parse(flags *flag.FlagSet) error {
	var given []string
	for name, set := range s.Flags {
		flags.Func(name, "", func(value string) error {
			if value == "" || slices.Contains(given, name) {
				return errors.New("it is empty, or given twice")
			}
			given = append(given, name)
			return set(value)
		})
	}
	if err := flags.Parse(os.Args[1:]); err != nil {
		return err
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	for _, name := range s.Required {
		if !slices.Contains(given, name) {
			return fmt.Errorf("--%s: is missing", name)
		}
	}
	return nil
}
