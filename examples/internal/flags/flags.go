// Package flags reads the examples' arguments strictly, since a sale cannot be taken back.
package flags

import (
	"errors"
	"flag"
	"fmt"
	"strconv"
)

// Parse is set.Parse, without its three silent mistakes: it would take 010 for eight,
// let the last of two values win, and ignore everything from a stray word on.
func Parse(set *flag.FlagSet, args []string) error {
	set.VisitAll(func(f *flag.Flag) { f.Value = &strict{value: f.Value} })
	if err := set.Parse(args); err != nil {
		return err
	}
	if set.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", set.Arg(0))
	}
	return nil
}

type strict struct {
	value flag.Value
	given bool
}

func (s *strict) String() string {
	if s.value == nil {
		return ""
	}
	return s.value.String()
}

func (s *strict) Set(text string) error {
	if s.given {
		return errors.New("the flag is given twice")
	}
	s.given = true
	switch s.value.(flag.Getter).Get().(type) {
	case int64, uint64:
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return errors.New("expected a decimal integer of at most 63 bits")
		}
		text = strconv.FormatInt(n, 10)
	}
	return s.value.Set(text)
}
