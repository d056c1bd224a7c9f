package agent

import (
	"errors"
	"io/fs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// An acceptor is the record of which request accepted an offer. Only that one is ever answered with 200.
type acceptor struct {
	Key string `json:"key"` // empty if the request had none, and then no repeat is known for one
}

// errAcceptedBefore refuses a second acceptance.
var errAcceptedBefore = client.ErrReplayed.Errorf("another request has accepted this offer, which counts once; repeat that one for its outcome")

// claim makes a key the one under which an offer is accepted, or returns errAcceptedBefore. The claim of
// a request that was withdrawn, or failed unsent, has lapsed. The caller holds a.accepting until it has queued its request.
func (a *Agent) claim(reference, key string) error {
	name := answerName("acceptor", reference)
	var first acceptor
	err := a.answers.read(name, &first)
	queued, unclaimed := a.queue.waits(reference), errors.Is(err, fs.ErrNotExist)
	fate, _ := a.outbox.Fate(reference) // after the queue, which an entry leaves once it is saved
	switch {
	case err == nil && key != "" && first.Key == key:
		return nil
	case fate == client.Unsent && !queued:
	case unclaimed && fate == client.InDoubt && !queued: // another program began it
	case (unclaimed || errors.Is(err, errDamaged)) && a.answers.has("accept", key, reference):
	case err == nil || unclaimed || errors.Is(err, errDamaged):
		return errAcceptedBefore
	default:
		return err
	}
	if _, err := a.answers.once("accept", key, reference, func() (*deal.Offer, error) { return nil, nil }); err != nil {
		return err
	}
	return a.answers.replace(name, acceptor{key})
}
