package setup

import (
	"bytes"
	"os"
	"testing"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
)

func TestADescriptorWithNoSitesIsAsEarlierBuildsWroteIt(t *testing.T) {
	const path = "testdata/descriptor-d4cfc1f8.json"
	d, err := LoadDescriptor(path)
	check(t, err)
	written, err := os.ReadFile(path)
	check(t, err)
	if !bytes.Equal(config.JSON(d), written) {
		t.Errorf("it is now written as %s", config.JSON(d))
	}
	d.Processes[0].Site = "oslo"
	if d.Check() == nil {
		t.Error("a stranger can add a site")
	}
}

func TestOneSiteHasOneName(t *testing.T) {
	f, _ := operator(t, "a")
	_, err := f.SetSite("oslo-1", "a0")
	check(t, err)
	for _, name := range []string{"", " ", "Oslo-1", "oslo 1", "oslo-1 ", "\u043eslo-1", "oslo\u20111", "oslo-1\u200b", "ｏslo-1"} {
		_, err := f.SetSite(name, "a1")
		refused(t, err, "use up to 64 of a-z")
	}
	for _, name := range []string{"oslo1", "oslo_1", "oslo.1", "oslo-01", "0slo-1", "osl0-1", "os1o-l", "oslo-1."} {
		_, err := f.SetSite(name, "a1")
		refused(t, err, "look alike")
		_, err = f.Add(Node, Settings{Name: "late", Address: "late:1", Site: name})
		refused(t, err, "look alike")
	}
	for _, name := range []string{"oslo-1", "oslo-2", "oslo-10", "oslo-11", "oslo"} {
		_, err := f.SetSite(name, "a1")
		check(t, err)
	}
}

func TestAnOperatorRevealsOnlyForTermsWithItsOwnSites(t *testing.T) {
	terms, descriptors := founders(t)
	f, _ := operator(t, "d")
	_, err := f.SetSite("oslo")
	check(t, err)
	descriptors[3], err = LoadDescriptor(f.DescriptorPath())
	check(t, err)
	g, err := Assemble(terms, descriptors)
	check(t, err)
	for _, sites := range []genesis.Sites{nil, g.Sites[1:], g.Sites.With(genesis.Siting{Key: g.Sites[0].Key, Site: "bergen"})} {
		altered := *g
		altered.Sites = sites
		_, err := f.Reveal(&altered)
		refused(t, err, `and the descriptor at "oslo"`)
	}
	_, err = f.Reveal(g)
	check(t, err)
}
