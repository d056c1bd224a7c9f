package ibft

import (
	"crypto/sha256"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"slices"
	"strings"
	"testing"
)

// The model names a digest of the code that it describes. Comments and layout are left out of that.
func TestTheModelIsInStepWithTheCode(t *testing.T) {
	read := func(name string) []byte {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	source, sum := slices.Concat(read("voting.go"), read("ballots.go"), read("record.go")), sha256.New()
	var s scanner.Scanner
	s.Init(token.NewFileSet().AddFile("", -1, len(source)), source, nil, 0)
	for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
		fmt.Fprintln(sum, kind, text)
	}
	if want := fmt.Sprintf("digest: %.8x", sum.Sum(nil)); !strings.Contains(string(read("model/ibft.pml")), want) {
		t.Errorf("the voting rules have changed: bring the models into line, run `make test-ibft-model`, and then write %q in model/ibft.pml", want)
	}
}
