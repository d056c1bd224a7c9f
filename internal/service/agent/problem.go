package agent

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"syscall"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

// The codes that the agent adds to the SDK's.
const (
	errBadToken  client.Code = "bad_token"  // the caller lacks the agent's token
	errNotFound  client.Code = "not_found"  // no such operation, or no such entry in the outbox
	errInDoubt   client.Code = "in_doubt"   // a withdrawal waits for the ledger
	errTooLate   client.Code = "too_late"   // an order was saved before it could be withdrawn
	errOverLimit client.Code = "over_limit" // a deal passes one of the profile's Limits
	errDamaged               = code.Damaged // also for one of the agent's own files
)

// statuses gives each code's HTTP status. Any other is 503, since its cause lies with the ledger and may pass.
var statuses = map[client.Code]int{
	code.Malformed:      http.StatusBadRequest,
	errBadToken:         http.StatusUnauthorized,
	code.NotAuthorized:  http.StatusForbidden,
	code.UnknownID:      http.StatusNotFound,
	errNotFound:         http.StatusNotFound,
	code.Replayed:       http.StatusUnprocessableEntity, // the Idempotency-Key draft keeps 409 for "try again"
	errInDoubt:          http.StatusConflict,
	errTooLate:          http.StatusUnprocessableEntity,
	errOverLimit:        http.StatusUnprocessableEntity,
	code.Ended:          http.StatusGone,
	code.LostKey:        http.StatusUnprocessableEntity,
	code.TooEarly:       http.StatusUnprocessableEntity,
	code.NeedsUpgrade:   http.StatusInternalServerError,
	code.ExpiredCursor:  http.StatusGone,
	code.WrittenOff:     http.StatusGone,
	code.TooLarge:       http.StatusRequestEntityTooLarge,
	code.UnknownMember:  http.StatusUnprocessableEntity,
	code.MalformedTrade: http.StatusUnprocessableEntity,
	code.BadOffer:       http.StatusUnprocessableEntity,
	code.ExpiredOffer:   http.StatusUnprocessableEntity,
	code.ForeignOffer:   http.StatusUnprocessableEntity,
	code.BadDisclosure:  http.StatusUnprocessableEntity,
	code.Internal:       http.StatusInternalServerError,
	code.BadConfig:      http.StatusInternalServerError,
	code.NoAuditKey:     http.StatusInternalServerError,
	code.TooOld:         http.StatusInternalServerError,
	errDamaged:          http.StatusInternalServerError,
	code.BadInbox:       http.StatusBadGateway,
	code.NoRoom:         http.StatusInsufficientStorage,
}

// A Problem is the body of every error.
type Problem struct {
	Code    client.Code `json:"code" doc:"The error's stable name."`
	Message string      `json:"message" doc:"For people. It may change."`
	SavedAs *client.ID  `json:"saved_as,omitempty" doc:"The trade that the key has on the ledger. An error that names one is final."`
	Setting string      `json:"setting,omitempty" doc:"With over_limit: the setting of limits.toml that the deal passes."`
}

func (p *Problem) Error() string { return string(p.Code) + ": " + p.Message }

// GetStatus implements huma.StatusError.
func (p *Problem) GetStatus() int { return cmp.Or(statuses[p.Code], http.StatusServiceUnavailable) }

func problemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	c := client.CodeOf(err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		c = code.NoRoom
	}
	return &Problem{Code: c, Message: strings.TrimPrefix(err.Error(), string(c)+": ")}
}

// problemWith is problemOf for an error that may have come with a receipt.
func problemWith(receipt *client.Receipt, err error) *Problem {
	p := *problemOf(err)
	if receipt != nil {
		p.SavedAs = new(receipt.ID)
	}
	return &p
}

// unreadableBody is Huma's message for a body that ends early or is wrongly framed, for which it blames the server.
const unreadableBody = "cannot read request body"

// Huma has only this global by which to shape the errors of its own checks.
func init() {
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		p := &Problem{Code: code.Malformed, Message: message}
		switch {
		case status == http.StatusRequestEntityTooLarge:
			p.Code = code.TooLarge
		case status == http.StatusRequestTimeout: // the caller may only have been paused, in a repeat of a saved trade
			p.Code = code.Unavailable
		case status >= http.StatusInternalServerError && message != unreadableBody:
			p.Code = code.Internal
		}
		for _, cause := range causes {
			if detail, ok := errors.AsType[*huma.ErrorDetail](cause); ok {
				p.Message += "; " + detail.Location + ": " + detail.Message // without the value, which may be a whole body
			} else if cause != nil {
				p.Message += "; " + cause.Error()
			}
		}
		return p
	}
}
