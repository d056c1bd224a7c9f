//go:build !amd64 || purego

// internal/crypto/group/engine_other.go says what the build tag purego gains, why it is off, and when to turn it on.

package sign

import voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

var signOnce, holdsAlone = voi.Sign, holdsByLibrary

func fitsLanes(int) bool { return false }

func holdInLanes([]claim) bool { return false }
