package agent

import (
	"errors"
	"io/fs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/plain"
)

// answers remembers the Idempotency-Keys of the operations on deals. Those of plain trades are the SDK's references.
type answers struct{ records }

// An answer is what the first request under a key asked for, and the offer that it got, if any.
type answer struct {
	Request string      `json:"request"` // a fingerprint
	Offer   *deal.Offer `json:"offer,omitempty"`

	Reference string `json:"reference,omitempty"` // of the offer that it accepts
}

func answerName(operation, key string) string { return fingerprint([]string{operation, key}) }

// once returns what propose gave for the first request under a key. A request that fails does not use up its key.
func (s answers) once(operation, key string, request any, propose func() (*deal.Offer, error)) (*deal.Offer, error) {
	if key == "" {
		offer, err := propose()
		return offer, err
	}
	name, asked := answerName(operation, key), fingerprint(request)
	var first answer
	err := s.read(name, &first)
	if errors.Is(err, fs.ErrNotExist) {
		var offer *deal.Offer
		offer, err = propose()
		if err == nil {
			err = s.create(name, answer{Request: asked, Offer: offer})
		}
		if !errors.Is(err, fs.ErrExist) {
			return offer, err
		}
		err = s.read(name, &first)
	}
	if err != nil {
		return nil, err
	}
	if first.Request != asked {
		return nil, errKeyTaken(key)
	}
	return first.Offer, plain.SyncDir(s.dir) // its writer may not have got that far
}

// has reports whether a key is known to have been used for this request.
func (s answers) has(operation, key string, request any) bool {
	var first answer
	return s.read(answerName(operation, key), &first) == nil && first.Request == fingerprint(request)
}

func errKeyTaken(key string) error {
	return client.ErrReplayed.Errorf("the Idempotency-Key %q belongs to a different request; give each its own", key)
}
