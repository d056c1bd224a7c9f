package arithmetic

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/cpu"
)

// -paths tests the paths that this processor would not choose. Each is a build and a run of its own, so a plain `go
// test` leaves them out, and `make test` sets it. See journal/arithmetic.md.
var allPaths = flag.Bool("paths", false, "run the arithmetic's tests once on each path")

const root = "../../.."

// packages hold the arithmetic, or are the first to use it.
var packages = []string{"./internal/crypto/group/...", "./internal/crypto/sign", "./internal/crypto/digest", "./internal/crypto/erasure", "./internal/crypto/share", "./internal/protocol/batch"}

// A path is one way in which the arithmetic may be built and run.
type path struct {
	name       string
	possible   bool     // on this machine
	env, flags []string // for go test
	engine     string   // the vector engine that it must select, if any
}

var (
	onAMD64 = runtime.GOARCH == "amd64"

	ifma   = path{name: "AVX-512 IFMA", possible: onAMD64 && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ, engine: "IFMA"}
	avx2   = path{name: "AVX2", possible: onAMD64 && cpu.X86.HasAVX2, engine: "AVX2", flags: []string{"-exec", "env GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off"}}
	pureGo = path{name: "pure Go", possible: true, flags: []string{"-tags", "purego"}}
	i386   = path{name: "386", possible: onAMD64 && runtime.GOOS == "linux", env: []string{"GOARCH=386"}, flags: []string{"-short"}}
)

func (p path) skipIfImpossible(t *testing.T) {
	if !p.possible {
		t.Skipf("NOT RUN: this machine cannot run the %s path", p.name)
	}
}

// goTest runs go test on this path, from the root of the repository.
func (p path) goTest(t *testing.T, args ...string) (output string, err error) {
	cmd := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"test", "-count", "1", "-vet", "off"}, p.flags, args)...)
	cmd.Dir, cmd.Env = root, append(os.Environ(), p.env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestEveryPath(t *testing.T) {
	if !*allPaths {
		t.Skip("run `make test-arithmetic`")
	}
	for _, p := range []path{ifma, avx2, pureGo, i386} {
		t.Run(p.name, func(t *testing.T) {
			p.skipIfImpossible(t)
			t.Parallel()
			out, err := p.goTest(t, packages...)
			if p.name == i386.name && strings.Contains(out, "exec format error") {
				t.Skip("NOT RUN: this kernel cannot run 32-bit programs")
			}
			if err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			// A misspelt setting would test one path twice, and pass.
			const witness = "TestABadEncodingSpoilsOnlyItsOwnLane"
			out, _ = p.goTest(t, "-v", "-run", witness, "./internal/crypto/group")
			for _, engine := range []string{"library", "IFMA", "AVX2"} {
				ran := strings.Contains(out, "--- PASS: "+witness+"/"+engine)
				if ran != (engine == "library" || engine == p.engine) {
					t.Errorf("whether the %s engine ran is %v:\n%s", engine, ran, out)
				}
			}
		})
	}
}
