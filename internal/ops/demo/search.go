package demo

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/ops/devnet"
)

// findings is the outcome of a search.
type findings struct {
	files, bytes int
	controls     int    // files that hold the control
	leak         string // a file that holds a secret
}

// searchNodes reads all that the nodes have written. The control is something
// that they do keep: finding it shows that the search works.
func searchNodes(c *devnet.Cluster, secrets [][]byte, control []byte) (found findings, err error) {
	visit := func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
			found.files, found.bytes = found.files+1, found.bytes+len(data)
		}
		if bytes.Contains(data, control) {
			found.controls++
		}
		if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(data, secret) }) {
			found.leak = path
		}
		if errors.Is(err, fs.ErrNotExist) { // the nodes are running, and delete files
			return nil
		}
		return err
	}
	for _, p := range c.Nodes() {
		err = errors.Join(err, filepath.WalkDir(c.DataDir(p), visit), filepath.WalkDir(c.LogPath(p), visit))
	}
	return found, err
}
