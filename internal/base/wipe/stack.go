package wipe

// A depth is how much stack a function may use.
type depth interface{ Shallow | Medium | Deep }

type (
	// Shallow is enough for a signature, or to write a file.
	Shallow [12 << 10]byte
	// Medium is enough for any arithmetic on shares, and for a Shallow inside it.
	Medium [48 << 10]byte
	// Deep is the most that the compiler keeps on a stack. It is for work that calls back into a whole node.
	Deep [128 << 10]byte
)

// Stack calls f, and then zeroes the stack and the registers that it has used.
//
//go:noinline
func Stack[D depth](f func()) {
	if !enabled {
		f()
		return
	}
	zero[D]()
	below(f)
	zero[D]()
	zeroRegisters()
}

// below keeps f clear of the top of zero's frame, which holds the return address and padding, and is not zeroed.
//
//go:noinline
func below(f func()) {
	var gap [128]byte
	f()
	keep(&gap[0])
}

//go:noinline
func zero[D depth]() {
	var frame D
	keep(&frame[0])
}

//go:noinline
func keep(*byte) {}
