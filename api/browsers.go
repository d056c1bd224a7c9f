package api

import (
	"crypto/tls"
	"net/http"

	"github.com/rs/cors"
)

// OpenToBrowsers turns a server of NewServer into one that pages from the given
// origins can call. A browser cannot pin a key, so this one shows a certificate,
// which it asks for at each handshake. Without one, it speaks plain HTTP, so serve it only on loopback.
//
// Whoever can forge that certificate gets what a lying gateway has, and the
// member's token for this gateway. Neither opens or forges a trade.
func OpenToBrowsers(server *Server, certificate func() *tls.Certificate, origins []string) {
	server.tls = nil
	if certificate != nil {
		server.tls = &tls.Config{
			MinVersion: tls.VersionTLS13, NextProtos: httpProtocols, SessionTicketsDisabled: true,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
		}
	}
	server.http.Handler = cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedMethods: []string{http.MethodPost},
		AllowedHeaders: []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms"},
		MaxAge:         7200, // seconds; the most that Chromium honours
	}).Handler(server.http.Handler)
}
