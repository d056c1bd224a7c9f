// Package release has only these tests, which install the project as docs/install.md says, outside the checkout.
package release

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
)

var release = flag.Bool("release", false, "build and install a release, which needs git, Node and dpkg-deb")

// A machine is an empty folder, with bin on the PATH, in which scripts run.
type machine struct {
	t             *testing.T
	dir, checkout string
}

func newMachine(t *testing.T) machine {
	if !*release {
		t.Skip("make test-dist runs this")
	}
	t.Parallel()
	checkout, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	m := machine{t, t.TempDir(), checkout}
	t.Cleanup(func() { _ = devnet.With(filepath.Join(m.dir, "run"), (*devnet.Cluster).Down) }) // there may be none
	return m
}

// run requires a script to succeed, and to print a text.
func (m machine) run(script, prints string) {
	m.t.Helper()
	command := exec.Command("bash", "-euxo", "pipefail", "-c", script)
	var trace strings.Builder
	command.Dir, command.Stderr = m.dir, &trace
	command.Env = append(command.Environ(), "CHECKOUT="+m.checkout, "ARCH="+runtime.GOARCH, "REPOSITORY=file://"+m.dir+"/origin.git",
		"GOBIN="+m.dir+"/bin", "PATH="+m.dir+"/bin:"+os.Getenv("PATH"),
		"GOFLAGS=-trimpath", "CGO_ENABLED=0") // so that a clone's build finds the checkout's in the cache
	out, err := command.Output()
	if err != nil || !strings.Contains(string(out), prints) {
		m.t.Fatalf("%v, where %q should be printed:\n%s\n%s", err, prints, &trace, out)
	}
}

// block returns the first block of code, in a language, under a heading of the guide.
func (m machine) block(heading, language string) string {
	guide, err := os.ReadFile(filepath.Join(m.checkout, "docs/install.md"))
	match := regexp.MustCompile("(?s)\n## " + heading + "\n.*?```" + language + "\n(.*?)```").FindSubmatch(guide)
	if match == nil {
		m.t.Fatalf("the guide has no %s under %q: %v", language, heading, err)
	}
	return string(match[1])
}

// trade starts a cluster with the installed programs, and saves and reads a trade.
func (m machine) trade() {
	m.t.Helper()
	m.run(`test "$(command -v sealed sealed-agent)" = "$(printf '%s\n' "$PWD"/bin/sealed{,-agent})"
		sealed-agent --version
		sealed dev up --dir run --dealers 4
		echo '42 kWh at 7.25' | sealed submit --profile run/members/m0 --to m1 --timeout 5m - | jq -r .id > id
		sealed read --profile run/members/m1 --timeout 5m $(cat id)`, "42 kWh at 7.25")
}

func TestThePackagesSaveAndReadATrade(t *testing.T) {
	m := newMachine(t)
	m.run(`"$CHECKOUT/tools/dist" dist $ARCH
		(cd dist && sha256sum --strict -c SHA256SUMS && test $(wc -l < SHA256SUMS) = 3)
		dpkg-deb -x dist/sealed_*_$ARCH.deb root
		ln -s root/usr/bin bin
		tar -xzf dist/sealed_*_linux_$ARCH.tar.gz
		diff -r sealed_*/bin root/usr/bin
		ls sealed_*/LICENSE {sealed_*,root/usr/share/doc/sealed}/licences/{go,uplot,github.com/cockroachdb/pebble/v2}/LICENSE
		diff -r --exclude '*.go' "$CHECKOUT/docs" root/usr/share/doc/sealed/docs
		diff -r sealed_*/docs root/usr/share/doc/sealed/docs
		ls {sealed_*,root/usr/share/doc/sealed}/examples/{agent/trade.sh,agent/deal.py,market/invoice.py}
		[[ $(dpkg-deb -f dist/sealed_*_$ARCH.deb Version) = $(bin/sealed --version | grep -oP '^sealed \K[0-9.]+')* ]]
		for unit in root/usr/lib/systemd/system/{sealed@,sealed-agent}.service; do
			test -f root$(grep -oP '^ExecStart=(.* exec )?\K\S+' $unit)
			grep "^u $(grep -oP '^User=\K.+' $unit) " root/usr/lib/sysusers.d/sealed.conf
		done`, "")
	t.Run("and follow the guides while the consortium changes", func(t *testing.T) {
		t.Parallel()
		followTheGuides(t, m)
	})
	m.trade()
	m.run(`npm install --prefix . --ignore-scripts --no-audit --no-fund ./dist/*.tgz
		node --input-type=module -e 'import { openProfile } from "@tidewater/sealed/node";
			const trade = await openProfile("run/members/m1").read(process.argv[1]);
			process.stdout.write(trade.body, () => process.exit());' $(cat id)`, "42 kWh at 7.25")
}

func TestACloneInstallsAndServesAnotherModule(t *testing.T) {
	m := newMachine(t)
	m.run(`git init -q --bare origin.git
		export GIT_DIR=$PWD/origin.git GIT_WORK_TREE=$CHECKOUT
		git add -A
		git -c user.name=test -c user.email=test@example.org -c commit.gpgsign=false -c gc.auto=0 commit -qm 'The checkout as it is'`, "")
	m.run(m.block("From source", "sh"), "")
	m.trade()
	const heading = "Use the SDK from another module"
	m.run("mkdir meter && cd meter && cat > main.go <<'END'\n"+m.block(heading, "go")+"END\n"+m.block(heading, "sh"), "saved at position 2")
}
