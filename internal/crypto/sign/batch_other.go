//go:build !amd64 || purego

// internal/crypto/group/engine_other.go says what the build tag purego gains, why it is off, and when to turn it on.

package sign

func fitsLanes(int) bool { return false }

func holdInLanes([]claim) bool { return false }
