// Package strictjson decodes the JSON documents that people pass around and sign,
// so that every parser, and every person, reads the same thing in them.
//
// It has one rule: a document must be the same JSON value as the one that this
// program would write for what it has read. Only the encoding that a byte order mark
// names, spacing, the order of fields and the escapes in strings may differ. So a field
// that is repeated, unknown, missing or in another case is refused, and so is a second
// spelling of a key or a number.
package strictjson

import (
	"bytes"
	"encoding/json"
	"fmt"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/sealed/internal/base/text"
)

// MaxNumber is the largest integer that JavaScript reads exactly.
const MaxNumber = 1<<53 - 1

// Unmarshal fills document, which must be a pointer to a zero value, from the whole of data.
func Unmarshal(data []byte, document any) error {
	data = text.Decode(data)
	if err := jsonv2.Unmarshal(data, document, jsonv2.RejectUnknownMembers(true)); err != nil {
		return err
	}
	written, err := json.Marshal(document)
	if err != nil {
		return err
	}
	if equalButForSpacing(data, written) {
		return nil // the usual case, which needs no copy and no sorting
	}
	given, want := jsontext.Value(bytes.Clone(data)), jsontext.Value(written)
	for _, v := range []*jsontext.Value{&given, &want} {
		if err := v.Canonicalize(jsontext.CanonicalizeRawInts(false)); err != nil {
			return err
		}
	}
	if bytes.Equal(given, want) {
		return nil
	}
	at := 0
	for at < min(len(given), len(want)) && given[at] == want[at] {
		at++
	}
	near := func(v []byte) string { return string(v[max(at-20, 0):min(at+20, len(v))]) }
	return fmt.Errorf("it has %q where %q belongs", near(given), near(want))
}

// equalButForSpacing reports whether the valid JSON in spaced is compact, once the
// white space between its tokens is taken out.
func equalButForSpacing(spaced, compact []byte) bool {
	inString, escaped := false, false
	for _, b := range spaced {
		if !inString && b <= ' ' {
			continue
		}
		if len(compact) == 0 || compact[0] != b {
			return false
		}
		compact = compact[1:]
		if b == '"' && !escaped {
			inString = !inString
		}
		escaped = b == '\\' && !escaped
	}
	return len(compact) == 0
}
