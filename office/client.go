// Package office is the client of a settlement office, which follows the ledger into a database.
//
// Call [Open] with a member and its profile, then [Client.Inbox] or [Client.Statement]. Each call first has a quorum of
// dealers say where the ledger ends, and gets an answer for every trade up to there or an error. A call asks the office
// once, so after client.ErrUnavailable it is for the caller to try again. This package links no database driver.
package office

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/storage/config"
)

// ContactFile is the file of a profile that holds a Contact.
const ContactFile = "office.toml"

// A Contact says how to reach an office. The address is not trusted: the
// server there must prove the key that the member has under the roster in force.
type Contact struct {
	Address string `toml:"address"` // host:port
	Member  string `toml:"member"`  // who runs it; the default is deal.Office
}

// A Client is one member's way to an office. It is safe for concurrent use.
type Client struct {
	// Wait is how long a call waits for an office that is behind the ledger, or silent. It starts at 30 seconds.
	Wait time.Duration
	// OnGap, unless nil, is told of any gap, before an inbox yields its first trade.
	OnGap func(Gap)
	// Dial, unless nil, opens each connection in place of TCP, for instance through a proxy. The office's key is still checked.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	member  *client.Member
	contact Contact

	disclosing *sync.Mutex // an inbox checks many trades at once, and an office takes few calls of one member
}

// New returns a client. It makes no connection yet.
func New(m *client.Member, contact Contact) *Client {
	contact.Member = cmp.Or(contact.Member, deal.Office)
	return &Client{Wait: 30 * time.Second, member: m, contact: contact, disclosing: new(sync.Mutex)}
}

// Open is New with the contact that a profile holds.
func Open(m *client.Member, profile string) (*Client, error) {
	path := filepath.Join(profile, ContactFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf(`%v; write the office's address there, as in address = "office.example.org:7440"`, err)
	}
	var contact Contact
	err = config.DecodeTOML(text, &contact)
	if err == nil {
		err = config.CheckAddresses("address", contact.Address)
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", path, err)
	}
	return New(m, contact), nil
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

func (c *Client) dial(ctx context.Context, address string) (net.Conn, error) {
	silence := max(c.Wait, 3*officeapi.Heartbeat)
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	open := c.Dial
	if open == nil {
		open = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	conn, err := open(ctx, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn, silence}, nil
}

// post sends a request on a connection of its own, on which each side proves its key.
func (c *Client) post(ctx context.Context, path string, request any) (*http.Response, error) {
	office, err := c.member.Resolve(ctx, c.contact.Member)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, code.Malformed.Errorf("the query: %v", err)
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.contact.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, code.BadConfig.Errorf("the office's address: %v", err)
	}
	settings := pin.Client(func(key client.PublicKey) bool { return key == office.Sign })
	settings.Certificates = []tls.Certificate{pin.Certificate(c.member.Keys().Signer())}
	transport := &http.Transport{
		DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
		DialTLSContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return pin.Dialer(c.dial).Dial(ctx, address, settings)
		},
	}
	response, err := transport.RoundTrip(post)
	if code.Of(err) == code.Unauthenticated {
		return nil, code.Unauthenticated.Errorf("the server at %s lacks the key of %s; check %s", c.contact.Address, c.contact.Member, ContactFile)
	} else if err != nil {
		return nil, code.Unavailable.Errorf("the office does not answer: %s", code.Sanitize(err.Error()))
	}
	return response, nil
}

// maxFrame is well over the disclosure of the largest trade.
const maxFrame = 1 << 20

// call passes on the items of one answer, and returns its end.
func call[End, Item any](ctx context.Context, c *Client, path string, request any, each func(*Item) error) (*End, error) {
	response, err := c.post(ctx, path, request)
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
