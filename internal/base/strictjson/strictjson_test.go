package strictjson

import (
	"bytes"
	"encoding/json"
	"runtime"
	"slices"
	"testing"

	jsonv2 "github.com/go-json-experiment/json"
)

type sample struct {
	Texts  []string `json:"texts"`
	Absent []int    `json:"absent"`
	Last   int      `json:"last"`
}

func TestALargeDocumentIsCheckedToItsEndWithNoCopy(t *testing.T) {
	awkward := string(bytes.Repeat([]byte(`a \" <b> \`), 50))
	data, _ := json.MarshalIndent(sample{Texts: slices.Repeat([]string{awkward}, 2000)}, "", " ")
	allocated := func(decode func() error) int {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if err := decode(); err != nil {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	lax := allocated(func() error { return jsonv2.Unmarshal(data, new(sample)) })
	strict := allocated(func() error { return Unmarshal(data, new(sample)) })
	if strict-lax > len(data)/2 {
		t.Errorf("checking %d bytes took %d of memory", len(data), strict-lax)
	}
	if Unmarshal(bytes.Replace(data, []byte(",\n \"last\": 0"), nil, 1), new(sample)) == nil {
		t.Error("a document passed without its last field")
	}
}
