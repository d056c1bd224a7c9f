//go:build !linux

package disk

func readDirect(File, []byte, int64) (n int, supported bool, err error) { return 0, false, nil }
