// Package pin is TLS 1.3 in which a party is its Ed25519 key. Certificates only
// carry the key: no authority, name or date is consulted.
package pin

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Certificate wraps a key for TLS. Its serial number is left to chance, so that the key
// never signs the same certificate twice, when one computing fault would give the key away.
func Certificate(key *sign.PrivateKey) tls.Certificate {
	template := &x509.Certificate{
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280, 4.1.2.5: never
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Std().Public(), key.Std())
	if err != nil {
		panic(fmt.Sprintf("pin: a constant template was refused: %v", err))
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Std()}
}

// Server returns the settings of a server that is known by key.
func Server(key *sign.PrivateKey) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{Certificate(key)},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// Client returns the settings of a client that talks only to keys it trusts.
func Client(trusts func(sign.PublicKey) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		// This skips the chain alone. The handshake still proves possession of the key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := Key(state)
			if err == nil && !trusts(key) {
				return code.Unauthenticated.Errorf("the other end holds the unexpected key %s", key)
			}
			return err
		},
	}
}

// Key returns the key of the other end.
func Key(state tls.ConnectionState) (sign.PublicKey, error) {
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return sign.PublicKey(key), nil
		}
	}
	return sign.PublicKey{}, code.Unauthenticated.Errorf("the other end showed no Ed25519 key")
}
