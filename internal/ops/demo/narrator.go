package demo

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"
)

// A narrator lays the story out, in colour on a terminal.
type narrator struct {
	out    io.Writer
	colour bool
	began  time.Time
	steps  int
}

func newNarrator(out io.Writer) narrator {
	f, ok := out.(*os.File)

	// NO_COLOR gives plain text, for a terminal or a reader that colour does not suit.
	return narrator{out: out, began: time.Now(), colour: ok && term.IsTerminal(int(f.Fd())) && os.Getenv("NO_COLOR") == ""}
}

const bold, green = "1", "32"

func (n *narrator) paint(style, text string) string {
	if !n.colour {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}

func (n *narrator) heading(title string) {
	if n.steps++; n.steps > 1 {
		fmt.Fprintln(n.out)
	}
	fmt.Fprintln(n.out, n.paint(bold, fmt.Sprintf("%d. %s", n.steps, title)))
}

// say tells what is being done.
func (n *narrator) say(format string, args ...any) {
	fmt.Fprintf(n.out, "   %s\n", fmt.Sprintf(format, args...))
}

// shown tells what has been checked.
func (n *narrator) shown(format string, args ...any) {
	n.say("%s %s", n.paint(green, "✓"), fmt.Sprintf(format, args...))
}

func (n *narrator) close(words string) {
	fmt.Fprintf(n.out, "\n%s That took %s.\n", words, since(n.began))
}

// since gives a wait to the precision that a person cares for.
func since(t time.Time) string {
	if d := time.Since(t); d < time.Second {
		return fmt.Sprint(d.Milliseconds(), " ms")
	}
	return fmt.Sprintf("%.1f s", time.Since(t).Seconds())
}
