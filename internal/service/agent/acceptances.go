package agent

import (
	"errors"
	"io/fs"
	"slices"

	"tidewater.example/sealed/client"
)

// An acceptor is the record of which request is accepting an offer. Once the trade is saved, its ID says whose it is.
type acceptor struct {
	Key string `json:"key"` // empty if the request had none, and then no repeat is known for one

	InID bool `json:"in_id,omitempty"` // false if an earlier build took the request
}

// errAcceptedBefore refuses a second acceptance.
var errAcceptedBefore = client.ErrReplayed.Errorf("another request is accepting this offer, which counts once; repeat that one for the outcome")

// claim makes a key the one under which an offer is accepted, or returns errAcceptedBefore. The claim of
// a request that was withdrawn, or failed unsent, has lapsed. The caller holds both of its locks until it has queued its request.
func (a *Agent) claim(reference, key string) error {
	name := answerName("acceptor", reference)
	var first acceptor
	err := a.answers.read(name, &first)
	queued, unclaimed := a.queue.waits(reference), errors.Is(err, fs.ErrNotExist)
	fate, id := a.outbox.Fate(reference) // after the queue, which an entry leaves once it is saved
	switch {
	case err == nil && key != "" && slices.Contains(client.Spellings(key), client.Spellings(first.Key)[0]):
		return a.bindKey(key, reference)
	case (unclaimed || errors.Is(err, errDamaged)) && a.answers.has("accept", key, reference) && (queued || fate != client.Unsent):
		return nil
	case fate == client.Saved && id.Undated():
		return errAcceptedBefore
	case fate == client.Unsent && !queued:
	case unclaimed && fate == client.InDoubt && !queued: // another program began it
	case unclaimed && key != "" && a.outbox.Recovered(reference): // the claim was lost with the slip
	case err == nil || unclaimed || errors.Is(err, errDamaged):
		return errAcceptedBefore
	default:
		return err
	}
	if err := a.bindKey(key, reference); err != nil {
		return err
	}
	return a.answers.replace(name, acceptor{Key: key, InID: true})
}

// claimDecides reports whether the request that has claimed an offer is the first, whatever the trade's ID says.
// That is so if an earlier build took the request or made the trade, since those put no key into the ID.
func (a *Agent) claimDecides(reference string, id client.ID) bool {
	var first acceptor
	_ = a.answers.read(answerName("acceptor", reference), &first) // e4252846 wrote none
	return !first.InID || !id.Undated()
}

// callerOf returns the bare key of an acceptance, with its accents as the first request wrote them.
func (a *Agent) callerOf(reference, key string) string {
	var first acceptor
	_ = a.answers.read(answerName("acceptor", reference), &first) // there may be none
	spellings := client.Spellings(key)
	return spellings[max(slices.Index(spellings, client.Spellings(first.Key)[0]), 0)]
}

func (a *Agent) acceptedWithNoKey(reference string) bool {
	var first acceptor
	return a.answers.read(answerName("acceptor", reference), &first) == nil && first.Key == ""
}

// bindKey gives a key to the acceptance of one offer. It is free again if that was withdrawn, or failed unsent.
func (a *Agent) bindKey(key, reference string) error {
	if key == "" {
		return nil
	}
	var first answer
	name, err := a.answers.find("accept", key, &first)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged):
	case err != nil:
		return err
	case first.Request == fingerprint(reference):
		return nil
	case first.Reference == "" || a.queue.waits(first.Reference) || a.mayBeSaved(first.Reference):
		return errKeyTaken(key)
	}
	return a.answers.replace(name, answer{Request: fingerprint(reference), Reference: reference})
}
