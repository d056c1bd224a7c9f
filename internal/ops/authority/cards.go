package authority

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/storage/member"
)

// LoadCards reads members' cards. Each path is a file of one or more cards, or a folder of such files.
func LoadCards(paths ...string) (cards []member.SignedCard, err error) {
	for _, path := range paths {
		files, err := cardFiles(path)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			more, err := loadCardFile(file)
			if err != nil {
				return nil, err
			}
			cards = append(cards, more...)
		}
	}
	return cards, nil
}

// cardFiles returns a file's own path, or those of all that a folder holds, apart from hidden files.
// So a card is never passed over for its name, and anything else in the folder is an error.
func cardFiles(path string) (files []string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v; give a folder of members' cards", err)
	}
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), ".") {
			files = append(files, filepath.Join(path, e.Name()))
		}
	}
	if len(files) == 0 {
		return nil, code.BadConfig.Errorf("%s is empty; give a folder of members' cards", path)
	}
	return files, nil
}

// loadCardFile reads cards that follow each other, as `cat` joins them, or that stand in a JSON array.
func loadCardFile(path string) (cards []member.SignedCard, err error) {
	data, err := text.ReadFile(path, text.MaxRoster)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v; give the path of a member's card", err)
	}
	data = bytes.ReplaceAll(data, []byte("\uFEFF"), nil) // each of the joined files may have begun with one
	var values []json.RawMessage
	if json.Unmarshal(data, &values) != nil {
		values, err = splitJSON(data)
	}
	for _, value := range values {
		var card member.SignedCard
		if failure := strictjson.Unmarshal(value, &card); failure != nil {
			err = failure
			break
		}
		cards = append(cards, card)
	}
	switch {
	case err != nil && len(cards) > 0:
		return nil, code.BadConfig.Errorf("%s: what follows its card %d is not a member's card (%v); get a fresh copy", path, len(cards), err)
	case err != nil:
		return nil, code.BadConfig.Errorf("%s is not a member's card (%v); get a fresh copy", path, err)
	case len(cards) == 0:
		return nil, code.BadConfig.Errorf("%s is not a member's card (it holds none); get a fresh copy", path)
	}
	return cards, nil
}

// splitJSON returns the values that follow each other in data, as far as they are well formed.
func splitJSON(data []byte) (values []json.RawMessage, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var value json.RawMessage
		switch err := decoder.Decode(&value); {
		case err == io.EOF:
			return values, nil
		case err != nil:
			return values, err
		}
		values = append(values, value)
	}
}
