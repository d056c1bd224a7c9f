//go:build !amd64 || purego

package digest

func (*stage) sumTogether([]Hash) bool { return false }
