package devnet

import (
	"os"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// A cluster for trials must work anywhere, so it accepts the risks of its file system. Only a
// config that needs such a setting gets it, because earlier releases refuse one that has it.

// allowUnerasable lets a node run on a file system such as btrfs.
func allowUnerasable(path string, judge config.FileSystemJudge) error {
	node, err := config.LoadNode(path)
	if err != nil || node.FindUnerasable(judge) == nil {
		return nil // the node itself reports a bad config
	}
	return accept(path, config.AllowUnerasable, "its file system cannot erase old secrets")
}

// AllowInMemory lets the node of a config file run in memory, if its folders are there now. [Create] does that for
// each node that it makes. A start does not, so that a node refuses a folder that has come to be in memory by mistake.
func AllowInMemory(path string) error {
	node, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	inMemory := func(place string) bool { return !strings.HasPrefix(place, s3.Scheme) && disk.InMemory(place) != "" }
	if !slices.ContainsFunc(append([]string{node.Dir, node.Key}, node.Archives...), inMemory) {
		return nil
	}
	return accept(path, config.AllowInMemory, "a restart of the machine loses its files")
}

// accept turns on a setting in a config file, unless the file has it. A user who has set it to false means that.
func accept(path, setting, risk string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings := string(text.Decode(data))
	for line := range strings.Lines(settings) {
		if strings.HasPrefix(strings.TrimSpace(line), setting) {
			return nil
		}
	}
	return disk.WriteAnew(disk.OS, path, []byte("# This cluster is for trials, and "+risk+".\n"+setting+" = true\n"+settings))
}
