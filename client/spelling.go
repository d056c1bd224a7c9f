package client

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Spellings lists the ways in which files and HTTP libraries write one reference: bare or in quotes, after a byte order
// mark or a space, and before a line's end or a space, with its accents composed or apart.
// The bare one is first. One that is odder than these is not among its own.
// Builds before version 4 stored a reference as it was given, so the list of old references is asked for each.
func Spellings(reference string) (all []string) {
	bare := strings.TrimFunc(reference, isPadding)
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
