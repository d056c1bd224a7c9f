package watchers

// A worker's Source is its pool's, called over a socket. Both ends are of one build, so the encoding is Go's own and may change freely.

import (
	"context"
	"errors"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/push"
)

const serviceName = "Source"

var errPoolEnded = code.Unavailable.Errorf("the office is stopping")

// A Reply is the result of a worker's call. It is exported for package rpc.
type Reply[T any] struct {
	Value   T
	Refusal *code.Error // an error that is for the member; any other travels as text
}

func (r *Reply[T]) set(value T, err error) error {
	r.Value = value
	if refusal, coded := errors.AsType[*code.Error](err); coded {
		r.Refusal = refusal
		return nil
	}
	return err
}

// NextCall is the argument of Next. It is exported for package rpc.
type NextCall struct {
	After uint64
	Ended int64 // the worker's connections so far
}

// SpanCall is the argument of a call that Abandon can end. It is exported for package rpc.
type SpanCall struct {
	ID uint64
	Span
}

// A service is a Source in the form of package rpc.
type service struct {
	ctx      context.Context // ends with the worker
	settings Settings
	source   Source
	ended    *atomic.Int64
	open     sync.Map // of each SpanCall that is under way: its ID, and the context.CancelFunc
}

func (s *service) Settings(_ int, r *Reply[Settings]) error { return r.set(s.settings, nil) }

func (s *service) Next(c NextCall, r *Reply[[]*News]) error {
	s.ended.Store(c.Ended)
	return r.set(s.source.Next(s.ctx, c.After))
}

func (s *service) Admit(key sign.PublicKey, r *Reply[Admission]) error {
	ctx, cancel := context.WithTimeout(s.ctx, admitTimeout)
	defer cancel()
	return r.set(s.source.Admit(ctx, key))
}

func (s *service) Page(c SpanCall, r *Reply[Page]) error {
	defer s.Abandon(c.ID, nil)
	return r.set(s.source.Page(s.begin(c.ID), c.Span))
}

func (s *service) Returned(c SpanCall, r *Reply[[]*Entry]) error {
	defer s.Abandon(c.ID, nil)
	return r.set(s.source.Returned(s.begin(c.ID), c.Span))
}

// begin returns a context that lasts until Abandon.
func (s *service) begin(id uint64) context.Context {
	ctx, cancel := context.WithCancel(s.ctx)
	s.open.Store(id, cancel)
	return ctx
}

func (s *service) Abandon(id uint64, _ *Reply[bool]) error {
	if cancel, open := s.open.LoadAndDelete(id); open {
		cancel.(context.CancelFunc)()
	}
	return nil
}

func (s *service) Handover(epoch uint64, r *Reply[push.Handover]) error {
	ctx, cancel := context.WithTimeout(s.ctx, admitTimeout)
	defer cancel()
	return r.set(s.source.Handover(ctx, epoch))
}

func (s *service) WantTime(timeMs uint64, _ *Reply[bool]) error {
	s.source.WantTime(timeMs)
	return nil
}

func (s *service) Missed(position uint64, _ *Reply[bool]) error {
	s.source.Missed(position)
	return nil
}

// A remote is the Source of a worker.
type remote struct {
	client *rpc.Client
	ended  atomic.Int64  // connections
	spans  atomic.Uint64 // the ID of the last SpanCall
	trades atomic.Int64  // in the news, since adaptGarbage last looked
}

func call[T any](ctx context.Context, r *remote, method string, argument any) (none T, _ error) {
	var reply Reply[T]
	answered := r.client.Go(serviceName+"."+method, argument, &reply, make(chan *rpc.Call, 1)).Done
	select {
	case <-ctx.Done():
		if c, ok := argument.(SpanCall); ok {
			go r.abandon(c.ID, answered)
		}
		return none, code.Unavailable.After(retryAfter, "the office has not answered its own process in time")
	case done := <-answered:
		_, ofSource := errors.AsType[rpc.ServerError](done.Error)
		switch {
		case ofSource:
			return none, done.Error
		case done.Error != nil:
			return none, errPoolEnded
		case reply.Refusal != nil:
			return none, reply.Refusal
		}
		return reply.Value, nil
	}
}

// abandon has the pool end a call. It asks again until that has happened, since one call can overtake another there.
func (r *remote) abandon(id uint64, answered <-chan *rpc.Call) {
	for r.client.Call(serviceName+".Abandon", id, new(Reply[bool])) == nil {
		select {
		case <-answered:
			return
		case <-time.After(time.Second):
		}
	}
}

func (r *remote) Next(ctx context.Context, after uint64) ([]*News, error) {
	all, err := call[[]*News](ctx, r, "Next", NextCall{after, r.ended.Load()})
	if err != nil { // it fails only when the office does, which says why in its own log
		return nil, errPoolEnded
	}
	for _, news := range all {
		r.trades.Add(int64(len(news.Entries)))
	}
	return all, nil
}

func (r *remote) Admit(ctx context.Context, key sign.PublicKey) (Admission, error) {
	return call[Admission](ctx, r, "Admit", key)
}

func (r *remote) Page(ctx context.Context, span Span) (Page, error) {
	return call[Page](ctx, r, "Page", SpanCall{r.spans.Add(1), span})
}

func (r *remote) Returned(ctx context.Context, span Span) ([]*Entry, error) {
	return call[[]*Entry](ctx, r, "Returned", SpanCall{r.spans.Add(1), span})
}

func (r *remote) Handover(ctx context.Context, epoch uint64) (push.Handover, error) {
	return call[push.Handover](ctx, r, "Handover", epoch)
}

func (r *remote) WantTime(timeMs uint64) {
	r.client.Go(serviceName+".WantTime", timeMs, new(Reply[bool]), nil)
}

func (r *remote) Missed(position uint64) {
	r.client.Go(serviceName+".Missed", position, new(Reply[bool]), nil)
}
