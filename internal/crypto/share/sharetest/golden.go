package sharetest

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// Golden fails unless a file in testdata holds exactly these vectors, and returns
// them as read from it. After a deliberate change of format, set UPDATE_VECTORS=1.
func Golden[T any](t *testing.T, name string, vectors []T) (read []T) {
	t.Helper()
	path := filepath.Join("testdata", name)
	want, err := json.MarshalIndent(vectors, "", "\t")

	// UPDATE_VECTORS=1 writes the vectors anew. Set it only after a deliberate change of format, since any other
	// change should fail the test.
	if want = append(want, '\n'); err == nil && os.Getenv("UPDATE_VECTORS") == "1" {
		err = os.WriteFile(path, want, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	got, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is not what this build makes: %v", path, err)
	}
	if err := json.Unmarshal(got, &read); err != nil {
		t.Fatal(err)
	}
	return read
}
