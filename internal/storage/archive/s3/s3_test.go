package s3_test

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
	"tidewater.example/sealed/internal/storage/disk"
)

func ok(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, a archive.Archive, name string, data []byte) archive.Copy {
	t.Helper()
	c, err := a.Put(t.Context(), name, io.MultiReader(bytes.NewReader(data)), sumOf(data))
	ok(t, err)
	return c
}

func sumOf(data []byte) archive.Sum {
	return archive.Sum{Size: int64(len(data)), SHA256: sha256.Sum256(data), MD5: md5.Sum(data)}
}

func wantCopy(t *testing.T, a archive.Archive, c archive.Copy, want []byte) {
	t.Helper()
	listed, err := a.List(t.Context(), c.Name)
	ok(t, err)
	for _, other := range listed {
		if got := make([]byte, len(want)-1); other == c && a.Read(t.Context(), c, got, 1) == nil && bytes.Equal(got, want[1:]) {
			return
		}
	}
	t.Fatalf("%+v is not among %+v, or has changed", c, listed)
}

func TestABucketAndAFolderKeepEveryCopy(t *testing.T) {
	t.Parallel()
	large := make([]byte, 3<<20)
	rand.Read(large)
	for _, a := range []archive.Archive{s3test.Start(t).Open("north/one"), archive.NewFolder(disk.OS, t.TempDir()+"/new")} {
		ok(t, a.Check(t.Context()))
		first, second := put(t, a, "l/1.seat-01", large), put(t, a, "l/1.seat-01", []byte("junk"))
		put(t, a, "l/1.seat-010", []byte("a neighbour"))
		if _, err := a.Put(t.Context(), "l/1.seat-01", strings.NewReader("short"), sumOf([]byte("shorts"))); err == nil {
			t.Errorf("%v took a file that was cut short", a)
		}
		wantCopy(t, a, first, large)
		wantCopy(t, a, second, []byte("junk"))
		for name, want := range map[string]int{"l/1.seat-01": 2, "l/1.seat": 0, "other/1.common": 0} {
			if copies, err := a.List(t.Context(), name); len(copies) != want || err != nil {
				t.Errorf("%v lists %v for %s: %v", a, copies, name, err)
			}
		}
		if a.Read(t.Context(), second, make([]byte, 4), 2) == nil {
			t.Errorf("%v read past the end", a)
		}
		if size, err := a.Bytes(t.Context(), "l/"); size != 3<<20+4+11 || err != nil {
			t.Errorf("%v has %d bytes: %v", a, size, err)
		}
	}
}

func TestANodesKeyDestroysNothing(t *testing.T) {
	t.Parallel()
	server, ctx := s3test.Start(t), t.Context()
	b := server.Open("north")
	c := put(t, b, "l/1.common", []byte("the true file"))
	put(t, b, "l/1.common", []byte("junk"))
	for what, err := range map[string]error{
		"delete the version": server.Nodes.RemoveObject(ctx, s3test.Bucket, "north/l/1.common/0", minio.RemoveObjectOptions{VersionID: c.Version}),
		"delete the name":    server.Nodes.RemoveObject(ctx, s3test.Bucket, "north/l/1.common/0", minio.RemoveObjectOptions{}),
		"suspend versioning": server.Nodes.SuspendVersioning(ctx, s3test.Bucket),
		"remove the policy":  server.Nodes.SetBucketPolicy(ctx, s3test.Bucket, ""),
	} {
		if err == nil {
			t.Errorf("a node could %s", what)
		}
	}
	ok(t, server.Owner.RemoveObject(ctx, s3test.Bucket, "north/l/1.common/0", minio.RemoveObjectOptions{}))
	wantCopy(t, b, c, []byte("the true file"))

	ok(t, server.Owner.SuspendVersioning(ctx, s3test.Bucket))
	if err := b.Check(ctx); err == nil || !strings.Contains(err.Error(), "versioning") {
		t.Errorf("a bucket without versioning passed with the error %v", err)
	}
}

func TestAStrayKeyHidesNoCopy(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	b := server.Open("north")
	c := put(t, b, "l/1.common", []byte("the true file"))
	for _, stray := range []string{"\x01", "!", "0\x01", "0!", "00", "0 /0", "\x02/0"} {
		_, err := server.Nodes.PutObject(t.Context(), s3test.Bucket, "north/l/1.common/"+stray, strings.NewReader("x"), 1, minio.PutObjectOptions{})
		ok(t, err)
		wantCopy(t, b, c, []byte("the true file"))
	}
}

func TestABucketKeepsOnlyIfItsKeyCannotDelete(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	ok(t, server.Open("north").CheckKeeps(t.Context()))
	b, err := s3.Open(server.OwnerURL("north"))
	ok(t, err)
	c := put(t, b, "l/1.common", []byte("the true file"))
	if err := b.CheckKeeps(t.Context()); !errors.Is(err, archive.ErrUnsafe) {
		t.Errorf("with the owner's key the check gives %v", err)
	}
	wantCopy(t, b, c, []byte("the true file"))
}

func TestABadURLNamesItsFault(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	const endpoint = "endpoint=http://127.0.0.1:1"
	for place, want := range map[string]string{
		"s3://bucket/prefix":                              "endpoint is missing",
		"s3://bucket?endpoint=127.0.0.1:1":                "endpoint is missing or malformed",
		"s3://127.0.0.1:1/bucket":                         "not the name of a bucket",
		"s3://key:hidden@bucket?" + endpoint:              "has a key in it",
		"s3://bucket?secret=hidden&" + endpoint:           `has "secret"`,
		"s3://bucket?" + endpoint:                         "has no key",
		"s3://bucket?credentials=/nowhere/at&" + endpoint: "no such file",
	} {
		if _, err := s3.Open(place); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s gives the error %v", place, err)
		}
	}
}

func TestNothingThatMembersRunLinksTheClient(t *testing.T) {
	t.Parallel()
	const module = "tidewater.example/sealed/"
	deps, err := exec.Command("go", "list", "-deps", module+"client", module+"deal", module+"office", module+"cmd/sealed-agent", module+"examples/...").Output()
	if ok(t, err); bytes.Contains(deps, []byte("minio-go")) {
		t.Error("the SDK or the agent imports minio-go")
	}
}

func TestABucketKeepsNoFileThatChangedOnTheWay(t *testing.T) {
	t.Parallel()
	bucket, file := s3test.Start(t).Open("north"), make([]byte, 1<<20)
	sum := sumOf(file)
	file[len(file)/2]++
	if _, err := bucket.Put(t.Context(), "l/1.seat-01", bytes.NewReader(file), sum); err == nil {
		t.Error("the bucket took it")
	}
	if copies, err := bucket.List(t.Context(), "l/1.seat-01"); len(copies) > 0 || err != nil {
		t.Errorf("the bucket lists %v: %v", copies, err)
	}
}

func TestAKeyThatHadNoRightsIsAskedAgainWhetherItMayDelete(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	b := server.Open("north")
	ok(t, server.Owner.SetBucketPolicy(t.Context(), s3test.Bucket, ""))
	ok(t, b.CheckKeeps(t.Context()))
	ok(t, server.Owner.SetBucketPolicy(t.Context(), s3test.Bucket,
		`{"Statement": [{"Effect": "Allow", "Principal": {"AWS": ["nodes"]}, "Action": "s3:*", "Resource": ["arn:aws:s3:::sealed", "arn:aws:s3:::sealed/*"]}]}`))
	if err := b.CheckKeeps(t.Context()); !errors.Is(err, archive.ErrUnsafe) {
		t.Errorf("once the key may do anything, the check gives %v", err)
	}
}
