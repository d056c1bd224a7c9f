package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/internal/code"
)

const refusalType = "sealed.v1.Refusal"

// toConnect gives err the nearest Connect code, for the sake of proxies and
// generic clients, and its own code as a detail.
func toConnect(err error) *connect.Error {
	c, message := code.Of(err), err.Error()
	refusal := &Refusal{}
	if e, ok := errors.AsType[*code.Error](err); ok {
		message = e.Message
		refusal.RetryAfterMs = uint32((e.RetryAfter + time.Millisecond - 1).Milliseconds())
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		c, message = code.Unavailable, "the time ran out"
	} else if c == code.Internal {
		message = "the gateway failed; its log says why"
	}
	refusal.Code = string(c)
	value, _ := proto.Marshal(refusal) // codes are valid UTF-8
	// Without Debug, Connect would render the detail a second time, as JSON.
	detail := &connect.ErrorDetail{Type: refusalType, Value: value, Debug: []byte("{}")}
	return connect.NewError(connectCode(c), message).WithDetail(detail)
}

// fromConnect reverses toConnect. A failure on the way is code.Unavailable. It is
// sanitized like a refusal, because it may quote whatever the gateway sent.
func fromConnect(err error, address string) error {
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
	case code.Replayed, code.StaleEpoch, code.ExpiredDecree, code.ForeignDecree:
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
