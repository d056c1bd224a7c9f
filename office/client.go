// Package office is the client of a settlement office, which follows the ledger into a database.
//
// Call [Open] with a member and its profile. [Client.Watch] then gives the member's trades as they are saved, each verified
// with no call to a gateway, and fails over between offices by itself.
//
// [Client.Inbox] and [Client.Statement] first have a quorum of dealers say where the ledger ends, and get an answer for
// every trade up to there or an error. They begin at the office that answered last, and go through the others once, so after client.ErrUnavailable it is for the
// caller to try again. This package links no database driver.
package office

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

// A Client is one member's way to the offices. It is safe for concurrent use.
type Client struct {
	// Wait is how long a call waits for an office that is behind the ledger, or silent. It starts at 30 seconds.
	// While another office is left to try, a connection has only 3 seconds to open and prove its key.
	Wait time.Duration
	// OnGap, unless nil, is told of any gap, before an inbox yields its first trade.
	OnGap func(Gap)
	// OnLosses, unless nil, is told of the written-off trades that a listing lacks, before that yields the trades behind them.
	// Otherwise a listing with an Until that lacks any ends with client.ErrWrittenOff, after all that it has.
	OnLosses func([]Loss)
	// Dial, unless nil, opens each connection in place of TCP, for instance through a proxy. The office's key is still checked.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	member    *client.Member
	contacts  *atomic.Pointer[[]Contact] // see listed
	profile   string                     // from which they are read again, or empty
	rankedFor string                     // the member's name, or else its key

	answered   *atomic.Pointer[Contact]  // the office that answered last, at which the next call or watch begins
	noneStale  *atomic.Pointer[sharesAt] // as the last statement that said so
	disclosing *sync.Mutex               // an inbox checks many trades at once, and an office takes few calls of one member
}

// New returns a client of one or more offices. It makes no connection yet.
func New(m *client.Member, contact Contact, others ...Contact) *Client {
	card, _ := m.Ledger().Roster().ByKey(m.Address().Sign)
	name := cmp.Or(card.Name, m.Address().Sign.String())
	contacts := holding(rank(append([]Contact{contact}, others...), name))
	return &Client{
		Wait: 30 * time.Second, member: m, contacts: contacts, rankedFor: name,
		answered: new(atomic.Pointer[Contact]), noneStale: new(atomic.Pointer[sharesAt]), disclosing: new(sync.Mutex),
	}
}

// GoOnFrom has c begin its calls and watches at the office that has answered an earlier client, which may be nil. It is for a
// program that opens a client for each use, and must come before that use.
func (c *Client) GoOnFrom(earlier *Client) {
	if earlier != nil {
		c.answered = earlier.answered
	}
}

// inOrder returns the offices in the order in which a call tries them.
func (c *Client) inOrder() []Contact {
	contacts := c.listed()
	return withFirst(contacts, contacts[c.chosen(contacts)])
}

// chosen returns the index of the office that answered last, or 0 if that is not among these.
func (c *Client) chosen(contacts []Contact) int {
	last := c.answered.Load()
	if last == nil {
		return 0
	}
	return max(slices.Index(contacts, *last), 0)
}

func withFirst(offices []Contact, first Contact) []Contact {
	return append([]Contact{first}, slices.DeleteFunc(slices.Clone(offices), func(o Contact) bool { return o == first })...)
}

// at returns a copy of c that asks one office alone.
func (c *Client) at(office Contact) *Client {
	only := *c
	only.contacts, only.profile, only.answered = holding([]Contact{office}), "", new(atomic.Pointer[Contact])
	return &only
}

// newRequest returns a request for all that the ledger holds, once no more can be saved before a time, which may be zero.
func newRequest[Query any](ctx context.Context, c *Client, q Query, until time.Time) (*officeapi.Request[Query], error) {
	end, err := c.member.EndAfter(ctx, until)
	return &officeapi.Request[Query]{Ledger: c.member.Ledger().ID(), Through: end - 1, WaitMs: c.Wait.Milliseconds(), Query: q}, err
}

// A watchedConn fails a read that gets nothing for a while. A long answer, or a caller that is slow to take it, is no failure.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	c.SetReadDeadline(time.Now().Add(c.silence))
	return c.Conn.Read(p)
}

// dial opens what lies beneath TLS. Both a call and a watch find a dead office by its silence, so TCP sends no probes.
func (c *Client) dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.Dial != nil {
		return c.Dial(ctx, address)
	}
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
}

// settings returns those of a connection on which each side proves its key.
func (c *Client) settings(owner client.Address) *tls.Config {
	settings := pin.Client(func(key client.PublicKey) bool { return key == owner.Sign })
	settings.Certificates = []tls.Certificate{pin.Certificate(c.member.Keys().Signer())}
	return settings
}

// refusal words the failure of a connection to the office.
func (o Contact) refusal(err error) error {
	if code.Of(err) == code.Unauthenticated {
		return code.Unauthenticated.Errorf("the server at %s lacks the key of %s; check %s", o.Address, o.Member, ContactFile)
	}
	return code.Unavailable.Errorf("the office does not answer: %s", code.Sanitize(err.Error()))
}

// A try is one turn of an office in a call.
type try struct {
	office Contact
	hasty  bool // another office is left, so this one has only pin.DialTimeout to take the connection and prove its key
}

// A slowHandshake is the failure of a hasty try whose office took the connection. That office may be hung, or only busy.
type slowHandshake struct{ error }

func (e slowHandshake) Unwrap() error { return e.error }

// post sends a request on a connection of its own.
func (c *Client) post(ctx context.Context, t try, path string, request any) (*http.Response, error) {
	office := t.office
	owner, err := c.member.Resolve(ctx, office.Member)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, code.Malformed.Errorf("the query: %v", err)
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+office.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, code.BadConfig.Errorf("the office's address: %v", err)
	}
	silence := max(c.Wait, 3*officeapi.Heartbeat)
	toConnect := silence
	if t.hasty {
		toConnect = pin.DialTimeout
	}
	var slow atomic.Bool
	transport := &http.Transport{
		DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
		DialTLSContext: func(_ context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, toConnect)
			defer cancel()
			conn, err := c.dial(ctx, address, toConnect)
			if err != nil {
				return nil, err
			}
			proven, err := pin.Handshake(ctx, watchedConn{conn, silence}, address, c.settings(owner))
			slow.Store(t.hasty && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)))
			return proven, err
		},
	}
	response, err := transport.RoundTrip(post)
	if slow.Load() {
		return nil, slowHandshake{office.refusal(err)}
	}
	if err != nil {
		return nil, office.refusal(err)
	}
	return response, nil
}

// maxFrame is well over the disclosure of the largest trade, and holds the three sets of a Summary.
const maxFrame = 1<<20 + 3*officeapi.MaxSetBytes

// call passes on the items of one answer, and returns its end. It turns to the next office if one fails before its first item.
func call[End, Item any](ctx context.Context, c *Client, path string, request any, each func(*Item) error) (*End, error) {
	return callAmong[End](ctx, c, c.inOrder(), path, request, each)
}

func callAmong[End, Item any](ctx context.Context, c *Client, offices []Contact, path string, request any, each func(*Item) error) (end *End, _ error) {
	begun := false
	err := c.inTurn(ctx, offices, func(t try) (another bool, err error) {
		end, err = callAt[End](ctx, c, t, path, request, func(item *Item) error {
			begun = true
			return each(item)
		})
		return !begun && anotherMayServe(err), err
	})
	return end, err
}

// inTurn asks offices until one needs no other, and remembers it if it has answered.
// If all fail, the first that was only slow to prove its key is given the whole wait.
func (c *Client) inTurn(ctx context.Context, offices []Contact, ask func(try) (another bool, _ error)) (err error) {
	var tries []try
	for i, office := range offices {
		tries = append(tries, try{office, i < len(offices)-1})
	}
	for i := 0; i < len(tries); i++ {
		var another bool
		another, err = ask(tries[i])
		if err == nil {
			c.answered.Store(&tries[i].office)
		}
		if !another || ctx.Err() != nil {
			break
		}
		if _, slow := errors.AsType[slowHandshake](err); slow && len(tries) == len(offices) {
			tries = append(tries, try{office: tries[i].office})
		}
	}
	return err
}

// anotherMayServe reports whether an error may be that of one office, and not of the request.
func anotherMayServe(err error) bool {
	return code.Of(err).CallsForAnotherOffice()
}

func callAt[End, Item any](ctx context.Context, c *Client, t try, path string, request any, each func(*Item) error) (*End, error) {
	response, err := c.post(ctx, t, path, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxFrame)
	for lines.Scan() {
		var f officeapi.Frame[Item, End]
		switch err := json.Unmarshal(lines.Bytes(), &f); {
		case len(lines.Bytes()) == 0: // a heartbeat
		case err == nil && f.Code != "":
			return nil, code.Received(string(f.Code), f.Message, 0)
		case err == nil && f.End != nil:
			return f.End, nil
		case err == nil && f.Item != nil:
			if err := each(f.Item); err != nil {
				return nil, err
			}
		case lines.Err() == nil:
			return nil, code.Malformed.Errorf("the office's answer is not well formed")
		}
	}
	return nil, code.Unavailable.Errorf("the office's answer was cut short; discard it, and ask again")
}
