package config

import (
	"encoding/json"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/text"
)

// LoadJSON reads a document that people pass around. What names its kind, for errors.
func LoadJSON(path, what string, limit int64, document any) error {
	data, err := text.ReadBytes(path, limit)
	if err != nil {
		return code.BadConfig.Errorf("%v; give the path of %s", err, what)
	}
	if err := strictjson.Unmarshal(data, document); err != nil {
		return code.BadConfig.Errorf("%s is not %s (%v); get a fresh copy", path, what, err)
	}
	return nil
}

// JSON returns a document as people read it.
func JSON(document any) []byte {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}
