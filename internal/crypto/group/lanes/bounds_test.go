package lanes_test

import (
	"embed"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// These tests prove the limb bounds of the kernels from the assembler's own listing, on any processor.
//
// A kernel runs symbolically on one lane, for one turn of its loops. Each register holds
// a polynomial over bounded unknowns, and a shift, a mask or an IFMA product splits a
// value into two new unknowns. No sum may wrap, no multiplier may drop a bit, and no
// address may leave its operand or the stack frame. The field kernels must also equal
// their formulas modulo p.
//
// The proof assumes the bounds of the inputs. It leaves out table selection and the Go
// callers, and of reduce it proves only the bounds. The other tests cover those.

const (
	limbs, limbBits = 5, 51
	limbBytes       = 64 // eight lanes
)

var (
	tight   = allOnes(52) // what a multiplier can take
	loose   = allOnes(61) // what a product may be
	carried = new(big.Int).Add(allOnes(limbBits), powerOfTwo(18))
	prime   = new(big.Int).Sub(powerOfTwo(255), big.NewInt(19))
)

func TestLimbBounds(t *testing.T) {
	code := assemble(t)
	for _, path := range []string{"IFMA", "AVX2"} {
		for _, k := range []struct {
			name    string
			in, out *big.Int
			formula func(a, b polynomial) polynomial
		}{
			{"add", loose, carried, polynomial.plus},
			{"sub", loose, carried, polynomial.minus},
			{"mul", tight, carried, polynomial.times},
			{"square", tight, carried, func(a, _ polynomial) polynomial { return a.times(a) }},
			{"reduce", loose, allOnes(limbBits), nil},
		} {
			t.Run(path+"/"+k.name, func(t *testing.T) {
				m := newMachine(t, code)
				m.give("DI", 1, loose)
				m.give("SI", 1, k.in)
				m.give("DX", 1, k.in)
				a, b := m.number("SI"), m.number("DX")
				m.run(k.name+path, 0)
				m.expectResultsUpTo(k.out)
				if k.formula != nil {
					m.expectCongruent(m.number("DI"), k.formula(a, b))
				}
			})
		}
		t.Run(path+"/double", func(t *testing.T) {
			m := newMachine(t, code)
			m.give("DI", 4, loose)
			m.run("double"+path, 0)
			m.expectResultsUpTo(loose)
		})
		for omit := range 8 {
			t.Run(fmt.Sprint(path, "/addPoint omitting ", omit), func(t *testing.T) {
				m := newMachine(t, code)
				m.give("DI", 4, loose)
				m.give("SI", 4, tight)
				m.run("addPoint"+path, omit)
				m.expectResultsUpTo(loose)
			})
		}
	}
}

// One turn of hornerIFMA takes carried limbs to carried limbs, and is exactly three steps of Horner's rule.
// The top limb is never carried out of. It stays within 43 bits because the whole sum is below 2^379.
func TestHornerBoundsAndFormula(t *testing.T) {
	const bits = 42
	m := newMachine(t, assemble(t))
	// next puts a number of unknown limbs, stride bytes apart, at the end of an operand.
	next := func(register string, count, stride int) (sum polynomial) {
		m.pointers[register] = address{register, 0}
		for i := range count {
			limb := m.unknown(allOnes(bits))
			if i == count-1 {
				limb = m.unknown(allOnes(bits + 1))
			}
			m.memory[address{register, m.operandSize[register]}] = limb
			m.operandSize[register] += stride
			sum = sum.plus(limb.shifted(uint(i * bits)))
		}
		return sum
	}
	x := m.unknown(big.NewInt(64))
	m.pointers["DX"], m.operandSize["DX"], m.memory[address{"DX", 0}] = address{"DX", 0}, limbBytes, x
	difference := next("DI", 9, limbBytes)
	for range 3 {
		difference = difference.times(x).plus(next("SI", 6, 8))
	}
	m.run("hornerIFMA", 0)
	for at, limb := range m.results {
		difference = difference.minus(limb.shifted(uint(at.offset / limbBytes * bits)))
	}
	if len(m.expand(difference)) > 0 {
		t.Error("the result differs from Horner's rule")
	}
	delete(m.results, address{"DI", 8 * limbBytes})
	m.expectResultsUpTo(allOnes(bits))
}

// The sources are embedded so that a build overlay, which plants bugs, reaches them too.
//
//go:embed *.s *.h
var sources embed.FS

type instruction struct {
	pc   int
	op   string
	args []string // the destination is last
}

// A listing is the assembled functions and constants, by name.
type listing struct {
	text map[string][]instruction
	data map[string][]byte
}

var (
	symbolLine      = regexp.MustCompile(`^lanes\.(\w+) (STEXT|SRODATA)`)
	instructionLine = regexp.MustCompile(`^\t0x\w+ (\d+) \(\S+\)\t([\w.]+)\t?(.*)`)
	dataLine        = regexp.MustCompile(`^\t0x\w+((?: [0-9a-f]{2})+)`)
	constantOperand = regexp.MustCompile(`^lanes\.(\w+)\+?(\d*)\(SB\)$`)
	memoryOperand   = regexp.MustCompile(`^(\d*)\((\w+)\)$`)
)

func assemble(t *testing.T) listing {
	dir := t.TempDir()
	if err := os.CopyFS(dir, sources); err != nil {
		t.Fatal(err)
	}
	goTool := func(args ...string) string {
		cmd := exec.Command("go", args...)
		cmd.Env = append(os.Environ(), "GOARCH=amd64")
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%v: %v\n%s", cmd, err, out)
		}
		return string(out)
	}
	include := filepath.Join(strings.TrimSpace(goTool("env", "GOROOT")), "pkg", "include")
	out := goTool("tool", "asm", "-S", "-p", "lanes", "-I", include, "-o", filepath.Join(dir, "lanes.o"),
		filepath.Join(dir, "ifma_amd64.s"), filepath.Join(dir, "avx2_amd64.s"), filepath.Join(dir, "poly_amd64.s"), filepath.Join(dir, "single_amd64.s"))

	l := listing{map[string][]instruction{}, map[string][]byte{}}
	var name, section string
	for line := range strings.SplitSeq(out, "\n") {
		if m := symbolLine.FindStringSubmatch(line); m != nil {
			name, section = m[1], m[2]
		} else if m := instructionLine.FindStringSubmatch(line); m != nil {
			l.text[name] = append(l.text[name], instruction{integer(m[1]), m[2], strings.Split(m[3], ", ")})
		} else if m := dataLine.FindStringSubmatch(line); m != nil && section == "SRODATA" {
			l.data[name], _ = hex.AppendDecode(l.data[name], []byte(strings.ReplaceAll(m[1], " ", "")))
		}
	}
	return l
}

// integer reads an offset, a jump's target or an immediate. An absent offset is 0.
func integer(text string) int {
	n, _ := strconv.Atoi(strings.TrimPrefix(text, "$"))
	return n
}

// An address is an offset into the operand that a register points at, or into the frame.
type address struct {
	base   string
	offset int
}

// A word is one lane of a register. A shift to the left that may push bits off the top
// is held back, and only a mask may use the result.
type word struct {
	polynomial
	heldShift uint
}

// A machine runs one lane of one kernel, and fails its test at the first step that it cannot prove safe.
type machine struct {
	*algebra
	t    *testing.T
	code listing

	at          instruction
	registers   map[string]word
	pointers    map[string]address
	memory      map[address]polynomial
	operandSize map[string]int
	frameSize   int
	results     map[address]polynomial // what has been stored through DI
}

func newMachine(t *testing.T, code listing) *machine {
	return &machine{
		algebra: newAlgebra(), t: t, code: code,
		registers: map[string]word{}, pointers: map[string]address{}, operandSize: map[string]int{},
		memory: map[address]polynomial{}, results: map[address]polynomial{},
	}
}

func (m *machine) fail(format string, args ...any) {
	m.t.Helper()
	m.t.Fatalf("at %d, %s %s: %s", m.at.pc, m.at.op, strings.Join(m.at.args, ", "), fmt.Sprintf(format, args...))
}

// give points a register at so many field elements, whose limbs are unknowns up to a bound.
// Each limb gets two, since an AVX2 kernel may work on both halves of it in one turn.
func (m *machine) give(register string, elements int, bound *big.Int) {
	m.pointers[register], m.operandSize[register] = address{register, 0}, elements*limbs*limbBytes
	for offset := 0; offset < m.operandSize[register]; offset += limbBytes / 2 {
		m.memory[address{register, offset}] = m.unknown(bound)
	}
}

// number returns the value of the first element of an operand.
func (m *machine) number(register string) (sum polynomial) {
	for i := range limbs {
		sum = sum.plus(m.memory[address{register, i * limbBytes}].shifted(uint(i * limbBits)))
	}
	return sum
}

func (m *machine) expectResultsUpTo(bound *big.Int) {
	if len(m.results) < limbs {
		m.t.Fatalf("only %d limbs were stored", len(m.results))
	}
	for at, limb := range m.results {
		if _, high := m.span(limb); high.Cmp(bound) > 0 {
			m.t.Errorf("the limb at byte %d can be %#x, which is over %#x", at.offset, high, bound)
		}
	}
}

func (m *machine) expectCongruent(got, want polynomial) {
	for _, c := range m.expand(got.minus(want)) {
		if new(big.Int).Mod(c, prime).Sign() != 0 {
			m.t.Fatal("the result differs from its formula modulo p")
		}
	}
}

// run follows a kernel to its end. Backward jumps are not taken, and a forward jump
// is taken if it follows a test of a bit that is set in omit.
func (m *machine) run(kernel string, omit int) {
	jumping, resumeAt := false, 0
	for _, m.at = range m.code.text[kernel] {
		op, args := m.at.op, m.at.args
		switch {
		case m.at.pc < resumeAt:
		case op == "RET", op == "VZEROUPPER", op == "VPTESTMQ", op == "VMOVMSKPD": // only masks are left to make
			return
		case op == "SUBQ" && args[1] == "SP":
			m.frameSize = integer(args[0])
		case op == "LEAQ" && strings.HasSuffix(args[0], "(SP)"): // 63 is added, and the sum is then rounded down to a multiple of 64
			m.pointers[args[1]] = address{"SP", integer(strings.TrimSuffix(args[0], "(SP)")) - 63}
		case op == "TESTB":
			jumping = omit&integer(args[0]) != 0
		case op == "JNE" && jumping:
			jumping, resumeAt = false, integer(args[0])
		case op[0] == 'V':
			m.store(args[len(args)-1], m.evaluate(op, args))
		}
	}
}

// evaluate returns the result of a vector instruction.
func (m *machine) evaluate(op string, args []string) word {
	var result polynomial
	switch op {
	case "VMOVDQU", "VMOVDQA", "VMOVDQU64", "VMOVDQA64", "VPBROADCASTQ":
		result = m.load(args[0], 64)
	case "VPXOR", "VPXORQ":
		if args[0] != args[1] {
			m.fail("the proof knows this only as a way to make zero")
		}
	case "VPADDQ", "VPADDQ.BCST":
		result = m.load(args[1], 64).plus(m.load(args[0], 64))
	case "VPSUBQ":
		result = m.load(args[1], 64).minus(m.load(args[0], 64))
	case "VPSRLQ":
		result, _ = m.split(m.load(args[1], 64), uint(integer(args[0])))
	case "VPSLLQ":
		x, shift := m.load(args[1], 64), uint(integer(args[0]))
		if !m.fits(x, 64-shift) {
			return word{x, shift}
		}
		result = x.shifted(shift)
	case "VPAND", "VPANDQ":
		result = m.masked(m.fetch(args[0]), m.fetch(args[1]))
	case "VPMULLQ":
		result = m.load(args[0], 64).times(m.load(args[1], 64))
	case "VPMULUDQ":
		result = m.load(args[0], 32).times(m.load(args[1], 32))
	case "VPMADD52LUQ":
		_, low := m.split(m.load(args[0], 52).times(m.load(args[1], 52)), 52)
		result = m.load(args[2], 64).plus(low)
	case "VPMADD52HUQ":
		high, _ := m.split(m.load(args[0], 52).times(m.load(args[1], 52)), 52)
		result = m.load(args[2], 64).plus(high)
	default:
		m.fail("the proof has no rule for this instruction")
	}
	if !m.fits(result, 64) {
		m.fail("the result can wrap")
	}
	return word{polynomial: result}
}

// masked returns the conjunction of two words, one of which must be a constant run of low bits.
func (m *machine) masked(x, mask word) polynomial {
	if c, ok := mask.value(); !ok || c.Sign() == 0 {
		x, mask = mask, x
	}
	c, ok := mask.value()
	if !ok || mask.heldShift != 0 || c.Cmp(allOnes(uint(c.BitLen()))) != 0 || uint(c.BitLen()) < x.heldShift {
		m.fail("neither operand is a mask of low bits")
	}
	_, low := m.split(x.polynomial, uint(c.BitLen())-x.heldShift)
	return low.shifted(x.heldShift)
}

// load returns an operand of which the instruction reads only so many bits.
func (m *machine) load(operand string, bits uint) polynomial {
	w := m.fetch(operand)
	if w.heldShift != 0 || !m.fits(w.polynomial, bits) {
		m.fail("%s can be wider than %d bits", operand, bits)
	}
	return w.polynomial
}

func isRegister(operand string) bool { return operand[0] == 'Y' || operand[0] == 'Z' }

func (m *machine) fetch(operand string) (w word) {
	var written bool
	switch match := constantOperand.FindStringSubmatch(operand); {
	case match != nil:
		value := binary.LittleEndian.Uint64(m.code.data[match[1]][integer(match[2]):])
		return word{polynomial: constant(new(big.Int).SetUint64(value))}
	case isRegister(operand):
		w, written = m.registers[operand]
	default:
		w.polynomial, written = m.memory[m.resolve(operand)]
	}
	if !written {
		m.fail("%s is read before it is written", operand)
	}
	return w
}

func (m *machine) store(operand string, w word) {
	if isRegister(operand) {
		m.registers[operand] = w
		return
	}
	at := m.resolve(operand)
	m.memory[at] = w.polynomial
	if at.base == "DI" {
		m.results[at] = w.polynomial
	}
}

// resolve returns the address of a memory operand, all of whose bytes must be the kernel's to touch.
func (m *machine) resolve(operand string) address {
	match := memoryOperand.FindStringSubmatch(operand)
	if match == nil || m.pointers[match[2]].base == "" {
		m.fail("the proof does not know where %s points", operand)
	}
	at, size := m.pointers[match[2]], 32
	at.offset += integer(match[1])
	if strings.Contains(strings.Join(m.at.args, " "), "Z") {
		size = 64
	}
	if strings.HasSuffix(m.at.op, ".BCST") {
		size = 8
	}
	room := m.operandSize[at.base]
	if at.base == "SP" {
		room = m.frameSize - 63 // aligning may cost this much
	}
	if at.offset < 0 || at.offset+size > room {
		m.fail("%s leaves its operand or the frame", operand)
	}
	return at
}
