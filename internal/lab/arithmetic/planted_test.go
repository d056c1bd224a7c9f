package arithmetic

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// -planted shows that the tests can fail: they caught all 23 bugs, in about 30 s. It is off because it tests only the
// tests. Turn it on after changing them or the arithmetic. See journal/arithmetic.md.
var planted = flag.Bool("planted", false, "run the arithmetic's tests once for each planted bug")

// A bug replaces a piece of source text. The tests of its file's package and of group must catch it.
type bug struct {
	name         string
	path         path // on which it shows
	file         string
	right, wrong string
}

const lanes = "internal/crypto/group/lanes/"

var bugs = []bug{
	{"a lost carry in reduce", ifma, lanes + "ifma_amd64.s", "RIPPLE(Z2, Z3); RIPPLE(Z3, Z4)", "RIPPLE(Z2, Z3)"},
	{"a limb left out of the comparison with p", avx2, lanes + "avx2_amd64.s", "PEEK(Y0); PEEK(Y1); PEEK(Y2);", "PEEK(Y0); PEEK(Y2);"},
	{"a limb left out of the test for zero", avx2, lanes + "avx2_amd64.s", "VPOR Y3, Y0, Y0; VPOR Y4, Y0, Y0", "VPOR Y3, Y0, Y0"},
	{"no carry before a product", avx2, lanes + "avx2_amd64.s", "\tCARRY; MUL(QZ)", "\tMUL(QZ)"},
	{"a wrong bias in IFMA negation", ifma, lanes + "ifma_amd64.s",
		"VPSRLQ $10, BIAS0, Z20; VPSRLQ $10, BIAS, Z21", "VPSRLQ $11, BIAS0, Z20; VPSRLQ $11, BIAS, Z21"},
	{"a wrong bias in AVX2 negation", avx2, lanes + "avx2_amd64.s",
		"VPSRLQ $10, Y4, Y4; VMOVDQU BIAS, Y5; VPSRLQ $10, Y5, Y5", "VPSRLQ $11, Y4, Y4; VMOVDQU BIAS, Y5; VPSRLQ $11, Y5, Y5"},
	{"a read past a table", ifma, lanes + "ifma_amd64.s", "\tCMPQ DX, $960\n\tJEQ  next\n", ""},
	{"a short stack frame", avx2, lanes + "avx2_amd64.s", "TEXT ·mulAVX2(SB), 0, $544-24", "TEXT ·mulAVX2(SB), 0, $528-24"},
	{"a read past a message", ifma, "internal/crypto/digest/each_amd64.s", "OFFSETS, BUSY, OFFSETS", "OFFSETS, K3, OFFSETS"},
	{"a 16-bit length in the padding", ifma, "internal/crypto/digest/each_amd64.go",
		"PutUint64(padded[len(padded)-8:], 8*uint64(size))", "PutUint16(padded[len(padded)-2:], 8*uint16(size))"},
	{"encodings need not be canonical", avx2, lanes + "encoding_amd64.go", "canonical := s.bytes(lane) == some[lane]", "canonical := some[lane][31] < 0x80"},
	{"points need not be on the curve", avx2, lanes + "edwards_amd64.go", "return plus | minus", "return plus | minus | 0xff"},
	{"24-bit weights for signatures", avx2, "internal/crypto/sign/batch_amd64.go", "copy(weight[:16],", "copy(weight[:3],"},
	{"24-bit weights for Schnorr claims", pureGo, "internal/protocol/batch/schnorr.go", "copy(wide[:16],", "copy(wide[:3],"},
	{"a lost carry in a product of scalars", pureGo, "internal/crypto/group/scalar.go", "bits.Add64(r3, c3, carry)", "bits.Add64(r3, c3, 0)"},
	{"a word left out of the comparison with the order", pureGo, "internal/crypto/group/scalar.go", "\t_, below = bits.Sub64(w[2], 0, below)\n", ""},
	{"a word left out of the comparison of scalars", pureGo, "internal/crypto/group/scalar.go", "(s.w[2]^t.w[2])|", ""},
	{"a lost carry in a polynomial", ifma, lanes + "poly_amd64.s", "; CARRY42(Z7, Z8)", ""},
	{"a read past the coefficients", ifma, lanes + "poly_amd64.s", "ADDQ $144, SI", "ADDQ $144, SI; MOVQ (SI), AX"},
	{"no carry before a product of quads", ifma, lanes + "single_amd64.s", "EACH_LIMB(ADD_FACTOR); CARRY;", "EACH_LIMB(ADD_FACTOR);"},
	{"no bias in the doubling of a quad", ifma, lanes + "single_amd64.s", "VPADDQ bias, other, z;", "VMOVDQA64 other, z;"},
	{"a wrong lane in the addition of quads", ifma, lanes + "single_amd64.s", "LANES(12, K3)", "LANES(10, K3)"},
	{"a read past a table of quads", ifma, lanes + "single_amd64.s", "ENTRY(7)", "ENTRY(7); ENTRY(8)"},
}

// overlay writes the edited source, and returns the file that tells the compiler of it.
func (b bug) overlay(t *testing.T) string {
	original, err := filepath.Abs(filepath.Join(root, b.file))
	must(t, err)
	source, err := os.ReadFile(original)
	must(t, err)
	if count := strings.Count(string(source), b.right); count != 1 {
		t.Fatalf("%s has %q %d times: plant the bug where that code has gone", b.file, b.right, count)
	}
	dir := t.TempDir()
	edited, index := filepath.Join(dir, filepath.Base(b.file)), filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(edited, []byte(strings.Replace(string(source), b.right, b.wrong, 1)), 0o600))
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: edited}})
	must(t, err)
	must(t, os.WriteFile(index, replacements, 0o600))
	return index
}

func TestEveryBugHasItsPlace(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) { b.overlay(t) })
	}
}

// catcher matches a test that failed, or one in the stack of a crash on a guard page.
var catcher = regexp.MustCompile(`(?m)^--- FAIL: (\w+)|^tidewater\S+\.(Test\w+)`)

func TestEveryBugIsCaught(t *testing.T) {
	if !*planted {
		t.Skip("run `make test-arithmetic-planted`")
	}
	control := bug{"none", pureGo, lanes + "avx2_amd64.s", "\tCARRY; MUL(QZ)", "\tCARRY;  MUL(QZ)"}
	control.path.flags = nil // the fastest path, whichever that is
	for _, b := range append(bugs, control) {
		t.Run(b.name, func(t *testing.T) {
			b.path.skipIfImpossible(t)
			t.Parallel()
			out, err := b.path.goTest(t, "-overlay", b.overlay(t), "./"+filepath.Dir(b.file), "./internal/crypto/group")
			var caughtBy []string
			for _, match := range catcher.FindAllStringSubmatch(out, -1) {
				caughtBy = append(caughtBy, match[1]+match[2])
			}
			switch {
			case b.name == control.name && err != nil:
				t.Errorf("the tests fail with no bug planted:\n%s", out)
			case b.name != control.name && (err == nil || len(caughtBy) == 0):
				t.Errorf("no test caught it:\n%s", out)
			default:
				t.Log("caught by", slices.Compact(caughtBy))
			}
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
