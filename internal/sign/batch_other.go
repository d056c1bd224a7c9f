//go:build !amd64 || purego

package sign

func holdInLanes([]claim) bool { return false }
