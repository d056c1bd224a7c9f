// Package s3test starts a real S3 server for one test: Versity Gateway, from the tools' module.
// It sets the server up as docs/archive.md says, with the policy in deploy/bucket-policy.json.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/sealed/internal/storage/archive/s3"
)

// Bucket is the one that a Server has.
const Bucket = "sealed"

const ownerKey, nodesKey, secret = "owner", "nodes", "only-for-this-test"

// A Server listens on loopback.
type Server struct {
	Process      *os.Process
	Owner, Nodes *minio.Client // with the key that may do anything, and with the one that nodes get

	t            testing.TB
	dir, address string
}

// program builds the server, unless Go's cache has it, and returns its path and the repository's root.
var program = sync.OnceValues(func() (paths [2]string, err error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return paths, err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	build := exec.Command("go", "tool", "-modfile=tools/go.mod", "-n", "versitygw")
	build.Dir, build.Stderr = root, os.Stderr
	path, err := build.Output()
	return [2]string{strings.TrimSpace(string(path)), root}, err
})

// Start returns a server with an empty bucket that has versioning.
func Start(t testing.TB) *Server {
	t.Helper()
	paths, err := program()
	s := &Server{t: t, dir: t.TempDir()}
	s.check(err)
	for _, sub := range []string{"buckets", "versions", "users", "attributes"} {
		s.check(os.Mkdir(filepath.Join(s.dir, sub), 0o700))
	}
	for !s.listen(paths[0]) { // another process may take the port first
	}
	s.admin("create-user", "--access", nodesKey, "--secret", secret, "--role", "user")
	const profile = "[%s]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
	keys := fmt.Sprintf(profile+profile, "default", nodesKey, secret, "owner", ownerKey, secret)
	s.check(os.WriteFile(filepath.Join(s.dir, "credentials"), []byte(keys), 0o600))

	s.Owner, s.Nodes = s.client(ownerKey), s.client(nodesKey)
	policy, err := os.ReadFile(filepath.Join(paths[1], "deploy", "bucket-policy.json"))
	s.check(err)
	s.check(s.Owner.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}))
	s.check(s.Owner.EnableVersioning(t.Context(), Bucket))
	s.check(s.Owner.SetBucketPolicy(t.Context(), Bucket, string(policy)))
	return s
}

func (s *Server) admin(args ...string) {
	paths, _ := program() // Start has checked it
	admin := exec.Command(paths[0], append([]string{"admin", "--access", ownerKey, "--secret", secret, "--endpoint-url", "http://" + s.address}, args...)...)
	admin.Stderr = s.t.Output()
	s.check(admin.Run())
}

// SetNodesSecret gives the nodes' key another secret, and returns the server's endpoint.
func (s *Server) SetNodesSecret(secret string) (endpoint string) {
	s.admin("update-user", "--access", nodesKey, "--secret", secret)
	return "http://" + s.address
}

// listen starts the server on a free port, and reports whether it got that.
func (s *Server) listen(program string) bool {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	s.address = free.Addr().String()
	s.check(free.Close())
	in := func(sub string) string { return filepath.Join(s.dir, sub) }
	server := exec.Command(program, "--quiet", "--port", s.address, "--access", ownerKey, "--secret", secret, "--iam-dir", in("users"),
		"posix", "--versioning-dir", in("versions"), "--sidecar", in("attributes"), in("buckets"))
	var output strings.Builder
	server.Stderr = &output
	s.check(server.Start())
	ended := make(chan struct{})
	go func() {
		server.Wait()
		close(ended)
	}()
	s.Process = server.Process
	s.t.Cleanup(func() {
		server.Process.Kill()
		<-ended
	})
	for {
		select {
		case <-ended:
			if !strings.Contains(output.String(), "address already in use") {
				s.t.Fatalf("the server has ended: %s", &output)
			}
			return false
		case <-time.After(20 * time.Millisecond):
		}
		if conn, err := net.Dial("tcp", s.address); err == nil {
			conn.Close()
			return true
		}
	}
}

func (s *Server) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *Server) client(key string) *minio.Client {
	client, err := minio.New(s.address, &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: "us-east-1"})
	s.check(err)
	return client
}

// URL returns the place of a prefix in the bucket, with the nodes' key.
func (s *Server) URL(prefix string) string {
	return fmt.Sprintf("%s%s/%s?endpoint=http://%s&credentials=%s", s3.Scheme, Bucket, prefix, s.address, filepath.Join(s.dir, "credentials"))
}

// OwnerURL is URL with the owner's key, which laying out a cluster needs, since it sets the bucket up.
func (s *Server) OwnerURL(prefix string) string { return s.URL(prefix) + "&profile=owner" }

// Open opens the place that URL returns.
func (s *Server) Open(prefix string) *s3.Bucket {
	b, err := s3.Open(s.URL(prefix))
	s.check(err)
	return b
}

// Empty deletes every version under a prefix, as only the bucket's owner can.
func (s *Server) Empty(prefix string) {
	var objects []minio.ObjectInfo
	for object := range s.Owner.ListObjectsIter(s.t.Context(), Bucket, minio.ListObjectsOptions{Prefix: prefix + "/", Recursive: true, WithVersions: true}) {
		s.check(object.Err)
		objects = append(objects, object)
	}
	for _, object := range objects {
		s.check(s.Owner.RemoveObject(s.t.Context(), Bucket, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID}))
	}
}
