package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/pin"
	"tidewater.example/sealed/internal/sign"
)

// protocols are those that both ends offer in the TLS handshake.
var protocols = []string{"h2", "http/1.1"}

// A Call is what is known of a request before its body is read.
type Call struct {
	Procedure string
	Token     string
	From      string // the caller's address
	Size      int    // the most that the body can turn out to be
}

// A Gate stands before every call. It refuses the call, or returns what serve returns.
type Gate func(ctx context.Context, call Call, serve func(context.Context) error) error

// NewServer returns a gateway's server, to be started with Serve.
// Errors of package code reach the caller intact; others are only logged.
func NewServer(key *sign.PrivateKey, service GatewayServiceHandler, gate Gate, log *slog.Logger) *http.Server {
	server := connect.NewServer(func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			err := gate(ctx, callOf(ctx, spec), func(ctx context.Context) error { return fromTransport(next(ctx, spec, stream)) })
			if err == nil {
				return nil
			}
			refusal := toConnect(err)
			if refusal.Code() == connectCode(code.Internal) {
				log.Error("failed to answer a call", "procedure", spec.Procedure, "err", err)
			}
			return refusal
		}
	})
	RegisterGatewayServiceHandler(server, service)
	mux := http.NewServeMux()
	// Nearly every byte is ciphertext or a hash: compression would only cost time.
	connecthttp.Mount(mux, server, connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(MaxRequest))
	return &http.Server{
		Handler:        mux,
		TLSConfig:      pin.Server(key),
		ReadTimeout:    15 * time.Second,
		WriteTimeout:   90 * time.Second,
		IdleTimeout:    10 * time.Minute,
		ConnState:      (&lobby{most: maxConnections}).note,
		MaxHeaderBytes: 8 << 10,
		ErrorLog:       slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          250,
			MaxReadFrameSize:              128 << 10,
			MaxReceiveBufferPerConnection: 2 << 20,
			MaxReceiveBufferPerStream:     256 << 10,
			WriteByteTimeout:              30 * time.Second,
		},
	}
}

func callOf(ctx context.Context, spec connect.Spec) Call {
	info, _ := connect.CallInfoForServerContext(ctx)
	header := info.RequestHeader()
	call := Call{Procedure: spec.Procedure, From: info.PeerAddr, Token: strings.TrimPrefix(header.Get("Authorization"), bearer), Size: MaxRequest}
	if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && size > 0 {
		call.Size = min(size, MaxRequest)
	}
	return call
}

// Serve runs a server of NewServer until it is closed, over TLS unless it has no TLSConfig.
func Serve(server *http.Server, listener net.Listener) error {
	if server.TLSConfig == nil {
		return server.Serve(listener)
	}
	server.TLSConfig.NextProtos = slices.Clone(protocols)
	return server.Serve(pin.NewListener(listener, server.TLSConfig.Clone()))
}
