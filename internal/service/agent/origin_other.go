//go:build !linux

package agent

import (
	"fmt"
	"os"
)

// identityOf returns the time of a file's last write, so a copy that keeps times passes for the original here. A folder has none.
func identityOf(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil || info.IsDir() {
		return "", err
	}
	return fmt.Sprint(info.ModTime().UnixNano()), nil
}

func changeStampOf(path string) (string, error) { return identityOf(path) }
