package officeapi

import (
	"fmt"
	"hash/crc32"
	"strings"

	"tidewater.example/sealed/internal/protocol/ledger"
)

// An Omission stands for the written-off trades without which some readings were applied, or for none if it is the zero value.
// Their set may be longer than any trade. Its bounds say where to look for one that has returned, and its checksum whether to.
type Omission struct {
	Bounds   ledger.Span
	Checksum uint32
}

const omissionFormat = "Written-off trades among %d-%d were left out [%08x]."

// OmissionOf returns that of a set.
func OmissionOf(s Set) Omission {
	if len(s) == 0 {
		return Omission{}
	}
	return Omission{ledger.Span{First: s[0].First, Last: s[len(s)-1].Last}, crc32.ChecksumIEEE([]byte(s.String()))}
}

// Holds reports whether a closing that is without some trades leaves out the same ones within the bounds.
func (o Omission) Holds(without Set) bool {
	return o == Omission{} || o == OmissionOf(without.UpTo(o.Bounds.Last).Minus(Through(o.Bounds.First-1)))
}

// Suffix returns a space and a sentence, of at most 100 bytes together, or nothing for the zero value.
func (o Omission) Suffix() string {
	if o == (Omission{}) {
		return ""
	}
	return " " + fmt.Sprintf(omissionFormat, o.Bounds.First, o.Bounds.Last, o.Checksum)
}

// omissionAfter returns the one whose Suffix follows the first marker in a text, or else the zero value.
func omissionAfter(text, marker string) (o Omission) {
	_, rest, _ := strings.Cut(text, marker)
	if !strings.HasPrefix(rest, omissionFormat[:len("Written-off")]) { // which spares most of a month's adjustments the scan
		return Omission{}
	}
	if _, err := fmt.Sscanf(rest, omissionFormat, &o.Bounds.First, &o.Bounds.Last, &o.Checksum); err != nil || o.Bounds.First == 0 || o.Bounds.First > o.Bounds.Last {
		return Omission{}
	}
	return o
}

// MeteredOmission returns the one that follows the sentence of MeteredReason.
func MeteredOmission(reason string) Omission { return omissionAfter(reason, "delivered. ") }
