package flags

import (
	"flag"
	"io"
	"strings"
	"testing"
)

func TestASaleIsReadAsWrittenOrRefused(t *testing.T) {
	for line, sound := range map[string]bool{
		"-wh 042000 -price -072500 -to m1":      true,
		"-wh 42 000 -price -72500 -to m1":       false,
		"-wh 42000 -price -72500 -to m1 -to m2": false,
		"-wh 0xa410 -price -72500 -to m1":       false,
		"-wh -42000 -price -72500 -to m1":       false,
	} {
		set := flag.NewFlagSet("", flag.ContinueOnError)
		set.SetOutput(io.Discard)
		wh, price, to := set.Uint64("wh", 1, ""), set.Int64("price", 1, ""), set.String("to", "", "")
		err := Parse(set, strings.Fields(line))
		if (err == nil) != sound || sound && (*wh != 42000 || *price != -72500 || *to != "m1") {
			t.Errorf("%s: %d Wh at %d to %q (%v)", line, *wh, *price, *to, err)
		}
	}
}
