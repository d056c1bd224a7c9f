// Package pintest makes TLS handshakes that cost much more to keep than to send.
package pintest

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

// CostlyCertificate returns a certificate of key that lists 8,192 empty URIs. Each takes
// two bytes to send, and about 150 to keep.
func CostlyCertificate(t testing.TB, key *sign.PrivateKey) tls.Certificate {
	names, err := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, 8192)})
	if err != nil {
		t.Fatal(err)
	}
	subjectAltName := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), ExtraExtensions: []pkix.Extension{subjectAltName}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Std().Public(), key.Std())
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Std()}
}

// CostlyHello returns the settings of a client that offers a protocol after 8,192 others.
// Each takes two bytes to send, and 16 to keep.
func CostlyHello(protocol string) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, NextProtos: append(slices.Repeat([]string{"x"}, 8192), protocol)}
}
