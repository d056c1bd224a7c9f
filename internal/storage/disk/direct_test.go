package disk

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestADirectReaderReadsAnyRangeOfAGrowingFile(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "file"), make([]byte, 2*windowSize+1234)
	rand.Read(data)
	paced := 0
	r := DirectReader{FS: OS, Pace: func(n int) error { paced += n; return nil }}
	for _, size := range []int{100, len(data)} {
		if err := os.WriteFile(path, data[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		got := make([]byte, size+1)
		if n, err := r.Open(path).ReadAt(got, 7); err != io.EOF || !bytes.Equal(got[:n], data[7:size]) {
			t.Fatalf("read %d bytes of %d: %v", n, size-7, err)
		}
	}
	if paced < len(data) {
		t.Errorf("only %d bytes were paced", paced)
	}
	f, err := OS.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, supported, _ := readDirect(f, aligned(windowSize), 0); !supported {
		t.Skip("this system cannot bypass the page cache, so only the fallback was tested")
	}
}
