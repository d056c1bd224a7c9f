package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../../.."

// version4 adds a version of the protocol in which every block begins with a new kind of
// note, the stamp. So the older build cannot even decode a block of version 4, and the
// newer one refuses a block of either version that follows the other's rule.
var version4 = []struct{ file, old, new string }{
	{"internal/protocol/committee/version.go", "const Version = 2", "const Version = 4"},
	{"internal/protocol/ledger/version.go", "type blockRules struct {", "type blockRules struct {\nstamped bool"},
	{"internal/protocol/ledger/version.go", "]blockRules{", `]blockRules{
		4: {stamped: true, entries: MaxEntries, entryBytes: MaxEntryBytes, listed: MaxListed, notes: MaxNotes, noteBytes: MaxNoteBytes},`},
	{"internal/protocol/ledger/note.go", "type Note struct {", "type Note struct {\nStamp bool"},
	{"internal/protocol/ledger/note.go", "func (n *Note) Code(c *wire.Codec) {\n\tc.Version(1)", `func (n *Note) Code(c *wire.Codec) {
		format := uint8(1)
		if n.Stamp {
			format = 2
		}
		c.U8(&format)
		if c.Decoding() {
			n.Stamp = format == 2
		}
		if n.Stamp {
			return
		}`},
	{"internal/protocol/ledger/state.go", "func (d *draft) apply(n *Note) error {", `func (d *draft) apply(n *Note) error {
		if n.Stamp && !rulesByVersion[d.Committee.Version].stamped {
			return fmt.Errorf("a stamp in version %d", d.Committee.Version)
		} else if n.Stamp {
			return nil
		}`},
	{"internal/protocol/ledger/compose.go", "room := rules.noteBytes", `room := rules.noteBytes
		if rules.stamped && (len(p.Notes) == 0 || !p.Notes[0].Stamp) {
			p.Notes = append([]Note{{Stamp: true}}, p.Notes...)
		}`},
}

// build returns the paths of the present sealed, and of the patched sealed and trader.
func build(t *testing.T) (older, newer, trader string) {
	dir, replace := t.TempDir(), make(map[string]string)
	for _, e := range version4 {
		original, err := filepath.Abs(filepath.Join(root, e.file))
		must(t, err)
		from, edited := replace[original]
		if !edited {
			from, replace[original] = original, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		}
		source, err := os.ReadFile(from)
		must(t, err)
		if count := strings.Count(string(source), e.old); count != 1 {
			t.Fatalf("%s has %q %d times: move the patch to where that code has gone", e.file, e.old, count)
		}
		must(t, os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600))
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	overlay := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(overlay, index, 0o600))

	for _, args := range [][]string{
		{"build", "-o", dir + "/older/", root + "/cmd/sealed"},
		{"build", "-o", dir + "/newer/", "-overlay", overlay, root + "/cmd/sealed", "./testdata/trader"},
	} {
		if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
			t.Fatalf("building: %v\n%s", err, out)
		}
	}
	return dir + "/older/sealed", dir + "/newer/sealed", dir + "/newer/trader"
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
