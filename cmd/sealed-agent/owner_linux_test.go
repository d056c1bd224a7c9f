package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
)

// Under any other user than root, the profile's owner is that user, and the test shows only that nothing changes it.
func TestAnAgentThatRootStartsLeavesNothingOfRootsInAProfile(t *testing.T) {
	t.Parallel()
	c, owner := layOut(t, devnet.Options{Dealers: 4}), os.Geteuid()
	if owner == 0 {
		owner = 65534
	}
	each := func(dir string, visit func(path string, info fs.FileInfo) error) {
		must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil {
				return err
			}
			return visit(path, info)
		}))
	}
	each(filepath.Dir(t.TempDir()), func(path string, _ fs.FileInfo) error { return os.Lchown(path, owner, -1) })
	p := start(t, c.ProfileDir("m0"))
	p.call(202, "POST /v1/trades?to=m1&wait=0", "queued", "x")
	p.kill()
	each(p.profile, func(path string, info fs.FileInfo) error {
		if got := int(info.Sys().(*syscall.Stat_t).Uid); got != owner {
			t.Errorf("%s belongs to %d", path, got)
		}
		return nil
	})
}
