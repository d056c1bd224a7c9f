package strictjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/sealed/internal/base/text"
)

// UnmarshalHandwritten is Unmarshal for a document that a person writes and nobody signs. Fields may
// be left out, and numbers spelt in any way. It still refuses a field that is repeated, unknown, in
// another case or null, since each of those would change or drop a setting in silence.
func UnmarshalHandwritten(data []byte, document any) error {
	data = text.Decode(data)
	if err := checkTokens(data); err != nil {
		return err
	}
	err := jsonv2.Unmarshal(data, document, jsonv2.RejectUnknownMembers(true))
	if bad, ok := errors.AsType[*jsonv2.SemanticError](err); ok && bad.Err == jsonv2.ErrUnknownName {
		return fmt.Errorf("unknown field %q at %s; check its spelling and case", bad.JSONPointer.LastToken(), bad.JSONPointer)
	}
	return err
}

// checkTokens checks that data is one JSON value, with no null in it.
func checkTokens(data []byte) error {
	tokens := jsontext.NewDecoder(bytes.NewReader(data))
	for {
		token, err := tokens.ReadToken()
		switch {
		case err == io.EOF:
			return errors.New("it is empty")
		case err != nil:
			return err
		case token.Kind() == 'n':
			return fmt.Errorf("%q is null; give it a value, or leave it out", tokens.StackPointer())
		case tokens.StackDepth() > 0:
		case len(bytes.TrimSpace(data[tokens.InputOffset():])) > 0:
			return errors.New("text follows the closing brace")
		default:
			return nil
		}
	}
}
