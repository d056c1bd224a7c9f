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

// A Small is a program with a few flags and commands. It does without kong, whose calls
// by reflection keep the linker from dropping any method, and so make the agent 4 MB larger.
type Small struct {
	Name, Help string
	Default    SmallCommand
	Commands   map[string]SmallCommand // by the first argument
}

// A SmallCommand is one thing that a Small does.
type SmallCommand struct {
	Flags    SmallFlags
	Required []string
	Run      func(context.Context) error
}

// SmallFlags gives each flag a function that takes up its value, or refuses it.
type SmallFlags map[string]func(value string) error

// Run is the function Run for a small program.
func (s Small) Run() int {
	command, args := s.Default, os.Args[1:]
	if len(args) > 0 && s.Commands[args[0]].Run != nil {
		command, args = s.Commands[args[0]], args[1:]
	}
	flags := flag.NewFlagSet(s.Name, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	wantsVersion := flags.Bool("version", false, "")
	switch err := command.parse(flags, args); {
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
	return exitCode(s.Name, command.Run(ctx), false)
}

func (c SmallCommand) parse(flags *flag.FlagSet, args []string) error {
	var given []string
	for name, set := range c.Flags {
		flags.Func(name, "", func(value string) error {
			if value == "" || slices.Contains(given, name) {
				return errors.New("it is empty, or given twice")
			}
			given = append(given, name)
			return set(value)
		})
	}
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	for _, name := range c.Required {
		if !slices.Contains(given, name) {
			return fmt.Errorf("--%s: is missing", name)
		}
	}
	return nil
}
