package devnet

import (
	"os"
	"strings"

	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// allowUnerasable lets a node run on a file system such as btrfs, since a cluster for trials must work anywhere.
// It changes only a config that needs the setting, because earlier releases refuse one that has it.
func allowUnerasable(path string, judge config.FileSystemJudge) error {
	node, err := config.LoadNode(path)
	if err != nil || node.FindUnerasable(judge) == nil {
		return nil // the node itself reports a bad config
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings := string(text.Decode(data))
	for line := range strings.Lines(settings) {
		if strings.HasPrefix(strings.TrimSpace(line), config.AllowUnerasable) {
			return nil // a user who has set it to false means that
		}
	}
	const why = "# This cluster is for trials, and its file system cannot erase old secrets.\n"
	return disk.WriteAnew(disk.OS, path, []byte(why+config.AllowUnerasable+" = true\n"+settings))
}
