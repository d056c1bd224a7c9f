package docs

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	bugIndex = "journal/bugs/README.md"
	// unsorted is the heading under which the index lists a bug until somebody gives it a component.
	unsorted = "Not yet sorted"
)

var (
	update = flag.Bool("update", false, "write "+bugIndex+" anew from the bugs' files")

	bugTitle  = regexp.MustCompile(`^# \d+\. (.+)`)
	indexRow  = regexp.MustCompile(`(?m)^\| \[(\d+)\]`)
	patchBase = regexp.MustCompile(`^Applies to commit [0-9a-f]{8,40}\.\n`)
)

// isBug reports whether a document is the file of a numbered bug.
func isBug(name string) bool {
	return path.Dir(name) == "journal/bugs" && name != bugIndex
}

// A bug is what the index says of one file in journal/bugs.
type bug struct {
	number              int
	file, title, status string
}

// readBugs returns the numbered bugs, in numeric order.
func readBugs(t *testing.T, documents map[string]string) []bug {
	var bugs []bug
	for name, text := range documents {
		if !isBug(name) {
			continue
		}
		digits, title, status := bugFile.FindStringSubmatch(name), bugTitle.FindStringSubmatch(text), bugStatus.FindStringSubmatch(text)
		if digits == nil || title == nil || status == nil {
			t.Fatalf("%s needs a number in its name, a first line of the form \"# NUMBER. Title\", and a status", name)
		}
		number, err := strconv.Atoi(digits[1])
		if err != nil {
			t.Fatal(err)
		}
		bugs = append(bugs, bug{number, path.Base(name), title[1], status[1]})
	}
	slices.SortFunc(bugs, func(a, b bug) int { return cmp.Or(a.number-b.number, cmp.Compare(a.file, b.file)) })
	return bugs
}

// indexBugs returns the index as it should be. The present index gives its introduction, its components, and the
// component of each bug that it lists. Everything else comes from the bugs' files.
func indexBugs(present string, bugs []bug) string {
	sections := strings.Split(present, "\n## ")
	var components []string
	componentOf := make(map[string]string)
	for _, section := range sections[1:] {
		component, rows, _ := strings.Cut(section, "\n")
		if component == unsorted {
			continue
		}
		components = append(components, component)
		for _, row := range indexRow.FindAllStringSubmatch(rows, -1) {
			componentOf[row[1]] = component
		}
	}

	rows := make(map[string]string)
	for _, b := range bugs {
		component := cmp.Or(componentOf[strconv.Itoa(b.number)], unsorted)
		rows[component] += fmt.Sprintf("| [%d](%s) | %s | %s |\n", b.number, b.file, strings.ReplaceAll(b.title, "|", `\|`), b.status)
	}
	index := sections[0]
	for _, component := range append(components, unsorted) {
		if rows[component] != "" {
			index += "\n## " + component + "\n\n| Bug | Title | Status |\n|---|---|---|\n" + rows[component]
		}
	}
	return index
}

func TestTheIndexHasEveryBug(t *testing.T) {
	documents := files(t, ".md")
	want := indexBugs(documents[bugIndex], readBugs(t, documents))
	if want == documents[bugIndex] {
		return
	}
	if !*update {
		t.Fatalf("%s does not match the bugs' files; run: go test ./docs -run TestTheIndexHasEveryBug -update", bugIndex)
	}
	if err := os.WriteFile("../"+bugIndex, []byte(want), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestTheIndexKeepsComponentsAndTakesTheRestFromTheFiles(t *testing.T) {
	const head = "\n\n| Bug | Title | Status |\n|---|---|---|\n"
	present := "# Bugs\n\n## Disks" + head + "| [10](10-b.md) | Old title | open |\n| [7](7-gone.md) | Gone | fixed |\n| [9]\n"
	bugs := []bug{{9, "09-a.md", "A", "fixed"}, {10, "10-b.md", "B", "fixed"}, {11, "11-c.md", "C | D", "open"}}
	want := "# Bugs\n\n## Disks" + head + "| [9](09-a.md) | A | fixed |\n| [10](10-b.md) | B | fixed |\n" +
		"\n## " + unsorted + head + "| [11](11-c.md) | C \\| D | open |\n"
	for _, index := range []string{present, want} {
		if got := indexBugs(index, bugs); got != want {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	documents := files(t, ".md")
	for name := range documents {
		isEntry := path.Dir(name) == "journal" && name != "journal/README.md"
		if isEntry && !strings.Contains(documents["journal/README.md"], "]("+path.Base(name)+")") {
			t.Errorf("journal/README.md does not link to %s", name)
		}
	}
}

func TestEveryPatchNamesItsCommit(t *testing.T) {
	for name, text := range files(t, ".patch") {
		if strings.HasPrefix(name, "journal/") && !patchBase.MatchString(text) {
			t.Errorf("%s must begin with the line \"Applies to commit HASH.\"", name)
		}
	}
}
