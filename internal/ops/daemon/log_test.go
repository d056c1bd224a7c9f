package daemon

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAStalledLogCostsLinesAndNoTime(t *testing.T) {
	for size, room := range map[int]int{16: maxQueuedLines, 1024: maxQueuedBytes / 1024} {
		bubble.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			q, line := newLogQueue(writer), strings.Repeat("x", size-1)+"\n"
			io.WriteString(q, line)
			synctest.Wait() // that one is stuck in the pipe
			for range room + 7 {
				io.WriteString(q, line)
			}
			go func() {
				q.close()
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

func TestTheLogSaysWhenTheCertificateRunsOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		life := 2*certificateNotice + time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), life+3*time.Hour)
		defer cancel()
		watchCertificate(ctx, time.Now().Add(life), slog.New(slog.NewTextHandler(&log, nil)))
		if got := fmt.Sprint(strings.Count(log.String(), "WARN"), strings.Count(log.String(), "ERROR")); got != "336 3" {
			t.Errorf("got these many warnings and errors: %s", got)
		}
	})
}
