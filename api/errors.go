package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/internal/base/code"
)

const refusalType = "sealed.v1.Refusal"

// ErrKeyReplaced refuses a retired key whose member has another. That key can learn what became of the first one's trades.
var ErrKeyReplaced = &code.Error{Code: code.UnknownMember, Message: "this key is not on the gateway's roster, since the member has replaced it"}

// IsKeyReplaced reports whether a gateway's refusal is ErrKeyReplaced.
func IsKeyReplaced(err error) bool {
	e, ok := errors.AsType[*code.Error](err)
	return ok && *e == *ErrKeyReplaced
}

// refusalOf returns what a caller may be told of err.
func refusalOf(err error) *code.Error {
	c := code.Of(err)
	if e, ok := errors.AsType[*code.Error](err); ok {
		return &code.Error{Code: c, Message: e.Message, RetryAfter: e.RetryAfter}
	}
	switch {
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return &code.Error{Code: code.Unavailable, Message: "the time ran out"}
	case c == code.Internal:
		return &code.Error{Code: c, Message: "the gateway failed; its log says why"}
	}
	return &code.Error{Code: c, Message: err.Error()}
}

// toConnect gives a refusal the nearest Connect code, for the sake of proxies and
// generic clients, and its own code as a detail.
func toConnect(e *code.Error) *connect.Error {
	refusal := &Refusal{Code: string(e.Code), RetryAfterMs: uint32((e.RetryAfter + time.Millisecond - 1).Milliseconds())}
	value, _ := proto.Marshal(refusal) // codes are valid UTF-8
	// Without Debug, Connect would render the detail a second time, as JSON.
	detail := &connect.ErrorDetail{Type: refusalType, Value: value, Debug: []byte("{}")}
	return connect.NewError(connectCode(e.Code), e.Message).WithDetail(detail)
}

// received returns the refusal in err, by whichever way it came. A failure on the way is code.Unavailable. It is
// sanitized like a refusal, because it may quote whatever the gateway sent.
func received(err error, address string) error {
	if refusal, ok := errors.AsType[framesRefusal](err); ok {
		return refusal.error
	}
	if errors.Is(err, ErrDeclined) {
		return ErrDeclined
	}
	e, ok := errors.AsType[*connect.Error](err)
	if ok {
		for _, detail := range e.Details() {
			var r Refusal
			if detail.Type == refusalType && proto.Unmarshal(detail.Value, &r) == nil && r.Code != "" {
				return code.Received(r.Code, e.Message(), time.Duration(r.RetryAfterMs)*time.Millisecond)
			}
		}
	}
	return code.Unavailable.Errorf("the gateway at %s: %s", address, code.Sanitize(err.Error()))
}

func connectCode(c code.Code) connect.Code {
	switch c {
	case code.Unauthenticated, code.UnknownMember:
		return connect.CodeUnauthenticated
	case code.NotAuthorized:
		return connect.CodePermissionDenied
	case code.UnknownID:
		return connect.CodeNotFound
	case code.Replayed, code.StaleEpoch, code.StaleRoster, code.ExpiredDecree, code.ForeignDecree:
		return connect.CodeFailedPrecondition
	case code.Throttled, code.Overloaded:
		return connect.CodeResourceExhausted
	case code.Unavailable:
		return connect.CodeUnavailable
	case code.Internal:
		return connect.CodeInternal
	}
	return connect.CodeInvalidArgument
}

// fromTransport gives a code to what Connect itself finds wrong with a request.
func fromTransport(err error) error {
	e, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		return err
	case e.Code() == connect.CodeResourceExhausted:
		return code.TooLarge.Errorf("%s", e.Message())
	case e.Code() == connect.CodeInvalidArgument:
		return code.Malformed.Errorf("%s", e.Message())
	}
	return code.Unavailable.Errorf("%s", e.Message())
}
