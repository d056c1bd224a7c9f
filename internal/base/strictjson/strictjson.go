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
	"errors"
	"fmt"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"tidewater.example/sealed/internal/base/text"
)

// MaxNumber is the largest integer that JavaScript reads exactly.
const MaxNumber = 1<<53 - 1

// Unmarshal fills document, which must be a pointer to a zero value, from the whole of data.
func Unmarshal(data []byte, document any) error {
	if !bytes.HasPrefix(data, []byte("{")) { // or it has no byte order mark, and needs no copy
		data = text.Decode(data)
	}
	if err := jsonv2.Unmarshal(data, document, jsonv2.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if equalButForSpacing(data, document) {
		return nil // the usual case, which needs no copy and no sorting
	}
	written, err := json.Marshal(document)
	if err != nil {
		return err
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

// equalButForSpacing reports whether the valid JSON in spaced is what json.Marshal writes for a document, once the
// white space between its tokens is taken out. It compares piece by piece, because a roster has megabytes.
func equalButForSpacing(spaced []byte, document any) bool {
	m := &matcher{rest: spaced}
	return jsonv2.MarshalWrite(m, document, jsonv1.DefaultOptionsV1()) == nil && len(bytes.TrimSpace(m.rest)) == 0
}

// A matcher is a writer of compact JSON that fails where that differs from its own, spaced JSON.
type matcher struct {
	rest              []byte
	inString, escaped bool
}

func (m *matcher) Write(compact []byte) (int, error) {
	at := 0
	for i, b := range compact {
		for !m.inString && at < len(m.rest) && m.rest[at] <= ' ' {
			at++
		}
		if at == len(m.rest) || m.rest[at] != b {
			return i, errors.New("the documents differ")
		}
		at++
		if b == '"' && !m.escaped {
			m.inString = !m.inString
		}
		m.escaped = b == '\\' && !m.escaped
	}
	m.rest = m.rest[at:]
	return len(compact), nil
}
