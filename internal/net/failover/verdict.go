package failover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
)

// A Policy says when a call gives up before its deadline.
type Policy struct {
	Duty Duty

	// Refusal is a code that ends the call if every gateway gives it, besides
	// those that refuse the member. It carries no proof, so it must claim nothing
	// about the ledger.
	Refusal code.Code

	// Grace, if set, is how long that refusal waits for gateways whose attempts fail.
	Grace time.Duration

	// OnDoubt, if set, is called whenever the call has reason to ask which gateways there are. It must not block.
	OnDoubt func(Doubt)
}

func (p *Policy) refuses(err error) bool {
	if RetryAfter(err) > 0 {
		return false
	}
	c := code.Of(err)
	return c != "" && c == p.Refusal || RefusesMember(err)
}

// RefusesMember reports whether a gateway has turned away the member, whatever it asked.
func RefusesMember(err error) bool {
	c := code.Of(err)
	return c == code.UnknownMember || c == code.Unauthenticated
}

// RetryAfter returns the wait that a gateway has asked for, up to a bound.
func RetryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*code.Error](err); ok {
		return min(e.RetryAfter, maxRetryWait)
	}
	return 0
}

// OutOfTime returns nil, or the error of a call whose context has ended in the course of its own work.
func OutOfTime(ctx context.Context, when string) error {
	if ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w (%w)", code.Unavailable.Errorf("the call's time ran out %s", when), ctx.Err())
}

// faulty reports whether err suggests that another gateway would do better.
func faulty(err error) bool {
	switch code.Of(err) {
	case code.Unavailable, code.Internal, code.BadReceipt, code.BadBlock, code.BadBatch, code.BadCommittee, code.StaleCommittee:
		return true
	}
	return false
}

// declined reports whether a gateway has turned away a fallback's handshake.
func declined(err error) bool { return errors.Is(err, api.ErrDeclined) }

// Shed reports whether a gateway has received a call, and turned it away for want of room.
func Shed(err error) bool {
	c := code.Of(err)
	return c == code.Overloaded && !declined(err) || c == code.Throttled
}

// verdict returns the refusal that ends the race, if no gateway is left to gainsay it.
// To refuse the member takes them all. Gateways that do so say nothing of the
// question, so the policy's refusal must not be the word of fewer.
func (r *race) verdict(now time.Time) error {
	var ofCall, ofMember []error
	for i := range r.lanes {
		l := &r.lanes[i]
		// A first attempt that is still running is waited for: it may be an honest gateway's, on a slow link.
		switch refuses := r.refuses(l.err); {
		case refuses && code.Of(l.err) == r.Refusal:
			ofCall = append(ofCall, l.err)
		case refuses:
			ofMember = append(ofMember, l.err)
		case r.Grace == 0 || !faulty(l.err) || now.Sub(r.refused) < r.Grace:
			return nil
		}
	}
	switch {
	case len(ofMember) == len(r.lanes):
		return ofMember[max(slices.IndexFunc(ofMember, api.IsKeyReplaced), 0)] // one gateway's word keeps a reference open
	case len(ofCall) >= max(len(ofMember), 1):
		return ofCall[0]
	}
	return nil
}

// excuse sums up why no gateway succeeded in time. Throttled blames the member,
// so it takes the word of all, and no honest gateway says it of a question.
func (r *race) excuse(now time.Time) error {
	r.windows.mu.Lock()
	defer r.windows.mu.Unlock()
	errs := make([]error, len(r.lanes))
	var words []string
	for i := range r.lanes {
		l := &r.lanes[i]
		errs[i] = r.obstacle(l, now)
		if errs[i] == nil && !l.running {
			errs[i] = l.closedBy
		}
		if errs[i] != nil {
			words = append(words, fmt.Sprintf("%s: %v", l.Name, errs[i]))
		} else if l.running {
			words = append(words, l.Name+": no answer")
		}
	}
	c := code.Unavailable
	for _, refusal := range []code.Code{code.Throttled, code.BadCommittee, code.StaleCommittee} {
		unanimous := !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, refusal) })
		if unanimous && (refusal != code.Throttled || r.Duty == Saving) {
			c = refusal
		}
	}
	if slices.ContainsFunc(errs, func(err error) bool { return code.Of(err) == code.Overloaded }) {
		c = code.Overloaded
	}
	return c.Errorf("no gateway served the call in time [%s]", strings.Join(words, "; "))
}
