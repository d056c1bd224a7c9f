package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAStalledLogCostsLinesAndNoTime(t *testing.T) {
	for size, room := range map[int]int{16: maxQueuedLines, 1024: maxQueuedBytes / 1024} {
		bubble.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			q, line := New(writer), strings.Repeat("x", size-1)+"\n"
			io.WriteString(q, line)
			synctest.Wait() // that one is stuck in the pipe
			for range room + 7 {
				io.WriteString(q, line)
			}
			go func() {
				q.Close()
				writer.Close()
			}()
			got, _ := io.ReadAll(reader)
			rest, whole := strings.CutPrefix(string(got), strings.Repeat(line, 1+room))
			if !whole || !strings.HasSuffix(rest, `"lines":7}`+"\n") || strings.Count(rest, "\n") != 1 {
				t.Errorf("lines of %d bytes: the log ends in %q", size, rest[max(len(rest)-200, 0):])
			}
		})
	}
}
