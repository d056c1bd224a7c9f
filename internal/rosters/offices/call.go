package offices

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

// maxAnswer is well over an answer about officeapi.MaxAcceptances deals.
const maxAnswer = 1 << 20

// A Caller is a member that asks an office.
type Caller struct {
	Signer *sign.PrivateKey
	Dial   func(ctx context.Context, address string) (net.Conn, error) // or nil, for TCP
}

// Ask puts a question to the office at an address, which must prove a key. Only the context limits its time.
func (c Caller) Ask(ctx context.Context, address string, key sign.PublicKey, q *Question) (*Answer, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+officeapi.AcceptancesPath, bytes.NewReader(body))
	if err != nil {
		return nil, code.BadConfig.Errorf("the office's address: %v", err)
	}
	transport := &http.Transport{
		DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return c.connect(ctx, address, key) },
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, code.Unavailable.Errorf("the office at %s does not answer: %s", address, code.Sanitize(err.Error()))
	}
	defer response.Body.Close()
	frames := json.NewDecoder(io.LimitReader(response.Body, maxAnswer))
	return Gather(q, func(each func(*officeapi.DealTrade) error) (*officeapi.Acceptances, error) {
		for {
			var f officeapi.Frame[officeapi.DealTrade, officeapi.Acceptances]
			switch err := frames.Decode(&f); {
			case err != nil:
				return nil, code.Unavailable.Errorf("the answer of the office at %s was cut short", address)
			case f.Code != "":
				return nil, code.Received(string(f.Code), f.Message, 0)
			case f.End != nil:
				return f.End, nil
			case f.Item != nil:
				if err := each(f.Item); err != nil {
					return nil, err
				}
			}
		}
	})
}

func (c Caller) connect(ctx context.Context, address string, key sign.PublicKey) (conn net.Conn, err error) {
	if c.Dial != nil {
		conn, err = c.Dial(ctx, address)
	} else {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	settings := pin.Client(func(shown sign.PublicKey) bool { return shown == key })
	settings.Certificates = []tls.Certificate{pin.Certificate(c.Signer)}
	return pin.Handshake(ctx, conn, address, settings)
}
