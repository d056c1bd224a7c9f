module tidewater.example/sealed/prototypes/pvss

go 1.26.8

require tidewater.example/sealed v0.0.0

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	github.com/klauspost/cpuid/v2 v2.4.2 // indirect
	github.com/klauspost/reedsolomon v1.15.0 // indirect
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a // indirect
	golang.org/x/sys v0.48.0 // indirect
)

replace tidewater.example/sealed => ../../..
