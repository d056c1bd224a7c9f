package cli

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// IsTerminal reports whether a person is likely to be watching f.
func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// Progress is a bar on standard error. A nil one shows nothing.
type Progress struct{ bar *progressbar.ProgressBar }

// NewProgress returns nil unless standard error is a terminal. Only then does it
// call total, whose result may be a guess.
func NewProgress(unit string, total func() uint64) *Progress {
	if !IsTerminal(os.Stderr) {
		return nil
	}
	return &Progress{progressbar.NewOptions64(int64(min(total(), 1<<62))+1,
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionFullWidth(),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString(unit))}
}

// Set says how much is done.
func (p *Progress) Set(done uint64) {
	if p == nil {
		return
	}
	if int64(done) >= p.bar.GetMax64() { // a bar that fills up draws no more
		p.bar.ChangeMax64(int64(done) + 1)
	}
	p.bar.Set64(int64(done))
}

// Close takes the bar off the screen.
func (p *Progress) Close() {
	if p != nil {
		p.bar.Clear()
	}
}
