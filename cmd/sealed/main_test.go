package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk/ondisk"
)

func TestMain(m *testing.M) {
	// Under the race detector, each of hundreds of commands would idle for a second at its exit.
	os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	ondisk.Temp()
	testscript.Main(m, map[string]func(){"sealed": main, "submit-by-address": submitByAddress})
}

// TestTranscripts runs the scripts in testdata against real processes.
func TestTranscripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			ports, release, err := devnet.ReservePorts(2)
			if err != nil {
				return err
			}
			env.Defer(release)
			for i, port := range ports {
				env.Setenv(fmt.Sprint("SPARE", i), fmt.Sprint("127.0.0.1:", port))
			}
			env.Defer(func() { // whatever became of the script
				if cluster, err := devnet.Open(env.WorkDir + "/run"); err == nil {
					cluster.Down()
					cluster.Close()
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "field": field, "crash": crash, "capture": capture, "await": await, "enact": enact, "hide": hide, "mark": mark, "monitor": monitor,
			"soon": soon, "sell": sell, "lines": awaitLines, "flip": flip, "unsaved": unsaved, "unread": unread, "resave": resave, "announced": announced, "halfadjust": halfadjust, "halfvoid": halfvoid,
			"cancelunaccepted": cancelUnaccepted,
		},
	})
}

// exits CODE PROGRAM ARG... is exec for a given exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	got := 0
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := err.(*exec.ExitError); ok {
		got, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(got) != args[0] {
		ts.Fatalf("exit code %d", got)
	}
}

// field VARIABLE FILE KEY... sets a variable to a text or a small number in a JSON file.
func field(ts *testscript.TestScript, _ bool, args []string) {
	var v any
	ts.Check(json.Unmarshal([]byte(ts.ReadFile(args[1])), &v))
	for _, key := range args[2:] {
		if i, err := strconv.Atoi(key); err == nil {
			v = v.([]any)[i]
		} else {
			v = v.(map[string]any)[key]
		}
	}
	ts.Setenv(args[0], fmt.Sprint(v))
}

// crash [-wipe] NAME... kills processes of the cluster in run.
func crash(ts *testscript.TestScript, _ bool, args []string) {
	wipe := args[0] == "-wipe"
	cluster, err := devnet.Open(ts.MkAbs("run"))
	ts.Check(err)
	defer cluster.Close()
	victims, err := cluster.Named(slices.DeleteFunc(args, func(arg string) bool { return arg == "-wipe" })...)
	ts.Check(err)
	ts.Check(cluster.Kill(victims...))
	for _, p := range victims {
		if wipe {
			ts.Check(os.RemoveAll(cluster.DataDir(p)))
		}
	}
}

// capture VARIABLE sets a variable to the last command's output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
}

// await PATTERN waits until the status of the cluster in run matches.
func await(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		ts.Exec("sealed", "status", "--genesis", "run/genesis.json")
		if regexp.MustCompile("(?m)" + args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("it never came to that")
}

// soon PROGRAM ARG... is exec for a program that may fail until the cluster has settled.
func soon(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(2 * time.Minute); ts.Exec(args[0], args[1:]...) != nil; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			ts.Fatalf("it never succeeded")
		}
	}
}

// enact ACT ARG... has the authority of the cluster in run propose, sign and apply.
func enact(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.RemoveAll(ts.MkAbs("enacted.json")))
	for _, step := range [][]string{
		slices.Concat([]string{"propose"}, args, []string{"--out", "enacted.json"}),
		{"sign", "--key", "run/authority/key0", "enacted.json"},
		{"sign", "--key", "run/authority/key2", "enacted.json"},
		{"apply", "enacted.json"},
	} {
		ts.Check(ts.Exec("sealed", slices.Concat([]string{"authority"}, step, []string{"--genesis", "run/genesis.json", "--roster", "run/roster.json"})...))
	}
}
