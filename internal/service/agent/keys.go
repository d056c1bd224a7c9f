package agent

import (
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
)

// referenceOf returns the spelling of an Idempotency-Key under which its trade is queued or stored, or else the key itself.
func (a *Agent) referenceOf(key string) string {
	if fate, id := a.outbox.Fate(key); a.queue.waits(key) || fate != client.Unsent && id != (client.ID{}) {
		return key
	}
	spellings := client.Spellings(key)
	if i := slices.IndexFunc(spellings, a.queue.waits); i >= 0 {
		return spellings[i]
	}
	return a.outbox.Spelling(key)
}

// An unanswered record holds the key that the agent chose for a trade whose caller gave none, and left with no outcome.
// While it lasts, an equal request with no key may be that caller's repeat, and is refused.
type unanswered struct {
	Key string `json:"key"`
}

func unansweredName(content string) string { return answerName("unanswered", content) }

// lingering is how long a running agent keeps an unanswered record after it has told the outcome, perhaps to another program.
const lingering = 10 * time.Minute

// chosenKeySize is the length of the keys that the agent chooses.
var chosenKeySize = len(rand.Text())

// keyless holds the keys of unanswered records, by their names.
type keyless struct {
	untold sync.Map // those that this process has had in its queue
	told   sync.Map // those that linger
}

// chooseKey returns a key for a trade that has none, unless the request may be a repeat.
func (a *Agent) chooseKey(r *request) (string, error) {
	content := r.content()
	a.deliveries.probe(func(_ net.Conn, owed delivery) bool { return owed.content == content })
	name := unansweredName(content)
	var earlier unanswered
	if a.answers.read(name, &earlier) != nil {
		key, lingers := a.keyless.told.Load(name)
		if !lingers {
			return rand.Text(), nil
		}
		earlier.Key = key.(string)
	}
	if !a.queue.waits(earlier.Key) && !a.mayBeSaved(earlier.Key) {
		return rand.Text(), nil
	}
	p := problemOf(client.ErrReplayed.Errorf("an equal request with no %s was queued before; for its outcome give the key %s, and for a second trade a key of your own",
		keyHeader, earlier.Key))
	if fate, id := a.outbox.Fate(earlier.Key); fate == client.Saved {
		p.SavedAs = &id
		a.noteTold(name, earlier.Key)
	}
	return "", p
}

// noteUnanswered records that the caller of a trade with no key has left without an outcome.
func (a *Agent) noteUnanswered(content, key string) {
	name := unansweredName(content)
	a.keyless.untold.Store(name, key)
	if err := a.answers.replace(name, unanswered{key}); err != nil { // the answer is true all the same
		a.options.Log.Warn("a request with no key could not be recorded", "error", err)
	}
}

// noteListed records that a listing of the outbox has told which trades have left the queue.
func (a *Agent) noteListed(entries []OutboxEntry) {
	queued := make(map[string]bool, len(entries))
	for _, e := range entries {
		queued[e.Key] = e.State == stateQueued
	}
	for name, key := range a.keyless.untold.Range {
		if !queued[key.(string)] && !a.queue.waits(key.(string)) {
			a.noteTold(name.(string), key.(string))
		}
	}
}

func (a *Agent) noteTold(name, key string) {
	a.linger(name, key)
	a.dropUnanswered(name, key)
}

func (a *Agent) linger(name, key string) {
	if before, _ := a.keyless.told.Swap(name, key); before != key {
		time.AfterFunc(lingering, func() { a.keyless.told.CompareAndDelete(name, key) })
	}
}

// noteAnswered records that a trade's outcome was given under its key, which only its own caller knows.
func (a *Agent) noteAnswered(r *request) {
	if len(r.Key) == chosenKeySize {
		name := unansweredName(r.content())
		a.keyless.told.CompareAndDelete(name, r.Key)
		a.dropUnanswered(name, r.Key)
	}
}

func (a *Agent) dropUnanswered(name, key string) {
	a.keyless.untold.CompareAndDelete(name, key)
	var earlier unanswered
	if a.answers.read(name, &earlier) == nil && earlier.Key == key {
		_ = a.answers.remove(name) // or else one more request is refused
	}
}
