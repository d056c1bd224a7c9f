package committee

import (
	"fmt"
	"strconv"
	"strings"
)

const maxPlainName = 64

// CheckName refuses a name that could pass for another, or do harm in a path, a
// terminal or a spreadsheet. The tools that admit anyone call it.
func CheckName(name string) error {
	const marks = "-_."
	odd := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && !strings.ContainsRune(marks, r)
	}
	if name == "" || len(name) > maxPlainName || strings.ContainsFunc(name, odd) || strings.ContainsAny(name[:1], marks) {
		return fmt.Errorf("is %q; use up to %d of a-z, 0-9 and %q, and begin with a letter or digit", name, maxPlainName, marks)
	}
	return nil
}

// Printable returns text from elsewhere as it is if that is safe to show, and
// otherwise quoted.
func Printable(text string) string {
	if quoted := strconv.QuoteToASCII(text); quoted != `"`+text+`"` {
		return quoted
	}
	return text
}
