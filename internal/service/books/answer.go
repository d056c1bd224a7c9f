package books

import (
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

// An answerWriter writes the frames of one answer, and heartbeats between them until it is closed.
type answerWriter struct {
	mu      sync.Mutex
	frames  *json.Encoder
	closed  chan struct{}
	beating sync.WaitGroup
}

// newAnswerWriter sends a heartbeat only while working holds, so that a caller's timeout runs while the database hangs.
func newAnswerWriter(w http.ResponseWriter, working func() bool) *answerWriter {
	w.Header().Set("Content-Type", "application/jsonl")
	w = deadlineWriter{w, http.NewResponseController(w)}
	a := &answerWriter{frames: json.NewEncoder(w), closed: make(chan struct{})}
	a.beating.Go(func() {
		for ticks := time.Tick(officeapi.Heartbeat); ; {
			select {
			case <-a.closed:
				return
			case <-ticks:
			}
			if !working() {
				continue
			}
			a.mu.Lock()
			io.WriteString(w, "\n")
			http.NewResponseController(w).Flush()
			a.mu.Unlock()
		}
	})
	return a
}

func (a *answerWriter) write(frame any) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.frames.Encode(frame)
}

func (a *answerWriter) close() {
	close(a.closed)
	a.beating.Wait()
}

// A deadlineWriter gives each write a deadline of its own, since an answer may be long, and may come after a long wait.
type deadlineWriter struct {
	http.ResponseWriter
	control *http.ResponseController
}

func (w deadlineWriter) Write(p []byte) (int, error) {
	if err := w.control.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
