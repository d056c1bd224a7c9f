package client

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tidewater.example/sealed/internal/base/code"
)

// Spellings lists the ways in which files and HTTP libraries write one reference: bare or in quotes, after a byte order
// mark or a space, and before a line's end or a space, with its accents composed or apart.
// The bare one is first. One that is odder than these is not among its own.
func Spellings(reference string) (all []string) {
	bare := strings.TrimFunc(reference, func(c rune) bool { return unicode.IsSpace(c) || unicode.Is(unicode.Cf, c) })
	if inner, err := strconv.Unquote(bare); err == nil && bare[0] == '"' && inner != "" {
		bare = inner
	}
	for _, bare := range slices.Compact([]string{bare, norm.NFC.String(bare), norm.NFD.String(bare)}) {
		for _, before := range []string{"", "\ufeff", " "} {
			for _, after := range []string{"", "\r", "\n", "\r\n", " ", " \r", "\t", "\u00a0"} {
				all = append(all, before+bare+after, before+strconv.Quote(bare)+after)
			}
		}
	}
	return all
}

// Spelling returns a typed reference as the outbox has stored it, or else as it is given. So a trade is stored
// under the very text that its caller gave, where every build looks for it, and is found under any other. It needs no network.
func (o *Outbox) Spelling(reference string) string {
	for _, spelling := range append([]string{reference}, Spellings(reference)...) {
		_, err := os.Lstat(o.path(spelling))
		if errors.Is(err, fs.ErrNotExist) {
			_, _, err = o.marked(spelling)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return spelling
		}
	}
	return reference
}

// respell must follow every search, since that may have found the order's reference.
func (o *Outbox) respell(ord *order) {
	if ord.Typed {
		ord.Reference = o.Spelling(ord.Reference)
	}
}

// checkSpelling refuses a new typed reference that looks like another, and would not be found under that one.
func (ord *Order) checkSpelling() error {
	if !ord.Typed {
		return nil
	}
	unseen := func(c rune) bool {
		return unicode.In(c, unicode.Cc, unicode.Cf) && !unicode.Is(unicode.Join_Control, c)
	}
	spellings := Spellings(ord.Reference)
	if bare := spellings[0]; bare != "" && !strings.ContainsFunc(bare, unseen) && slices.Contains(spellings, ord.Reference) {
		return nil
	}
	return code.Malformed.Errorf("the reference %+q has an invisible character, or much white space at an end, so it was not sent; "+
		"mend this one alone, since references that were sent before must keep their spelling", ord.Reference)
}
