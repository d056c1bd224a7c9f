//go:build !linux

package agent

import (
	"fmt"
	"os"
)

// identityOf returns the time of a file's last write, so a copy that keeps times passes for the original here.
func identityOf(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.ModTime().UnixNano()), nil
}
