package books

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestACrowdSharesAQuestionThatIsNewerThanItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFresh(func() (time.Time, error) {
			defer time.Sleep(time.Second)
			return time.Now(), nil
		})
		var callers sync.WaitGroup
		for range 1000 {
			came := time.Now()
			callers.Go(func() {
				if asked, _ := f.get(t.Context()); asked.Before(came) {
					t.Errorf("a caller got an answer that is %v older than itself", came.Sub(asked))
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if f.asked.Load() != 2 {
			t.Errorf("there were %d questions", f.asked.Load())
		}
	})
}
