package client

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"unicode"
)

// Spellings lists the ways in which files and HTTP libraries write one reference: bare or in quotes, after a byte order
// mark or a space, and before a line's end or a space. The bare one is first. One that is odder than these is not among its own.
func Spellings(reference string) (all []string) {
	bare := strings.TrimFunc(reference, func(c rune) bool { return unicode.IsSpace(c) || c == '\ufeff' || c == '\u200b' })
	if inner, err := strconv.Unquote(bare); err == nil && bare[0] == '"' && inner != "" {
		bare = inner
	}
	for _, before := range []string{"", "\ufeff", " "} {
		for _, after := range []string{"", "\r", "\n", "\r\n", " ", " \r", "\t", "\u00a0"} {
			all = append(all, before+bare+after, before+strconv.Quote(bare)+after)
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
