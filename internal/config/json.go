package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"

	"tidewater.example/sealed/internal/code"
)

// LoadJSON reads a document that people pass around. What names its kind, for errors.
func LoadJSON(path, what string, document any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return code.BadConfig.Errorf("%v; give the path of %s", err, what)
	}
	if err := ParseJSON(data, document); err != nil {
		return code.BadConfig.Errorf("%s is not %s (%v); get a fresh copy", path, what, err)
	}
	return nil
}

// ParseJSON refuses whatever a person could read in data and the program ignore.
func ParseJSON(data []byte, document any) error {
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	if err := d.Decode(document); err != nil {
		return err
	}
	if _, err := d.Token(); err != io.EOF {
		return errors.New("more follows its end")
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
