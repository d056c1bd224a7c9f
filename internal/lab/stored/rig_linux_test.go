package stored

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/base/testkit/rerun"
)

// programs is the variable that names the folder of today's programs. Only the isolated process has it.
const programs = "SEALED_STORED_PROGRAMS"

// isolated runs a test in a network namespace of its own, because the stored ledger's
// ports are fixed. The test finds today's programs on its PATH.
func isolated(t *testing.T, test func(*testing.T)) {
	if bin := os.Getenv(programs); bin != "" {
		raiseLoopback(t)
		t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
		test(t)
		return
	}
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "tidewater.example/sealed/cmd/sealed", "tidewater.example/sealed/cmd/sealed-agent", "tidewater.example/sealed/examples/controller")
	cmd, err := rerun.Command(t, programs+"="+bin)
	check(t, err)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if os.Getuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	output, err := cmd.CombinedOutput()
	if err != nil || !rerun.Passed(t.Name(), output) {
		t.Fatalf("it did not pass in a network namespace, which takes root or user namespaces (%v):\n%s", err, output)
	}
}

func raiseLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	check(t, err)
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	check(t, err)
	request.SetUint16(unix.IFF_UP)
	check(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// unpack makes a copy of a stored ledger the working directory, and stops its cluster when the test ends.
func unpack(t *testing.T, archive string) {
	dir := t.TempDir()
	run(t, "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", dir)
	t.Chdir(dir)
	t.Cleanup(func() {
		run(t, "sealed", "dev", "down", "--dir", "run")
		if !t.Failed() {
			return
		}
		logs, _ := filepath.Glob("run/processes/*/log")
		for _, log := range logs {
			t.Logf("%s:\n%s", log, file(t, log))
		}
	})
}

// try runs a program, and returns its standard output and error.
func try(program string, args ...string) (stdout, stderr string, err error) {
	var out, diagnostics bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = &out, &diagnostics
	err = cmd.Run()
	return out.String(), diagnostics.String(), err
}

// run returns the output of a program that must succeed.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	stdout, stderr, err := try(program, args...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, stderr)
	}
	return stdout
}

// as runs one of a member's commands.
func as(t *testing.T, member string, args ...string) string {
	t.Helper()
	return run(t, "sealed", append(args, "--profile", "run/members/"+member)...)
}

// refused runs one of a member's commands, which must fail with this code.
func refused(t *testing.T, code, member string, args ...string) {
	t.Helper()
	stdout, stderr, err := try("sealed", append(args, "--profile", "run/members/"+member)...)
	if err == nil || stdout != "" || !strings.Contains(stderr, code) {
		t.Errorf("%s ran %v, and got %d bytes and %q (%v); want %s", member, args, len(stdout), stderr, err, code)
	}
}

func file(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile(name)
	check(t, err)
	return string(data)
}

// A place is what a receipt and a line of a settlement both say of a trade.
type place struct {
	Position int
	ID       string
}

func placeOf(t *testing.T, text string) (p place) {
	t.Helper()
	check(t, json.Unmarshal([]byte(text), &p))
	return p
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
