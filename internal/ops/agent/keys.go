package agent

import (
	"context"
	"crypto/rand"
	"strconv"

	"tidewater.example/sealed/client"
)

// An unanswered record holds the key that the agent chose for a trade whose caller gave none, and left with no outcome.
type unanswered struct {
	Key string `json:"key"`
}

func unansweredName(r *request) string { return answerName("unanswered", r.content()) }

// referenceOf returns the reference of a trade that comes with an Idempotency-Key, or with none.
func (a *Agent) referenceOf(ctx context.Context, r *request, key string) (string, error) {
	if key == "" {
		var earlier unanswered
		if a.answers.read(unansweredName(r), &earlier) == nil && (a.queue.waits(earlier.Key) || a.mayBeSaved(earlier.Key)) {
			return "", client.ErrReplayed.Errorf("an equal request with no %s was queued before; for its outcome give the key %s, and for a second trade a key of your own",
				keyHeader, earlier.Key)
		}
		return rand.Text(), nil
	}
	// Some HTTP libraries put the key in quotes. Those are part of it only if a trade was made so before.
	bare, err := strconv.Unquote(key)
	if err != nil || key[0] != '"' || bare == "" || a.queue.waits(key) {
		return key, nil
	}
	if a.mayBeSaved(key) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if fate, err := a.outbox.LearnFate(ctx, key); fate != client.Unsent {
			return key, err
		}
	}
	return bare, checkKey(bare)
}

// chosenKeySize is the length of the keys that the agent chooses.
var chosenKeySize = len(rand.Text())

// noteAnswer remembers a trade with no key from when its caller leaves without an outcome, until somebody has had that.
func (a *Agent) noteAnswer(r *request, key string, queued, ended bool) {
	var earlier unanswered
	var err error
	if key == "" && queued {
		err = a.answers.replace(unansweredName(r), unanswered{r.Key})
	} else if ended && len(key) == chosenKeySize && a.answers.read(unansweredName(r), &earlier) == nil && earlier.Key == key {
		err = a.answers.remove(unansweredName(r))
	}
	if err != nil { // the answer is true all the same
		a.options.Log.Warn("a request with no key could not be recorded", "error", err)
	}
}
