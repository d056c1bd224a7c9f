package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/api/internal/frames"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

// callsPerLink is how many calls share a connection of frames before another is opened.
// Each end reads a connection on one core, so a busy process is better off with several.
const callsPerLink = 512

var errNoFrames = errors.New("the other end does not offer frames")

// A transport is a Client's connections. It implements connect.Transport.
type transport struct {
	gateway  sign.PublicKey
	address  string
	dialer   pin.Dialer
	httpOnly atomic.Bool  // a handshake has shown that the other end, such as a proxy, has no frames
	pulse    frames.Pulse // of all connections

	mu    sync.Mutex
	links []*link
	pool  *pool             // nil until Connect is needed
	http  connect.Transport // on that pool
}

// A link is a connection of frames, from the time when it is dialled.
type link struct {
	calls    int // under the transport's lock
	cancel   context.CancelFunc
	fallback Fallback

	opened chan struct{} // is closed once one of the next two is set
	client *frames.Client
	err    error
}

func (t *transport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	if !t.httpOnly.Load() {
		l, err := t.acquire(ctx)
		if err == nil {
			return &framesCall{ctx: ctx, transport: t, link: l, procedure: spec.Procedure}, nil
		}
		if err != errNoFrames {
			return nil, err
		}
		t.httpOnly.Store(true)
	}
	return t.overHTTP().NewClientStream(ctx, spec)
}

// connect dials the gateway, and offers it the given protocols.
func (t *transport) connect(ctx context.Context, protocols []string, fallback Fallback) (*tls.Conn, error) {
	config := pin.Client(func(key sign.PublicKey) bool { return key == t.gateway })
	config.NextProtos = slices.Concat(protocols, fallback.marks())
	t.pulse.Ask()
	raw, err := t.dialer.Open(ctx, t.address, pin.DialTimeout)
	if err != nil {
		return nil, err
	}
	t.pulse.Reached()
	// A proxy, or the kernel of a process that hangs, also takes a connection. So the hello
	// must be answered too, unless it is of the kind that a gateway holds while trades are late.
	answered := func() {}
	if fallback != FromSlowness {
		answered = t.pulse.Ask()
	}
	conn, err := pin.Handshake(ctx, raw, t.address, config)
	if err != nil {
		return nil, err
	}
	answered()
	conn.NetConn().(*pin.Limited).Count(&t.pulse.Received)
	return conn, nil
}

// acquire returns an open link with room for one more call.
func (t *transport) acquire(ctx context.Context) (*link, error) {
	t.mu.Lock()
	i := slices.IndexFunc(t.links, func(l *link) bool { return l.calls < callsPerLink })
	if err := ctx.Err(); i < 0 && err != nil { // the client may have been closed since, and nothing would end the dial
		t.mu.Unlock()
		return nil, err
	}
	if i < 0 {
		// Unless it is a fallback, the dial outlives this call, so that a slow handshake need not be begun again by the next.
		dialling, cancel := context.WithCancel(context.Background())
		i = len(t.links)
		t.links = append(t.links, &link{cancel: cancel, fallback: fallbackOf(ctx), opened: make(chan struct{})})
		go t.open(dialling, t.links[i])
	}
	l := t.links[i]
	l.calls++
	t.mu.Unlock()

	var err error
	select {
	case <-l.opened:
		err = l.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		t.release(l)
		return nil, err
	}
	return l, nil
}

func (t *transport) release(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.calls--
	select {
	case <-l.opened:
	default:
		if l.fallback != noFallback && l.calls == 0 {
			t.dropLocked(l)
		}
	}
}

func (t *transport) open(ctx context.Context, l *link) {
	defer close(l.opened)
	conn, err := t.connect(ctx, allProtocols, l.fallback)
	if l.fallback != noFallback && declined(err) {
		err = ErrDeclined
	}
	if err != nil {
		l.err = err
		t.drop(l)
		return
	}
	context.AfterFunc(ctx, func() { conn.NetConn().Close() }) // TLS's own farewell could block
	if conn.ConnectionState().NegotiatedProtocol != frames.Protocol {
		l.err = errNoFrames
		t.drop(l)
		return
	}
	l.client = frames.NewClient(conn, func() { t.drop(l) })
	l.client.Report(&t.pulse)
}

func (t *transport) drop(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropLocked(l)
}

func (t *transport) dropLocked(l *link) {
	t.links = slices.DeleteFunc(t.links, func(other *link) bool { return other == l })
	l.cancel()
}

func (t *transport) closeIdle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		if l.calls == 0 {
			l.cancel()
		}
	}
	t.links = slices.DeleteFunc(t.links, func(l *link) bool { return l.calls == 0 })
	if t.pool != nil {
		t.pool.closeIdle()
	}
}

func (t *transport) closeAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		l.cancel()
	}
	t.links = nil
	if t.pool != nil {
		t.pool.closeAll()
	}
}

func (t *transport) overHTTP() connect.Transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.http != nil {
		return t.http
	}
	t.pool = newPool(&http.Transport{
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := t.connect(ctx, httpProtocols, noFallback)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		ForceAttemptHTTP2:      true,
		DisableCompression:     true,
		MaxConnsPerHost:        1,
		MaxResponseHeaderBytes: maxRefusal,
		IdleConnTimeout:        5 * time.Minute,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: 16 << 10, // a frame that takes a slow link too long looks like a dead connection
			SendPingTimeout:  10 * time.Second,
			PingTimeout:      15 * time.Second,
		},
	})
	t.http = connecthttp.NewTransport(t.pool, "https://"+t.address,
		connecthttp.WithCompressors(), connecthttp.WithCodecs(newWaryCodec()),
		connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
			return []connecthttp.Option{connecthttp.WithReadMaxBytes(responseLimit(spec.Procedure))}
		}))
	return t.http
}

// A framesCall is a connect.ClientStream of one request and one response.
type framesCall struct {
	ctx       context.Context
	transport *transport
	link      *link
	procedure string
	request   proto.Message
}

// A framesRefusal is a gateway's own word, as opposed to a failure on the way that has a code too.
type framesRefusal struct{ error }

func (c *framesCall) Send(request any) error {
	c.request = request.(proto.Message)
	return nil
}

func (c *framesCall) Receive(response any) error {
	info, _ := connect.CallInfoForClientContext(c.ctx)
	token := strings.TrimPrefix(info.RequestHeader().Get("Authorization"), bearer)
	if isProbed(c.procedure) {
		defer c.link.client.Probe()()
	}
	err := c.link.client.Call(c.ctx, c.procedure, token, responseLimit(c.procedure), encoder(c.request), func(data []byte) error {
		return decodeResponse(data, response.(proto.Message))
	})
	if refusal, ok := err.(*code.Error); ok {
		return framesRefusal{refusal}
	}
	return err
}

// isProbed reports whether a call is a step of saving or reading a trade. The others fetch in bulk,
// which fills a narrow link, so that a late pong would say nothing of the gateway.
func isProbed(procedure string) bool {
	switch procedure {
	case GatewayServiceSubmitProcedure, GatewayServiceTipProcedure, GatewayServiceLookupProcedure, GatewayServiceReadProcedure:
		return true
	}
	return false
}

func (c *framesCall) Close() error {
	c.transport.release(c.link)
	return nil
}

func (*framesCall) SendHeaders() error { return nil }
func (*framesCall) CloseSend() error   { return nil }

func encoder(m proto.Message) frames.Encoder {
	return func(buffer []byte) ([]byte, error) { return proto.MarshalOptions{}.MarshalAppend(buffer, m) }
}
