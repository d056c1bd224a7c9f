package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
)

const (
	root = "../../.."
	// olderCommit is the last release, from which a live cluster must be able to roll.
	olderCommit = "d4cfc1f8"
	// traderSource is compiled against the SDK of each build.
	traderSource = "internal/lab/upgrade/testdata/trader"
)

// A build is the paths of one commit's programs.
type build struct{ sealed, trader string }

// buildBoth compiles olderCommit and the present source.
func buildBoth(t *testing.T) (older, newer build) {
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	if out, err := exec.Command("git", "-C", root, "archive", "-o", archive, olderCommit).CombinedOutput(); err != nil {
		t.Fatalf("this test needs a clone that has commit %s; try `git fetch --unshallow`: %v\n%s", olderCommit, err, out)
	}
	if out, err := exec.Command("tar", "-xf", archive, "-C", source).CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", olderCommit, err, out)
	}
	must(t, os.RemoveAll(filepath.Join(source, traderSource)))
	must(t, os.CopyFS(filepath.Join(source, traderSource), os.DirFS(filepath.Join(root, traderSource))))

	var compilers errgroup.Group
	compile := func(from string) build {
		to := t.TempDir()
		compilers.Go(func() error {
			// With -trimpath, Go's cache serves the older source in whichever folder it is unpacked.
			out, err := exec.Command("go", "build", "-C", from, "-trimpath", "-o", to+"/", "./cmd/sealed", "./"+traderSource).CombinedOutput()
			t.Logf("%s", out)
			return err
		})
		return build{filepath.Join(to, "sealed"), filepath.Join(to, "trader")}
	}
	older, newer = compile(source), compile(root)
	must(t, compilers.Wait())
	return older, newer
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
