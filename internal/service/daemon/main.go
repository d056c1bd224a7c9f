package daemon

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/base/logqueue"
)

// Main calls RunNode or RunGateway as the whole work of this process, which must exit when
// it returns. The log goes to standard error, whose reader can neither end the process nor keep it alive.
func Main(ctx context.Context, run func(context.Context, string, Options) error, path string) error {
	if err := forbidDumps(); err != nil {
		return fmt.Errorf("turning off core dumps: %w", err)
	}
	signal.Ignore(syscall.SIGPIPE)
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	err := run(ctx, path, Options{Log: os.Stderr, alone: true, reload: reload})
	if err != nil {
		// The caller prints the error, which may block. Nothing restarts a process that has not exited.
		time.AfterFunc(logqueue.Patience, func() { os.Exit(1) })
	}
	return err
}
