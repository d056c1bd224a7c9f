package cli

import (
	"os"
	"testing"
)

type command struct {
	Ref   string
	From  uint64
	Price int32
	To    *uint64
	Seats []int
}

func (*command) Run() error { return nil }

func run(t *testing.T, args ...string) (c command, exit int) {
	defer func(own []string) { os.Args = own }(os.Args)
	os.Args = append([]string{t.Name()}, args...)
	exit = Run("test", "", &c)
	return c, exit
}

func TestAnArgumentArrivesUnchangedOrIsRefused(t *testing.T) {
	if c, exit := run(t, "--ref", "zähler-1"); exit != success || c.Ref != "zähler-1" {
		t.Errorf("UTF-8 arrived as %q, with exit code %d", c.Ref, exit)
	}
	if c, exit := run(t, "--ref", "z\xe4hler-1"); exit != wrongUsage {
		t.Errorf("Latin-1 arrived as %q, with exit code %d", c.Ref, exit)
	}
}

func TestIntegersAreDecimal(t *testing.T) {
	c, exit := run(t, "--from", "010", "--price=-010", "--to", "0200", "--seats", "07,010")
	if exit != success || c.From != 10 || c.Price != -10 || *c.To != 200 || c.Seats[1] != 10 {
		t.Errorf("got %+v, with exit code %d", c, exit)
	}
	for _, arg := range []string{"--from=0x10", "--from=-1", "--from=18446744073709551616", "--price=2147483648", "--price=1.5"} {
		if c, exit := run(t, arg); exit != wrongUsage {
			t.Errorf("%s gave %+v, with exit code %d", arg, c, exit)
		}
	}
}
