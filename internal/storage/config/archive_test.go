package config

import (
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAnArchiveInsideTheDataFolderIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	_, err := LoadNode(written(t, "node.toml", goodNode+"archives = ['data/old']"))
	refused(t, err, "lies inside dir")

	if err := errors.Join(os.MkdirAll("data/old", 0o700), os.Symlink("data/old", "linked")); err != nil {
		t.Fatal(err)
	}
	n, err := LoadNode(written(t, "node.toml", goodNode+"archives = ['linked']"))
	if err != nil {
		t.Fatalf("loading the file has looked at the archive, which may hang: %v", err)
	}
	refused(t, n.FollowArchives(slog.New(slog.DiscardHandler)), "lies inside dir")
}

func TestAnArchiveThatHangsDoesNotHoldUpTheStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var log strings.Builder
		n := Node{Dir: "/data", Archive: Archive{Archives: []string{"/mnt/old"}}}
		err := n.followArchives(slog.New(slog.NewTextHandler(&log, nil)), func(string, string) bool {
			<-t.Context().Done()
			return true
		})
		if err != nil || !strings.Contains(log.String(), "/mnt/old") {
			t.Errorf("got the error %v, and the log %q", err, &log)
		}
	})
}

func TestABucketsCredentialsCountFromTheConfigFile(t *testing.T) {
	dir := t.TempDir()
	n, err := LoadNode(written(t, filepath.Join(dir, "node.toml"), goodNode+"archives = ['s3://sealed/north?endpoint=http://127.0.0.1:1&credentials=s3']"))
	if err != nil {
		t.Fatal(err)
	}
	u, err := url.Parse(n.Archives[0])
	if err != nil || u.Path != "/north" || u.Query().Get("endpoint") != "http://127.0.0.1:1" || u.Query().Get("credentials") != filepath.Join(dir, "s3") {
		t.Errorf("got %s: %v", n.Archives[0], err)
	}
}

func TestALinkLeadsNoArchiveAwayFromItsFiles(t *testing.T) {
	dir := t.TempDir()
	in := func(path string) string { return filepath.Join(dir, path) }
	if err := errors.Join(os.MkdirAll(in("disk/node"), 0o700), os.MkdirAll(in("north/archive"), 0o700), os.Symlink(in("disk/node"), in("north/node"))); err != nil {
		t.Fatal(err)
	}
	written(t, in("north/archive/sealed-archive"), "")
	n, err := LoadNode(written(t, in("north/node/node.toml"), goodNode+"archives = ['../archive']"))
	if err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) { // so that a busy machine does not pass for a mount that hangs
		if err := n.FollowArchives(slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "north/archive") {
			t.Errorf("got %v", err)
		}
	})
}
