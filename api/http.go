package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
)

// newHTTPServer returns the part of the server that speaks Connect. It is handed
// connections whose handshake is over.
func (s *Server) newHTTPServer(service GatewayServiceHandler) *http.Server {
	methods := connect.NewServer(s.intercept)
	RegisterGatewayServiceHandler(methods, service)
	mux := http.NewServeMux()
	// Nearly every byte is ciphertext or a hash: compression would only cost time.
	connecthttp.Mount(mux, methods, connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(MaxRequest))
	return &http.Server{
		Handler:        mux,
		ConnContext:    func(ctx context.Context, c net.Conn) context.Context { return withConn(ctx, beneath(c)) },
		ReadTimeout:    readTimeout,
		WriteTimeout:   answerTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 8 << 10,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          250,
			MaxReadFrameSize:              16 << 10, // a connection keeps a buffer as large as its largest frame
			MaxReceiveBufferPerConnection: 2 << 20,
			MaxReceiveBufferPerStream:     MaxRequest,
			WriteByteTimeout:              30 * time.Second,
		},
	}
}

// beneath returns the connection that Connections knows, from under any TLS.
func beneath(c net.Conn) *conn {
	for {
		if found, ok := c.(*conn); ok {
			return found
		}
		c = c.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// An httpExchange is one HTTP request, for as long as its handler runs.
type httpExchange struct {
	request *http.Request
	cancel  context.CancelFunc

	mu       sync.Mutex
	response *http.ResponseController // nil once the handler has returned
	sending  bool                     // an answer, and not a refusal
	aborted  bool
	hangUp   *time.Timer // nil unless it was aborted while sending
}

type exchangeKey struct{}

// weighed charges each request to its connection until the response has been taken. The gate
// knows nothing of a request that it has refused or never saw, and a client can keep 250 of
// those open on each connection by taking no responses.
func weighed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, response := connOf(r.Context()), http.NewResponseController(w)
		c.charge(requestWeight)
		defer c.charge(-requestWeight)
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		e := &httpExchange{request: r, cancel: cancel, response: response}
		defer e.end()
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, exchangeKey{}, e)))
		e.dropBody()
		response.Flush()
	})
}

// dropBody frees what HTTP/2 has buffered of the body. HTTP/1 buffers none, and would wait for the rest.
func (e *httpExchange) dropBody() {
	if e.request.ProtoMajor == 2 {
		e.request.Body.Close()
	}
}

func (e *httpExchange) end() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.response = nil
	if e.hangUp != nil {
		e.hangUp.Stop()
	}
}

// ReadBody has nothing to do, because no other request waits behind the body.
func (*httpExchange) ReadBody() error { return nil }

// Abort ends any wait for the body at once. If an answer is being sent, its stream is reset after
// the abortTimeout. HTTP/2 frees the handler only when the reset has been written, so a client
// that reads nothing at all loses its connection a little later.
func (e *httpExchange) Abort() {
	e.cancel()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.response == nil || e.aborted {
		return
	}
	e.aborted = true
	e.response.SetReadDeadline(time.Now())
	if e.sending {
		e.response.SetWriteDeadline(time.Now().Add(abortTimeout))
		e.hangUp = time.AfterFunc(2*abortTimeout, func() { connOf(e.request.Context()).Close() })
	}
}

// An abortableStream tells its exchange when the answer begins.
type abortableStream struct {
	connect.ServerStream
	exchange *httpExchange
}

func (s abortableStream) Send(response any) error {
	e := s.exchange
	e.mu.Lock()
	e.sending = !e.aborted
	sending := e.sending
	e.mu.Unlock()
	if !sending {
		return context.Canceled
	}
	return s.ServerStream.Send(response)
}

// intercept takes a call of Connect through the gate.
func (s *Server) intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		e := ctx.Value(exchangeKey{}).(*httpExchange)
		header := e.request.Header
		call := Call{
			Procedure: spec.Procedure, Token: strings.TrimPrefix(header.Get("Authorization"), bearer), Size: MaxRequest,
			exchange: e, conn: connOf(ctx),
		}
		if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && size > 0 {
			call.Size = min(size, MaxRequest)
		}
		refusal := s.pass(ctx, call, func(ctx context.Context) error {
			call.conn.charge(-requestWeight) // the gate answers for it meanwhile
			defer call.conn.charge(requestWeight)
			return next(ctx, spec, abortableStream{stream, e})
		})
		e.dropBody()
		if refusal != nil {
			return toConnect(refusal)
		}
		return nil
	}
}

// A handoff is a listener whose connections come from a channel.
type handoff struct {
	conns   chan net.Conn
	closed  <-chan struct{}
	address net.Addr
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Addr() net.Addr { return h.address }
func (h *handoff) Close() error   { return nil }
