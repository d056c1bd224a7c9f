package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// printHelp is the parser's own help, under a usage line that shows choices.
func printHelp(options kong.HelpOptions, ctx *kong.Context) error {
	if command := ctx.Selected(); command != nil {
		if _, err := fmt.Fprintf(ctx.Stdout, "Usage: %s %s\n", ctx.Model.Name, usage(command)); err != nil {
			return err
		}
		options.NoAppSummary = true
	}
	return kong.DefaultHelpPrinter(options, ctx)
}

// usage writes required flags that exclude each other as (--sell | --buy). The parser would list them as if all were needed.
func usage(command *kong.Node) string {
	var choices [][]string
	groups := map[string]int{} // the index in choices
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if !flag.Required {
			continue
		}
		group := strings.Join(flag.Xor, ",")
		if i, ok := groups[group]; ok && group != "" {
			choices[i] = append(choices[i], flag.Summary())
			continue
		}
		groups[group] = len(choices)
		choices = append(choices, []string{flag.Summary()})
	}
	required := make([]string, len(choices))
	for i, choice := range choices {
		if required[i] = strings.Join(choice, " | "); len(choice) > 1 {
			required[i] = "(" + required[i] + ")"
		}
	}
	return strings.Replace(command.Summary(), command.FlagSummary(true), strings.Join(required, " "), 1)
}
