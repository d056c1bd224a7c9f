package main

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/office"
)

func TestExampleConfigsLoad(t *testing.T) {
	_, err := config.LoadNode("../../deploy/node.toml")
	check(t, err)
	_, err = config.LoadGateway("../../deploy/gateway.toml")
	check(t, err)

	plain, browsers, _ := strings.Cut(readFile(t, "../../deploy/gateway.toml"), "# [browsers]")
	path := filepath.Join(t.TempDir(), "gateway.toml")
	check(t, os.WriteFile(path, []byte(plain+"[browsers]"+strings.ReplaceAll(browsers, "# ", "")), 0o600))
	if _, err = config.LoadGateway(path); err == nil || !strings.Contains(err.Error(), "fullchain.pem: no such file") {
		t.Errorf("with [browsers], only the certificate should be lacking: %v", err)
	}
}

// TestAlertsUseRealMetrics holds the rules and the runbook against what a running
// node, gateway and office serve, and that against the list of metrics.
func TestAlertsUseRealMetrics(t *testing.T) {
	t.Parallel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1, Office: true, Archiving: devnet.Archiving{Archive: t.TempDir()}})
	check(t, err)
	defer cluster.Close()
	cluster.Command = []string{"sealed"}
	check(t, cluster.Up(t.Context()))
	defer cluster.Down()

	// Some series exist only once they have counted something.
	member, err := client.Open(cluster.ProfileDir("m0"))
	check(t, err)
	defer member.Close()
	_, err = member.Submit(t.Context(), member.Address(), []byte("trade"))
	check(t, err)
	callOffice(t, cluster, member)
	node := cluster.Remote(cluster.Nodes()[0])
	node.Network.Call(t.Context(), node.Addr, remote.Status, []byte("junk"))

	served := ""
	for _, p := range cluster.All() {
		response, err := http.Get(p.LocalMonitor() + "/metrics")
		check(t, err)
		text, err := io.ReadAll(response.Body)
		check(t, err)
		response.Body.Close()
		served += string(text)
	}
	rules, runbook := readFile(t, "../../deploy/alerts.yml"), readFile(t, "../../docs/runbook.md")
	uses := regexp.MustCompile(`\b((?:sealed|node|process)_\w+)(?:\{(\w+))?`).FindAllStringSubmatch(rules+runbook, -1)
	if len(uses) == 0 {
		t.Error("the rules name no metric")
	}
	for _, use := range uses {
		series := `(?m)^` + use[1] + `[ {]`
		if label := use[2]; label != "" && label != "job" { // Prometheus adds the job
			series += `.*\b` + label + `="`
		}
		if !regexp.MustCompile(series).MatchString(served) {
			t.Errorf("nothing serves %s", use[0])
		}
	}
	guide := readFile(t, "../../docs/monitoring.md")
	for _, metric := range regexp.MustCompile(`# HELP sealed_(?:node|gateway|peer|archive|office)_(\w+)`).FindAllStringSubmatch(served, -1) {
		if !regexp.MustCompile("`" + metric[1] + "[`{]").MatchString(guide) {
			t.Fatalf("docs/monitoring.md leaves out %s", metric[0])
		}
	}
	cases := readFile(t, "../../deploy/alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(cases, `"`+alert[1]+`"`) {
			t.Errorf("alerts_test.yml has no case for %s", alert[1])
		}
	}
	for _, section := range regexp.MustCompile(`runbook: ([^}]+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(runbook, "\n## "+section[1]+"\n") {
			t.Errorf("the runbook has no section %q", section[1])
		}
	}
}

// callOffice has the office count a call.
func callOffice(t *testing.T, c *devnet.Cluster, m *client.Member) {
	check(t, c.WaitOffices(t.Context()))
	o, err := office.Open(m, c.ProfileDir("m0"))
	check(t, err)
	_, err = o.Fates(t.Context(), office.Offered{})
	check(t, err)
}

// node_exporter cannot enter the unit's state folder, so only the node itself can measure that volume.
func TestTheDiskAlertWatchesTheDataVolume(t *testing.T) {
	rule := regexp.MustCompile(`alert: SealedDiskFilling\s+expr: predict_linear\(sealed_node_disk_free_bytes\[`)
	if !rule.MatchString(readFile(t, "../../deploy/alerts.yml")) {
		t.Error("SealedDiskFilling does not use the node's own measure of its data folder")
	}
}

// Under the unit a node can write only to its state folder, so the runbook must not lead an operator out of that.
func TestTheRunbookFitsTheUnit(t *testing.T) {
	node, err := config.LoadNode("../../deploy/node.toml")
	check(t, err)
	unit, runbook := readFile(t, "../../deploy/sealed@.service"), readFile(t, "../../docs/runbook.md")
	if !strings.Contains(unit, "\nStateDirectory=sealed/%i\n") || !strings.HasPrefix(node.Dir, "/var/lib/sealed/node/") {
		t.Errorf("the unit does not let a node write to %s", node.Dir)
	}
	if !strings.Contains(unit, "\nRequiresMountsFor="+strings.Replace(node.Dir, "/node/", "/%i/", 1)+"\n") {
		t.Errorf("the unit does not wait for a volume at %s, so the key shares the data's disk", node.Dir)
	}
	if !strings.Contains(runbook, "install -o sealed -m 600 key.reset "+filepath.Dir(node.Key)) {
		t.Error("the runbook does not give a reset to the user that runs the node")
	}
	for line := range strings.Lines(runbook) {
		if strings.Contains(line, "set `dir`") && !strings.Contains(line, "ReadWritePaths=") {
			t.Errorf("the unit forbids this step: %s", line)
		}
	}
}

// No systemd runs here, so this expands the unit's command as systemd would, and has it print its arguments.
func TestTheUnitRunsSeveralProcessesOfARole(t *testing.T) {
	command := regexp.MustCompile(`(?m)^ExecStart=/bin/sh -c '(.*)'$`).FindStringSubmatch(readFile(t, "../../deploy/sealed@.service"))
	if command == nil {
		t.Fatal("the unit has no such command")
	}
	for instance, role := range map[string]string{"node": "node", "office": "office", "node-2": "node", "gateway-north-1": "gateway"} {
		script := strings.NewReplacer("%i", instance, "%%", "%", "$$", "$", "/usr/local/bin/sealed", "echo").Replace(command[1])
		said, err := exec.Command("/bin/sh", "-c", script).Output()
		if want := role + " --config /etc/sealed/" + instance + "/config.toml\n"; err != nil || string(said) != want {
			t.Errorf("sealed@%s runs sealed %q (%v)", instance, said, err)
		}
	}
}

// No container engine is at hand, so this reads the recipe.
func TestTheImageHasCertificatesWhereGoLooksForThem(t *testing.T) {
	recipe, err := os.ReadFile("../../deploy/Dockerfile")
	_, image, _ := strings.Cut(string(recipe), "FROM scratch")
	if err != nil || !strings.Contains(image, "/ca-certificates.crt /etc/ssl/certs/\n") {
		t.Errorf("the image could verify no bucket and no database: %v", err)
	}
}
