package places

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/config"
)

func TestOneArchiveMayNotBeNamedInsideTheOther(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	const here, there = "?endpoint=http://127.0.0.1:1", "?endpoint=http://127.0.0.1:2" // nothing is dialled
	for pair, nested := range map[[2]string]bool{
		{"/old", "/old/v2"}:                                  true,
		{"/old", "/old-v2"}:                                  false,
		{"s3://sealed" + here, "s3://sealed/v2" + here}:      true,
		{"s3://sealed/a" + here, "s3://sealed/a/v2/" + here}: true,
		{"s3://sealed/a" + here, "s3://sealed/ab" + here}:    false,
		{"s3://sealed" + here, "s3://other/v2" + here}:       false,
		{"s3://sealed" + here, "s3://sealed/v2" + there}:     false,
		{"s3://sealed" + here, "/old"}:                       false,
	} {
		for _, order := range [][]string{{pair[0], pair[1]}, {pair[1], pair[0]}} {
			if _, err := OfNode(&config.Node{Archive: config.Archive{Archives: order}}); (err != nil) != nested {
				t.Errorf("%v gives %v", order, err)
			}
		}
	}
}

func TestAFolderInMemoryKeepsNothingUnlessItIsAllowed(t *testing.T) {
	const dir = "/dev/shm"
	if mounts, _ := os.ReadFile("/proc/mounts"); !bytes.Contains(mounts, []byte(dir+" tmpfs")) {
		t.Skip("there is no tmpfs at " + dir)
	}
	for _, allowed := range []bool{false, true} {
		archives, err := OfNode(&config.Node{AllowFoldersInMemory: allowed, Archive: config.Archive{Archives: []string{dir + "/yet/to/be/made"}}})
		if err != nil {
			t.Fatal(err)
		}
		if err := archives[0].(archive.Expirer).CheckLasts(t.Context()); errors.Is(err, archive.ErrUnsafe) == allowed {
			t.Errorf("it is allowed: %v, and the check says %v", allowed, err)
		}
	}
}
