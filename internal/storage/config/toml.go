package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/sealed/internal/base/text"
)

// DecodeTOML fills settings from the content of a file. It refuses a setting that is unknown or given twice.
func DecodeTOML(data []byte, settings any) error {
	data = text.Decode(data)
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s: no such setting; remove it or correct its spelling", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		if stray := runeAt(data, line, column); stray > unicode.MaxASCII {
			// The parser would name only its first byte, as if that were a letter.
			return fmt.Errorf("line %d: has the character %#U in column %d, perhaps from a pasted page; type the line again", line, stray, column)
		}
		return fmt.Errorf("line %d: %w; write each setting as name = \"value\"", line, err)
	}
	if err != nil {
		return err
	}
	var table map[string]any
	if err := toml.Unmarshal(data, &table); err != nil {
		return err
	}
	return checkTable(table)
}

// runeAt returns the character at a position that the parser reported, or 0.
func runeAt(data []byte, line, column int) rune {
	lines := bytes.Split(data, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 || column > len(lines[line-1]) {
		return 0
	}
	r, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return r
}

// checkTable refuses what decoding into a struct hides. The decoder ignores case, so of dir
// and DIR the last would win. And it cannot tell a number that is 0 from one that is left out.
func checkTable(table map[string]any) error {
	seen := make(map[string]string)
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if other, twice := seen[strings.ToLower(name)]; twice {
			return fmt.Errorf("%s: is given twice, also as %s; remove one", name, other)
		}
		seen[strings.ToLower(name)] = name
		switch value := table[name].(type) {
		case int64:
			if value == 0 {
				return fmt.Errorf("%s: is 0, which no setting takes; give a larger number, or leave an optional one out for its default", name)
			}
		case map[string]any:
			if err := checkTable(value); err != nil {
				return fmt.Errorf("%s.%w", name, err)
			}
		}
	}
	return nil
}
