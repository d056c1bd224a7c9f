package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/plain"
)

// An oldRequest is one file of agent/queue, where builds before order keys kept what they had taken.
type oldRequest struct {
	OutboxEntry
	Body []byte `json:"body"` // the trade, or the offer's JSON
}

// migrateQueue moves the requests of an earlier build into the outbox, under the references that they had. If that build has
// saved one, the member's list of old references says so, and it is not saved again. A crash at any point only repeats the work.
func migrateQueue(ctx context.Context, stateDir string, outbox *client.Outbox) error {
	_ = os.RemoveAll(filepath.Join(stateDir, "owed")) // empty files, about requests with no key
	dir := filepath.Join(stateDir, "queue")
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	files, err := openRecords(dir)
	if err != nil {
		return err
	}
	tickets, err := files.names()
	if err != nil {
		return err
	}
	var moves errgroup.Group
	moves.SetLimit(maxSending) // so that they share syncs
	for _, ticket := range tickets {
		moves.Go(func() error { return migrateRequest(ctx, files, ticket, outbox) })
	}
	if err := moves.Wait(); err != nil {
		return fmt.Errorf("%w; the requests in %s must move into the outbox before the agent can start, and none is lost", err, dir)
	}
	// A file that came back after a power cut could revive a request that has failed since.
	if err := plain.SyncDir(dir); err != nil {
		return err
	}
	_ = os.Remove(dir) // somebody may have put other files there
	return nil
}

func migrateRequest(ctx context.Context, files records, ticket string, outbox *client.Outbox) error {
	var old oldRequest
	err := files.read(ticket, &old)
	if errors.Is(err, errDamaged) {
		damage := errDamaged.Errorf("an earlier build's request with the ticket %s failed its checksum; repeat it under the same Idempotency-Key", ticket)
		old = oldRequest{OutboxEntry: OutboxEntry{Key: "sealed/damaged/" + ticket, Kind: kindTrade, State: stateFailed, Error: problemOf(damage)}}
	} else if err != nil {
		return err
	}
	request, failure := old.convert(outbox.Member())
	if err := outbox.Import(ctx, request, old.QueuedAt, failure); err != nil {
		return err
	}
	return os.Remove(files.path(ticket))
}

func (old *oldRequest) convert(m *client.Member) (client.Request, *client.Failure) {
	request := client.Request{Reference: old.Key, To: old.To, Body: old.Body}
	problem := old.Error
	if old.Kind != kindTrade {
		acceptance, err := oldAcceptance(m, old.Body)
		if err == nil {
			request = acceptance
		} else if old.State != stateFailed {
			old.State, problem = stateFailed, problemOf(err)
		}
	}
	if old.State != stateFailed || problem == nil {
		return request, nil
	}
	return request, &client.Failure{Code: problem.Code, Message: problem.Message, Trade: problem.SavedAs}
}

func oldAcceptance(m *client.Member, offerJSON []byte) (client.Request, error) {
	offer, err := deal.ParseOffer(offerJSON)
	if err != nil {
		return client.Request{}, err
	}
	return offer.Request(m, "") // every earlier build accepted under the offer's reference
}
