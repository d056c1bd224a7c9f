package settle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"tidewater.example/sealed/internal/base/code"
)

// Merge adds the lines of several files to f in the order of their positions, from the one that f was opened for, and stops
// before the first position that none of them holds. It returns that position. The files may still be growing.
//
// It never leaves a position out, since it cannot tell one that no grant covers from one whose file it was not given.
// So it fails if no file can get the position at which it stops. It also fails unless f and the files are of one ledger.
func (f *File) Merge(ctx context.Context, paths []string) (next uint64, _ error) {
	next = max(f.from, f.Last.Position+1)
	var inputs []*input
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return next, code.BadConfig.Errorf("%s: %v", path, errors.Unwrap(err))
		}
		defer file.Close()
		in, err := f.newInput(file, next)
		if err != nil {
			return next, code.BadConfig.Errorf("%s: %v", path, err)
		}
		inputs = append(inputs, in)
	}
	if err := f.checkLedgers(inputs); err != nil {
		return next, err
	}
	if err := f.matchColumns(inputs); err != nil {
		return next, err
	}
	out := bufio.NewWriterSize(f.out, bufferBytes)
	next, err := f.interleave(ctx, out, inputs, next)
	return next, errors.Join(err, out.Flush())
}

// matchColumns fails unless f and the inputs have the same columns. A file that has no trade yet takes those of the inputs.
func (f *File) matchColumns(inputs []*input) error {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(in *input) bool { return in.header == "" })
	if len(inputs) == 0 {
		return nil
	}
	format, model := inputs[0].format, inputs[0].file.Name()
	if f.count > 0 {
		format, model = f.format, f.file.Name()
	}
	for _, in := range inputs {
		if in.format != format {
			return code.BadConfig.Errorf("only one of %s and %s has the columns of deals, since an earlier build began the other; "+
				"settle that one again into a new file", model, in.file.Name())
		}
	}
	if format == f.format {
		return nil
	}
	f.size = 0
	err := f.file.Truncate(0)
	if err == nil {
		f.Writer, err = NewWriter(f.out, format, f.origin)
	}
	return err
}

func (f *File) interleave(ctx context.Context, out *bufio.Writer, inputs []*input, next uint64) (uint64, error) {
	var line []byte
	for taken := (mark{Time: f.Last.Time}); ctx.Err() == nil; next++ {
		var first *input
		for _, in := range inputs {
			switch {
			case in.line == nil || in.head.Position != next:
				continue
			case first != nil && in.head.ID != taken.ID:
				return next, code.BadConfig.Errorf("%s and %s have different trades at position %d, so they are not of one ledger", first.file.Name(), in.file.Name(), next)
			case in.head.Time.Before(taken.Time):
				return next, code.BadConfig.Errorf("%s: its trade %d is older than the one before, so the files are not of one ledger", in.file.Name(), next)
			case first == nil, taken.Lost && !in.head.Lost: // it was recovered before this file was made
				first, taken = in, in.head
				line = f.format.finish(append(line[:0], in.line[:taken.trade]...), Origin{}, f.count+1)
			}
			if err := in.advance(); err != nil {
				return next, code.BadConfig.Errorf("%s: %v", in.file.Name(), err)
			}
		}
		if first == nil {
			return next, f.gapError(inputs, next)
		}
		if _, err := out.Write(line); err != nil {
			return next, err
		}
		f.count++
		if taken.Lost {
			f.noteLost(next)
		}
	}
	return next, ctx.Err()
}

// gapError returns nil if some file may yet get a position that none holds.
func (f *File) gapError(inputs []*input, position uint64) error {
	resume, awaited, skips := uint64(math.MaxUint64), false, false
	for _, in := range inputs {
		if in.line == nil {
			awaited = awaited || in.Shard.Has(position)
			continue
		}
		resume = min(resume, in.head.Position)
		// Its shard has passed over that position, or before anything is merged, over any: it was begun later.
		passed := in.Shard.Rank(in.head.Position-1) > in.Shard.Rank(position-1)
		skips = skips || in.known() && passed && (f.count == 0 || in.Shard.Has(position))
	}
	expects := func(in *input) bool { return in.line == nil && in.known() && in.Shard.Has(position) }
	switch {
	case awaited && !skips, slices.ContainsFunc(inputs, expects):
		return nil
	case resume == math.MaxUint64:
		return code.BadConfig.Errorf("no file is of the shard that takes position %d; name the file of every shard", position)
	}
	return code.BadConfig.Errorf("no file holds positions %d to %d; name the file of every shard, or if they lie before the period or no grant covers them, go on with --from %d", position, resume-1, resume)
}

// An input is a file that is being merged.
type input struct {
	*text
	Origin         // of its last line
	continues bool // it shares a trade with the file that is written
}

// newInput holds a file against f, and finds its first line from a position on.
func (f *File) newInput(file *os.File, from uint64) (*input, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if own, err := f.file.Stat(); err != nil || os.SameFile(info, own) || !info.Mode().IsRegular() {
		return nil, errors.Join(err, errors.New("it is the file to be written, or no plain file"))
	}
	t, err := newText(file, f.format)
	if err == nil {
		err = t.seek(math.MaxUint64)
	}
	if err != nil {
		return nil, err
	}
	in := &input{text: t, Origin: t.head.Origin}
	if err := f.checkPast(in); err != nil {
		return nil, err
	}
	return in, in.seek(from)
}

// checkPast fails if an input differs from f in the last trade of f that it could hold, or has one that f has passed over.
func (f *File) checkPast(in *input) error {
	if shared := min(f.Last.Position, in.head.Position); shared > 0 {
		if err := errors.Join(in.seek(shared), f.stored.seek(in.head.Position)); err != nil {
			return err
		}
		both := in.head.Position == f.stored.head.Position
		if both && in.head.ID != f.stored.head.ID {
			return fmt.Errorf("its trade %d is not that of %s, so they are not of one ledger; choose a new file for --out", in.head.Position, f.file.Name())
		}
		in.continues = both
	}
	for _, gap := range f.Skipped {
		first := max(gap.First, f.from)
		if first > gap.Last {
			continue
		}
		if err := in.seek(first); err != nil {
			return err
		}
		if in.line != nil && in.head.Position <= gap.Last {
			return fmt.Errorf("it holds position %d, which %s has gone past; merge into a new file, or leave that out with a higher --from", in.head.Position, f.file.Name())
		}
	}
	return f.checkRecovered(in)
}

// checkRecovered fails if an input holds a trade that f has as written off.
func (f *File) checkRecovered(in *input) (err error) {
	for i := 0; err == nil && i < len(f.Lost); i++ {
		for err = in.seek(f.Lost[i].First); err == nil && in.line != nil && in.head.Position <= f.Lost[i].Last; err = in.advance() {
			if !in.head.Lost {
				return fmt.Errorf("it holds trade %d, which %s has as written off; merge into a new file, or leave that out with a higher --from", in.head.Position, f.file.Name())
			}
		}
	}
	return err
}

func (f *File) checkLedgers(inputs []*input) error {
	var first *input
	for _, in := range inputs {
		if first == nil && in.known() {
			first = in
		}
		if in.known() && in.Ledger != first.Ledger {
			return code.BadConfig.Errorf("%s and %s are not of one ledger", first.file.Name(), in.file.Name())
		}
	}
	if f.Last.Position > 0 && !slices.ContainsFunc(inputs, func(in *input) bool { return in.continues }) {
		return code.BadConfig.Errorf("out: nothing shows that %s is of the same ledger as these files; name the file that held its last trade, %d, as well, or choose a new file", f.file.Name(), f.Last.Position)
	}
	return nil
}
