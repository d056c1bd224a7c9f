package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/internal/ops/devnet"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"sealed-lab": main}) }

// TestTranscripts runs the scripts in testdata against real processes.
func TestTranscripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Defer(func() { // whatever became of the script
				if cluster, err := devnet.Open(env.WorkDir + "/run"); err == nil {
					cluster.Down()
					cluster.Close()
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// soon VARIABLE sets a variable to a start time that every part can meet.
			"soon": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(args[0], fmt.Sprint(time.Now().Unix()+6))
			},
		},
	})
}
