package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
)

// AllowUnerasable is the name of the setting [Node.AllowUnerasableSecrets].
const AllowUnerasable = "allow_unerasable_secrets"

// A FileSystemJudge names the kind of the file system at a path if that has some fault, and otherwise returns "".
type FileSystemJudge func(path string) (kind string)

// A Place is a path that a setting names, with the kind of its file system if a judge has found fault with that.
type Place struct{ Setting, Path, Kind string }

// KeySharesDir is the folder within [Node.Dir] that holds secrets. The others hold nothing that must be erased.
const KeySharesDir = "keyshares"

// deepestMount is how far beneath the data folder a mount or a link is sought. The node's own folders go no deeper, and it ends a loop of links.
const deepestMount = 4

// writtenPlaces returns where the node writes. The key file may be a link, and its twins and its watermark lie beside the link.
func (n *Node) writtenPlaces() []Place {
	folder := filepath.Dir(n.Key)
	places := []Place{{Setting: "dir", Path: n.Dir}, {Setting: "key", Path: folder}, {Setting: "key", Path: n.Key}}
	entries, _ := os.ReadDir(folder) // whoever uses the folder will meet the error
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(n.Key)+".") {
			places = append(places, Place{Setting: "key", Path: filepath.Join(folder, entry.Name())})
		}
	}
	return places
}

// placesBeneath returns the folders and links within a part of the data folder, since each may lead to another file system.
// It leaves out an archive, whose mount may hang.
func (n *Node) placesBeneath(folder string, depth int) (places []Place) {
	if depth == 0 {
		return nil
	}
	entries, _ := os.ReadDir(folder) // it may be a link to a file, or not be there yet
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if entry.Type()&(os.ModeDir|os.ModeSymlink) != 0 && !n.isArchive(path) {
			places = append(places, Place{Setting: "dir", Path: path})
			places = append(places, n.placesBeneath(path, depth-1)...)
		}
	}
	return places
}

func (n *Node) isArchive(path string) bool {
	path, _ = filepath.Abs(path)
	return slices.ContainsFunc(n.Archives, func(archive string) bool {
		archive, _ = filepath.Abs(archive)
		return archive == path
	})
}

// FindUnerasable returns the first place from which the node's secrets cannot be erased, or nil.
func (n *Node) FindUnerasable(judge FileSystemJudge) *Place {
	shares := filepath.Join(n.Dir, KeySharesDir)
	places := slices.Concat(n.writtenPlaces(), []Place{{Setting: "dir", Path: shares}}, n.placesBeneath(shares, deepestMount-1))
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
