//go:build unix

// Package guide runs the commands of the manual as a reader would type them.
package guide

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

// Commands returns those that a document gives to run.
func Commands(document string) (script string) {
	for _, block := range regexp.MustCompile("(?s)\n```sh\n(.*?)```").FindAllStringSubmatch(document, -1) {
		script += block[1]
	}
	return script
}

// Run runs a script in a folder, with bin on its path, and then stops what it has started. Only its ports are changed.
func Run(t *testing.T, script, dir, bin string, limit time.Duration) error {
	ports, release, err := devnet.ReservePorts(52) // the manual's ports run from 7400 to 7451
	if err != nil {
		return err
	}
	defer release()
	script = regexp.MustCompile(`[:=]74\d\d\b`).ReplaceAllStringFunc(script, func(port string) string {
		offset, _ := strconv.Atoi(port[3:])
		return fmt.Sprint(port[:1], ports[offset]) // they are consecutive
	})
	out, err := os.Create(filepath.Join(t.TempDir(), "transcript"))
	if err != nil {
		return err
	}
	defer out.Close()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", `trap 'kill $(jobs -p) || true; wait' EXIT`+"\nset -euxo pipefail\n"+script)
	shell.Dir, shell.Stdout, shell.Stderr = dir, out, out
	shell.Env = append(os.Environ(), "GOMAXPROCS=2", "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	err = shell.Run()
	transcript, _ := os.ReadFile(out.Name()) // it only explains a failure
	t.Logf("%s", transcript)
	return err
}
