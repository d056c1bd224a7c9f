// Package cli gives the project's programs one way to parse flags, take signals
// and exit.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// Run runs the command of a kong grammar that the arguments name, and returns
// the exit code. A command's Run method may take a context, which ends at the
// first interrupt; a second one ends the process.
func Run(name, description string, grammar any) int {
	ctx, stop := untilInterrupted()
	defer stop()

	parser := kong.Must(grammar, append(decimalIntegers(), kong.Name(name), kong.Description(description),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.ConfigureHelp(kong.HelpOptions{Compact: true}), kong.Help(printHelp))...)
	command, err := parse(parser, os.Args[1:])
	if err != nil {
		help := name
		if parse, ok := errors.AsType[*kong.ParseError](err); ok && parse.Context != nil && parse.Context.Selected() != nil {
			help = parse.Context.Selected().FullPath()
		}
		return misused(name, help, err)
	}
	flag, ok := grammar.(interface{ wantsDetail() bool })
	return exitCode(name, command.Run(), ok && flag.wantsDetail())
}

func untilInterrupted() (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// misused reports wrong usage, and names the command whose help says more.
func misused(name, command string, err error) int {
	fmt.Fprintf(os.Stderr, "%s: %v\nRun `%s --help` for usage.\n", name, err, command)
	return wrongUsage
}

// parse refuses an argument that is not UTF-8. The parser would replace its stray bytes,
// and so take two references or paths for the same.
func parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	for _, arg := range args {
		if !utf8.ValidString(arg) {
			return nil, fmt.Errorf("%q is not valid UTF-8", arg)
		}
	}
	// "help deal offer" means "deal offer --help".
	if len(args) > 0 && args[0] == "help" {
		args = slices.Concat(args[1:], []string{"--help"})
	}
	command, err := parser.Parse(args)
	if err != nil {
		return nil, err
	}
	return command, checkFlags(command)
}

// decimalIntegers has every integer read in base ten. The parser would take 010 for eight.
func decimalIntegers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	// The parser would take a negative number for a short flag.
	if n, err := strconv.ParseInt(ctx.Scan.Peek().String(), 10, 64); err == nil && n < 0 && ctx.Value.Tag.Has("signed") {
		ctx.Scan.PushTyped(ctx.Scan.Pop().Value, kong.FlagValueToken)
	}
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := token.String(), target.Type().Bits()
	if n, err := strconv.ParseInt(text, 10, bits); err == nil && target.CanInt() {
		target.SetInt(n)
	} else if n, err := strconv.ParseUint(text, 10, bits); err == nil && target.CanUint() {
		target.SetUint(n)
	} else {
		return fmt.Errorf("expected a decimal %v but got %q", target.Kind(), text)
	}
	return nil
}

// checkFlags refuses what the parser takes in silence: a flag that is given twice, of which the
// last would win, an empty value or zero time, which is how a variable that is not set arrives, and a
// path such as --dir=~/keys, which would make a folder named ~.
func checkFlags(command *kong.Context) error {
	given := make(map[*kong.Flag]bool)
	for _, step := range command.Path {
		flag := step.Flag
		if flag == nil || step.Resolved {
			continue
		}
		if given[flag] && !flag.IsCumulative() {
			return fmt.Errorf("--%s: is given twice", flag.Name)
		}
		given[flag] = true
		// The arguments are looked at, since the parser makes a folder of an empty path, and drops the empty end of a list.
		last := command.Args[max(len(command.Args)-len(step.Remainder())-1, 0)]
		switch {
		case last == "", last == "--"+flag.Name+"=":
			return fmt.Errorf("--%s: is empty; give it a value, or leave it out", flag.Name)
		case flag.Target.Type() == reflect.TypeFor[time.Time]() && flag.Target.Interface().(time.Time).IsZero():
			return fmt.Errorf("--%s: is the time that stands for none in some languages; give a true time, or leave it out", flag.Name)
		case flag.IsCumulative() && strings.HasSuffix(last, ","):
			return fmt.Errorf("--%s: has an empty item after its last comma", flag.Name)
		case (flag.PlaceHolder == "FILE" || flag.PlaceHolder == "DIR") && strings.HasPrefix(flag.Target.String(), "~/"):
			return fmt.Errorf("--%s: the shell did not expand the ~ in %q; write the path in full", flag.Name, flag.Target.String())
		}
	}
	return nil
}
