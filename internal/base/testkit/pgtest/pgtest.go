// Package pgtest starts a real PostgreSQL server for one test.
package pgtest

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// nobody is the user that runs the server for root, whom PostgreSQL refuses.
const nobody = 65534

// Start returns the URL of an empty database, on a server with default settings that listens only on a socket of its own.
// If PostgreSQL is not installed it skips the test, unless SEALED_POSTGRES is set, as it is in CI.
func Start(t testing.TB) string {
	t.Helper()
	bin := programs(t)
	dir, err := os.MkdirTemp("/tmp", "pgtest") // a socket's path must be short, and open to nobody
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	as := new(syscall.SysProcAttr)
	if os.Getuid() == 0 {
		as.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(dir, nobody, nobody); err != nil {
			t.Fatal(err)
		}
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(bin, name), args...)
		cmd.Dir, cmd.SysProcAttr = dir, as
		return cmd
	}
	out, err := command("initdb", "-D", "data", "-U", "office", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput()
	if err != nil {
		t.Fatalf("initdb: %v: %s", err, out)
	}
	server := command("postgres", "-D", "data", "-k", dir, "-h", "", "-c", "log_min_messages=fatal")
	server.Stderr = t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Process.Signal(syscall.SIGQUIT)
		server.Wait()
	})
	for began := time.Now(); command("pg_isready", "-h", dir, "-U", "office", "-d", "postgres").Run() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("PostgreSQL did not start")
		}
	}
	return "postgres://office@/postgres?host=" + url.QueryEscape(dir)
}

// programs returns the folder of the server's programs, which Debian keeps off the path.
func programs(t testing.TB) string {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		found = append(found, path)
	}
	switch {
	case len(found) > 0:
	case os.Getenv("SEALED_POSTGRES") != "":
		t.Fatal("PostgreSQL is not installed")
	default:
		t.Skip("PostgreSQL is not installed; Debian has it in the package postgresql")
	}
	return filepath.Dir(found[0])
}
