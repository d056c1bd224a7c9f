//go:build !amd64 || purego

package sign

// leastInLanes is 0, since this build has no lanes.
func leastInLanes() int { return 0 }
