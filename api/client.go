package api

import (
	"context"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/pin"
	"tidewater.example/sealed/internal/sign"
)

// A Client calls one gateway, for any number of members at once. It never
// retries. Its errors are the context's own or those of package code, and
// code.Unavailable if the gateway could not be reached.
type Client struct {
	audience Audience
	address  string
	pool     *pool
	service  GatewayServiceClient
}

// NewClient connects when it is first used.
func NewClient(a Audience, address string) *Client { return NewClientOver(nil, a, address) }

// NewClientOver is NewClient for connections that need not be TCP.
func NewClientOver(dialer pin.Dialer, a Audience, address string) *Client {
	config := pin.Client(func(key sign.PublicKey) bool { return key == a.Gateway })
	config.NextProtos = protocols
	p := newPool(&http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialer.Dial(ctx, address, config)
		},
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		MaxConnsPerHost:    1,
		IdleConnTimeout:    5 * time.Minute,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: 1 << 20,
			SendPingTimeout:  10 * time.Second,
			PingTimeout:      5 * time.Second,
		},
	})
	transport := connecthttp.NewTransport(p, "https://"+address,
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(MaxResponse), connecthttp.WithCodecs(newWaryCodec()))
	return &Client{a, address, p, NewGatewayServiceClient(connect.NewClient(transport))}
}

// Close drops the connections that no call is using.
func (c *Client) Close() { c.pool.closeIdle() }

// Submit returns the receipt of a split's trade, once that is saved.
func (c *Client) Submit(ctx context.Context, as *Credential, split []byte) ([]byte, error) {
	r, err := call(ctx, c, as, c.service.Submit, &SubmitRequest{Split: split})
	return r.GetReceipt(), err
}

// Lookup returns the receipt of a saved trade, or a proof that it is not saved.
func (c *Client) Lookup(ctx context.Context, as *Credential, id, challenge []byte) (*LookupResponse, error) {
	return call(ctx, c, as, c.service.Lookup, &LookupRequest{Id: id, Challenge: challenge})
}

// Tip returns a proof of where the ledger ends.
func (c *Client) Tip(ctx context.Context, as *Credential, challenge []byte) ([]byte, error) {
	r, err := call(ctx, c, as, c.service.Tip, &TipRequest{Challenge: challenge})
	return r.GetProof(), err
}

// Successions returns the proofs of the committees that followed an epoch's. The credential
// may be nil, but then the call competes with strangers.
func (c *Client) Successions(ctx context.Context, as *Credential, fromEpoch uint64) (*SuccessionsResponse, error) {
	return call(ctx, c, as, c.service.Successions, &SuccessionsRequest{FromEpoch: fromEpoch})
}

// Blocks returns consecutive blocks and their manifests.
func (c *Client) Blocks(ctx context.Context, as *Credential, r *BlocksRequest) (*BlocksResponse, error) {
	return call(ctx, c, as, c.service.Blocks, r)
}

// Read returns dealers' answers to a query.
func (c *Client) Read(ctx context.Context, as *Credential, r *ReadRequest) ([]*Answer, error) {
	response, err := call(ctx, c, as, c.service.Read, r)
	return response.GetAnswers(), err
}

// Registry returns an unchecked ledger.RegistryProof, of the block at height or a later one.
func (c *Client) Registry(ctx context.Context, as *Credential, height uint64) ([]byte, error) {
	r, err := call(ctx, c, as, c.service.Registry, &RegistryRequest{Height: height})
	return r.GetProof(), err
}

// Roster returns the gateway's roster from an offset on, if it has one of at least this number.
func (c *Client) Roster(ctx context.Context, as *Credential, atLeast, offset uint64) (*RosterResponse, error) {
	return call(ctx, c, as, c.service.Roster, &RosterRequest{AtLeast: atLeast, Offset: offset})
}

// Post hands a note to the dealers.
func (c *Client) Post(ctx context.Context, note []byte) error {
	_, err := call(ctx, c, nil, c.service.Post, &PostRequest{Note: note})
	return err
}

// Status says how the ledger looks from the gateway.
func (c *Client) Status(ctx context.Context) (*StatusResponse, error) {
	response, err := call(ctx, c, nil, c.service.Status, &StatusRequest{})
	for _, seat := range response.GetSeats() {
		seat.Name, seat.Operator = code.Sanitize(seat.Name), code.Sanitize(seat.Operator)
	}
	return response, err
}

func call[Request, Response any](ctx context.Context, c *Client, as *Credential,
	method func(context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	ctx, info := connect.NewClientContext(ctx)
	if as != nil {
		info.RequestHeader().Set("Authorization", as.Authorization(c.audience, time.Now()))
	}
	response, err := method(ctx, request)
	switch {
	case err == nil:
		return response, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return nil, fromConnect(err, c.address)
}

// callsPerConnection is what HTTP/2 lets a client assume before the server has
// spoken. More would not pay: net/http visits every open stream of a connection
// to find the next frame to write.
const callsPerConnection = 100

// maxDials is how many of a pool's connections may be new to the gateway. One that
// is swamped takes them slowly, and calls do better to wait for room on an open one.
const maxDials = 16

// A pool opens one more connection for each callsPerConnection calls in flight.
// Left to itself, net/http would dial once for every call of a burst.
type pool struct {
	template *http.Transport
	room     *semaphore.Weighted // for calls: on each connection that has opened, and maxDials more

	mu          sync.Mutex
	connections []*connection
}

type connection struct {
	*http.Transport
	calls  int
	opened atomic.Bool
}

func newPool(template *http.Transport) *pool {
	p := &pool{template: template, room: semaphore.NewWeighted(math.MaxInt64)}
	p.room.TryAcquire(math.MaxInt64 - maxDials*callsPerConnection) // released as connections open
	return p
}

func (p *pool) Do(r *http.Request) (*http.Response, error) {
	if err := p.room.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer p.room.Release(1)
	c := p.take()
	if !c.opened.Load() {
		r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
			if !c.opened.Swap(true) {
				p.room.Release(callsPerConnection)
			}
		}}))
	}
	defer func() {
		p.mu.Lock()
		c.calls--
		p.mu.Unlock()
	}()
	response, err := c.RoundTrip(r)
	if err == nil {
		cutRefusal(response)
	}
	return response, err
}

func (p *pool) take() *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.connections {
		if c.calls < callsPerConnection {
			c.calls++
			return c
		}
	}
	c := &connection{Transport: p.template.Clone(), calls: 1}
	p.connections = append(p.connections, c)
	return c
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.connections {
		c.CloseIdleConnections()
	}
}
