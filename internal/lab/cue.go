package lab

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
)

// warmLine is what a part writes before its record, once its clients are warm.
const warmLine = "warm\n"

// LoadOnCue is Load for a process that Run has started. It says on out when it is
// warm, reads the start time from in, and writes its record to out. It gives up if
// in ends, so that a run which is killed leaves no load behind.
func (e *Experiment) LoadOnCue(ctx context.Context, p Part, in io.Reader, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := make(chan time.Time, 1)
	go func() {
		defer cancel()
		var nanoseconds int64
		_, err := fmt.Fscanln(in, &nanoseconds)
		if err != nil {
			return
		}
		start <- time.Unix(0, nanoseconds)
		_, _ = io.Copy(io.Discard, in) // only its end matters
	}()
	p.cue = func() (time.Time, error) {
		_, err := io.WriteString(out, warmLine)
		if err != nil {
			return time.Time{}, err
		}
		select {
		case t := <-start:
			return t, nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	}
	record, err := e.Load(ctx, p)
	if err != nil {
		return err
	}
	return record.Write(out)
}

// loadWith applies the whole load and the faults, and measures every process. If
// commands send the trades, this process follows settlement. Its own record is the first.
func (e *Experiment) loadWith(ctx context.Context, commands []*exec.Cmd) ([]*Record, error) {
	own := Part{Number: len(commands), Of: max(1, len(commands)), Settles: true, Watches: e.Cluster.All(), Strikes: e.Cluster.All()}
	if len(commands) == 0 {
		record, err := e.Load(ctx, own)
		return []*Record{record}, err
	}

	records := make([]*Record, 1+len(commands))
	all, ctx := errgroup.WithContext(ctx)
	warm, ended, cued := make(chan struct{}, len(commands)), make(chan struct{}, len(commands)), make(chan struct{})
	var start time.Time
	for i, cmd := range commands {
		all.Go(func() (err error) {
			defer func() { ended <- struct{}{} }()
			records[1+i], err = runPart(ctx, cmd, func() (time.Time, error) {
				warm <- struct{}{}
				err := receive(ctx, cued, 1)
				if err != nil {
					return time.Time{}, err
				}
				return start, nil
			})
			if err != nil {
				return fmt.Errorf("part %d of the load: %w", i, err)
			}
			return nil
		})
	}
	own.cue = func() (time.Time, error) {
		err := receive(ctx, warm, len(commands))
		if err != nil {
			return time.Time{}, err
		}
		start = time.Now().Add(cueAhead).Round(0)
		close(cued)
		return start, nil
	}
	own.linger = func() { _ = receive(ctx, ended, len(commands)) } // Load returns the context's error
	all.Go(func() (err error) {
		records[0], err = e.Load(ctx, own)
		return err
	})
	return records, all.Wait()
}

// cueAhead leaves time for the start to reach every part on a crowded machine.
const cueAhead = 3 * warmUp

func receive(ctx context.Context, c <-chan struct{}, times int) error {
	for range times {
		select {
		case <-c:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// runPart runs a command that calls LoadOnCue, and returns its record.
func runPart(ctx context.Context, cmd *exec.Cmd, cue func() (time.Time, error)) (*Record, error) {
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	err = cmd.Start()
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { in.Close() })()
	record, err := converse(in, bufio.NewReader(out), cue)
	in.Close()
	return record, errors.Join(err, cmd.Wait())
}

func converse(in io.Writer, out *bufio.Reader, cue func() (time.Time, error)) (*Record, error) {
	line, _ := out.ReadString('\n')
	if line != warmLine {
		return nil, errors.New("it ended before its clients were warm")
	}
	start, err := cue()
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintln(in, start.UnixNano())
	if err != nil {
		return nil, err
	}
	record, whole := decodeRecord(out)
	if !whole {
		return nil, errors.New("it ended without a record")
	}
	return record, nil
}
