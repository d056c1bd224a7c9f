package lanes_test

import (
	"slices"
	"testing"
)

// The kernels on quads move limbs between four lanes, so their proof runs four machines in step.
// Like that of the other kernels on points, it shows the bounds and leaves the formulas to the references.
func TestQuadLimbBounds(t *testing.T) {
	code := assemble(t)
	for _, kernel := range []string{"quadDoubleIFMA", "quadAddIFMA"} {
		t.Run(kernel, func(t *testing.T) {
			var four fourLanes
			for lane := range four {
				four[lane] = newMachine(t, code)
				four[lane].algebra = four[0].algebra
				four[lane].give("DI", 1, tight)
				four[lane].give("SI", 1, tight)
			}
			four.run(code.text[kernel])
			for _, m := range four {
				m.expectResultsUpTo(carried)
			}
		})
	}
}

type fourLanes [4]*machine

// run follows a kernel whose masks are constants to its end, for one turn of its loop.
func (four *fourLanes) run(kernel []instruction) {
	constants := map[string]int{}
	for _, in := range kernel {
		switch {
		case in.op == "VZEROUPPER":
			return
		case in.op == "MOVL":
			constants[in.args[1]] = integer(in.args[0])
		case in.op == "KMOVB":
			constants[in.args[1]] = constants[in.args[0]]
		case in.op[0] == 'V':
			four.step(in, constants)
		}
	}
}

// step runs a vector instruction in the lanes that its mask names. All of them read before any writes.
func (four *fourLanes) step(in instruction, constants map[string]int) {
	args, last, active := in.args, len(in.args)-1, 0xf
	if args[last-1][0] == 'K' {
		args, active = slices.Delete(slices.Clone(args), last-1, last), constants[args[last-1]]
	}
	results := map[*machine]word{}
	for lane, m := range four {
		m.at = in
		switch {
		case active>>lane&1 == 0:
		case in.op == "VPERMQ" && args[0][0] == '$':
			results[m] = four[integer(args[0])>>(2*lane)&3].fetch(args[1])
		default:
			results[m] = m.evaluate(in.op, args)
		}
	}
	for m, result := range results {
		m.store(in.args[last], result)
	}
}
