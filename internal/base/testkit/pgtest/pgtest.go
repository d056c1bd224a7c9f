// Package pgtest starts a real PostgreSQL server for one test.
package pgtest

import (
	"fmt"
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
	as := unprivileged()
	if as.Credential != nil {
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

// StartPooled is Start with PgBouncer in front, which gives each transaction another of the server's sessions.
func StartPooled(t testing.TB) string {
	t.Helper()
	direct, err := url.Parse(Start(t))
	if err != nil {
		t.Fatal(err)
	}
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		program = "/usr/sbin/pgbouncer"
	}
	if _, err := os.Stat(program); err != nil {
		lacks(t, "PgBouncer", "pgbouncer")
	}
	dir := direct.Query().Get("host")
	settings := fmt.Sprintf("[databases]\npostgres = host=%s user=office\n[pgbouncer]\nlisten_port = 6432\nunix_socket_dir = %[1]s\n"+
		"auth_type = any\npool_mode = transaction\nserver_round_robin = 1\nmin_pool_size = 3\n", dir)
	if err := os.WriteFile(filepath.Join(dir, "pooler.ini"), []byte(settings), 0o644); err != nil {
		t.Fatal(err)
	}
	pooler := exec.Command(program, "--quiet", filepath.Join(dir, "pooler.ini"))
	pooler.SysProcAttr = unprivileged()
	if err := pooler.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		pooler.Process.Kill()
		pooler.Wait()
	})
	for began := time.Now(); exec.Command(filepath.Join(programs(t), "pg_isready"), "-h", dir, "-p", "6432", "-U", "office", "-d", "postgres").Run() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("PgBouncer did not start")
		}
	}
	return direct.String() + "&port=6432"
}

func unprivileged() *syscall.SysProcAttr {
	as := new(syscall.SysProcAttr)
	if os.Getuid() == 0 {
		as.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return as
}

// lacks ends a test for want of a program.
func lacks(t testing.TB, program, debianPackage string) {
	if os.Getenv("SEALED_POSTGRES") != "" {
		t.Fatalf("%s is not installed", program)
	}
	t.Skipf("%s is not installed; Debian has it in the package %s", program, debianPackage)
}

// programs returns the folder of the server's programs, which Debian keeps off the path.
func programs(t testing.TB) string {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		found = append(found, path)
	}
	if len(found) == 0 {
		lacks(t, "PostgreSQL", "postgresql")
	}
	return filepath.Dir(found[0])
}
