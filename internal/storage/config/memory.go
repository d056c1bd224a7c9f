package config

import (
	"log/slog"

	"tidewater.example/sealed/internal/base/code"
)

// AllowInMemory is the name of the setting [Node.AllowFoldersInMemory].
const AllowInMemory = "allow_folders_in_memory"

// CheckDurability refuses a node whose data or key would not outlast a restart of its machine, unless its operator
// has taken that risk. It leaves the archives alone, because their mounts may hang. They are judged before each drop.
func (n *Node) CheckDurability(inMemory FileSystemJudge, log *slog.Logger) error {
	place := firstFaulty(append(n.writtenPlaces(), n.placesBeneath(n.Dir, deepestMount)...), inMemory)
	switch {
	case place == nil:
		return nil
	case n.AllowFoldersInMemory:
		log.Warn("this folder is in memory, so a restart of the machine loses it, as "+AllowInMemory+" permits", "path", place.Path, "file_system", place.Kind)
		return nil
	}
	return code.BadConfig.Errorf("%s: %s is on %s, which is in memory, so a restart of the machine would lose what this node has saved; "+
		"move it to a disk or mount its volume, or take that risk by setting %s = true", place.Setting, place.Path, place.Kind, AllowInMemory)
}
