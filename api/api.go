// Package api is the protocol between members and gateways: protobuf messages,
// carried by frames or by Connect, on TLS that is pinned to the gateway's key. Programs in Go should
// use package client instead, which verifies what this one only carries.
package api

// The generators have a module of their own, so that users of the ledger never build them.
//go:generate go -C tools tool buf lint ..
//go:generate go -C tools tool buf generate

// Limits on one message, in bytes.
const (
	MaxRequest  = 128 << 10
	MaxResponse = 32 << 20
)
