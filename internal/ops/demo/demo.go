// Package demo shows the ledger's promises on a real cluster, which it starts on
// this machine and takes away again. All that it reports, it has checked.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/console"
	"tidewater.example/sealed/internal/ops/devnet"
)

// stepTimeout turns a hang into an error. No step should come near it.
const stepTimeout = 90 * time.Second

// A demo is what one step leaves for the next.
type demo struct {
	narrator
	Options
	cluster *devnet.Cluster
	console *console.Console
	staying bool // the story is told, and an interrupt is the expected end

	seller, buyer, stranger, office *client.Member

	first  *client.Draft
	public []byte // a part of the first trade's commitment, which the nodes do keep
	saved  map[client.ID][]byte
	served []devnet.Process // the dealers of the first round
}

// Options shape a demo.
type Options struct {
	Size
	Stay    bool // go on trading after the story, until interrupted
	Browser bool // open the console, if someone is there to see it
}

// A cancelOnError is a writer that ends a context when a write fails.
type cancelOnError struct {
	io.Writer
	cancel context.CancelFunc
}

func (w cancelOnError) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err != nil {
		w.cancel()
	}
	return n, err
}

// Run tells the story on out. However it ends, it leaves no process or file.
func Run(ctx context.Context, o Options, out io.Writer) (err error) {
	// Holding these signals keeps a second Ctrl-C, a closed terminal or a closed
	// pipe from ending this process before it has ended the others.
	ctx, release := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer release()
	// A write to a killed process's socket raises SIGPIPE too, so that signal is
	// dropped, and the demo ends when a write to out fails instead.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)

	dir, err := os.MkdirTemp("", "sealed-demo-")
	if err != nil {
		return err
	}
	d := &demo{narrator: newNarrator(out), Options: o, saved: make(map[client.ID][]byte)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.out = cancelOnError{out, cancel}
	defer func() {
		if ctx.Err() != nil && d.staying {
			err = nil
		} else if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		if left := errors.Join(d.stop(), os.RemoveAll(dir)); left != nil {
			err = errors.Join(err, fmt.Errorf("cleaning up %s: %w", dir, left))
			return
		}
		d.close("Every process is stopped and every file removed.")
	}()
	if d.cluster, err = devnet.Create(dir, o.options()); err != nil {
		return err
	}

	for _, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"A ledger starts", d.start},
		{"A private trade", d.trade},
		{"The market opens", d.market},
		{"A deal, billed and proved", d.deal},
		{"What the nodes know", d.search},
		{"A third of the dealers die", d.kill},
		{"A new committee takes over", d.handOver},
		{"The first trade, from the new committee alone", d.rebuild},
	} {
		d.heading(step.title)
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step.run(ctx)
		if cancel(); err != nil {
			return err
		}
	}
	if d.staying = d.Stay; d.staying {
		d.heading("Business as usual")
		return d.stay(ctx)
	}
	return nil
}

func (d *demo) stop() error {
	if d.console != nil {
		d.console.Close()
	}
	for _, m := range []*client.Member{d.seller, d.buyer, d.stranger, d.office} {
		if m != nil {
			m.Close()
		}
	}
	if d.cluster == nil {
		return nil
	}
	return errors.Join(d.cluster.Kill(d.cluster.All()...), d.cluster.Close())
}
