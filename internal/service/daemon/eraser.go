package daemon

import (
	"os"
	"os/exec"
	"runtime"

	"tidewater.example/sealed/internal/node/custody"
)

// EraserArgument is the one argument with which a node starts its own program again, to erase secrets in a folder
// that it has left. A program that calls [Main] must then call [RunEraser], and do nothing else.
const EraserArgument = "erase-for-node"

// RunEraser does what the node that started this process asks.
func RunEraser() error { return custody.ServeErasure(os.Stdin, os.Stdout) }

// eraser returns nil unless the process is the node's own, since another program would not know the argument.
func (o Options) eraser() func() *exec.Cmd {
	if !o.alone {
		return nil
	}
	program, _ := os.Executable() // without it the command fails, and the node erases by itself
	if runtime.GOOS == "linux" {
		program = "/proc/self/exe" // which is this build, even after an upgrade has replaced the file
	}
	return func() *exec.Cmd { return &exec.Cmd{Path: program, Args: []string{os.Args[0], EraserArgument}} }
}
