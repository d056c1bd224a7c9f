//go:build !overlaid

package search

const overlaid = false

func skewClock(*int64) {}
