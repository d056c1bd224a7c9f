package config

import (
	"log/slog"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/base/code"
)

// AllowUnerasable is the name of the setting [Node.AllowUnerasableSecrets].
const AllowUnerasable = "allow_unerasable_secrets"

// A FileSystemJudge names the kind of the file system at a path if that has some fault, and otherwise returns "".
type FileSystemJudge func(path string) (kind string)

// A Place is a path that a setting names, with the kind of its file system if a judge has found fault with that.
type Place struct{ Setting, Path, Kind string }

// writtenPlaces returns where the node writes. The key file may be a link, and its twins lie beside the link.
func (n *Node) writtenPlaces() []Place {
	return []Place{{Setting: "dir", Path: n.Dir}, {Setting: "key", Path: filepath.Dir(n.Key)}, {Setting: "key", Path: n.Key}}
}

// FindUnerasable returns the first place from which the node's secrets cannot be erased, or nil.
func (n *Node) FindUnerasable(judge FileSystemJudge) *Place {
	places := n.writtenPlaces()
	if _, err := os.Stat(n.FoundingKey); err == nil {
		places = append(places, Place{Setting: "founding_key", Path: n.FoundingKey})
	}
	return firstFaulty(places, judge)
}

func firstFaulty(places []Place, judge FileSystemJudge) *Place {
	for _, place := range places {
		place.Kind = judge(place.Path)
		if place.Kind != "" {
			return &place
		}
	}
	return nil
}

// CheckErasure refuses a node whose secrets could not be erased, unless its operator has taken that risk.
func (n *Node) CheckErasure(judge FileSystemJudge, log *slog.Logger) error {
	place := n.FindUnerasable(judge)
	switch {
	case place == nil:
		return nil
	case n.AllowUnerasableSecrets:
		log.Warn("this file system does not overwrite in place, so old secrets stay on the device, as "+AllowUnerasable+" permits",
			"path", place.Path, "file_system", place.Kind)
		return nil
	}
	return code.BadConfig.Errorf("%s: %s is on %s, which does not overwrite in place, so old shares of the vault key could never be erased; "+
		"move it to XFS, or to ext4 with its defaults, or take that risk by setting %s = true", place.Setting, place.Path, place.Kind, AllowUnerasable)
}
