package api

import (
	"crypto/tls"
	"net/http"

	"github.com/rs/cors"
)

// OpenToBrowsers turns a server of NewServer into one that pages from the given
// origins can call. A browser cannot pin a key, so this one shows a certificate.
// Without one, it speaks plain HTTP, so serve it only on loopback.
//
// Whoever can forge that certificate gets what a lying gateway has, and the
// member's token for this gateway. Neither opens or forges a trade.
func OpenToBrowsers(server *Server, certificate *tls.Certificate, origins []string) {
	server.tls = nil
	if certificate != nil {
		server.tls = &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*certificate},
			NextProtos: httpProtocols, SessionTicketsDisabled: true,
		}
	}
	server.http.Handler = cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedMethods: []string{http.MethodPost},
		AllowedHeaders: []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms"},
		MaxAge:         7200, // seconds; the most that Chromium honours
	}).Handler(server.http.Handler)
}
