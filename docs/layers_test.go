package docs

import (
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

// heights is the table of packages in architecture.md.
var heights = map[string]int{
	"base": 1, "crypto": 2, "protocol": 3, "net": 4, "storage": 4,
	"rosters": 5, "client": 6, "gateway": 6, "node": 6, "service": 7, "ops": 8, "lab": 9,
}

// layerOf returns the layer of a path in this module, or "" for a program, an example or a tool.
func layerOf(path string) string {
	first, rest, _ := strings.Cut(path, "/")
	if first == "internal" {
		layer, _, _ := strings.Cut(rest, "/")
		return layer
	}
	return map[string]string{"api": "net", "client": "client", "energy": "client", "deal": "client", "office": "client"}[first]
}

func TestImportsPointDown(t *testing.T) {
	for name, text := range files(t, ".go") {
		from := layerOf(name)
		if from == "" || strings.HasSuffix(name, "_test.go") {
			continue
		}
		if heights[from] == 0 {
			t.Errorf("%s is in none of the layers that architecture.md lists", name)
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range file.Imports {
			path, ours := strings.CutPrefix(strings.Trim(imported.Path.Value, `"`), "tidewater.example/sealed/")
			if to := layerOf(path); ours && to != from && heights[to] >= heights[from] {
				t.Errorf("%s imports %s, but %s is not below %s", name, path, to, from)
			}
		}
	}
}

// Imports point down, so this keeps the choice of gateways from knowing a Member or a roster.
func TestTheChoiceOfGatewaysLiesBelowRosters(t *testing.T) {
	const name = "internal/net/failover/race.go"
	if _, exists := files(t, ".go")[name]; !exists || heights[layerOf(name)] >= heights["rosters"] {
		t.Errorf("%s is gone, or may import the SDK's rosters", name)
	}
}
