package main

import (
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"tidewater.example/sealed/internal/storage/plain"
)

// resave FILE... saves files again as Windows does, in UTF-16 and UTF-8 by turns.
func resave(ts *testscript.TestScript, _ bool, args []string) {
	encodings := []encoding.Encoding{unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF8BOM}
	for i, name := range args {
		saved, err := encodings[i%2].NewEncoder().String(strings.ReplaceAll(ts.ReadFile(name), "\n", "\r\n"))
		ts.Check(err)
		ts.Check(plain.Replace(ts.MkAbs(name), []byte(saved)))
	}
}
