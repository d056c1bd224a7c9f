package demo

import (
	"cmp"
	"runtime"
	"time"

	"github.com/pbnjay/memory"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/ops/devnet"
)

// A Size is the shape of the demo's cluster. A zero field is fitted to the machine.
type Size struct{ Dealers, Nodes int }

// Check returns what is wrong with s, if anything.
func (s Size) Check() error { return s.options().Check() }

func (s Size) options() devnet.Options {
	dealers := cmp.Or(s.Dealers, fit(cores(), gigabytes()))
	return devnet.Options{Dealers: dealers, Nodes: cmp.Or(s.Nodes, 2*dealers), Round: time.Hour, Office: true}
}

// fit returns how many dealers, each with a standby, a machine runs with ease.
func fit(cores, gigabytes int) int {
	switch {
	case cores >= 12 && gigabytes >= 14:
		return quorum.MaxSeats
	case cores >= 4 && gigabytes >= 7:
		return 31
	case cores >= 2 && gigabytes >= 3:
		return 16
	}
	return 7
}

func cores() int     { return runtime.GOMAXPROCS(0) }
func gigabytes() int { return int(memory.TotalMemory() >> 30) }
