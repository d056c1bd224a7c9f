package gateway

import (
	"os"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/plain"
)

// Nodes move and retire, and genesis keeps their old addresses. So a gateway notes where the sitting dealers
// are, if genesis does not say, and takes those addresses as seeds at its next start. Like any seed, they are not trusted.

func (c *Config) seedsPath() string { return c.Roster + ".seeds" }

// allSeeds returns the seeds of the config, and those that an earlier run noted.
func (c *Config) allSeeds() []string {
	noted, _ := os.ReadFile(c.seedsPath()) // there may be none
	return slices.Concat(c.Seeds, slices.DeleteFunc(strings.Fields(string(noted)), func(address string) bool { return !config.Dialable(address) }))
}

// noteSeeds writes down the addresses of the sitting dealers that genesis lacks, if there are any.
func (g *gateway) noteSeeds() {
	g.notingSeeds.Lock()
	defer g.notingSeeds.Unlock()
	var lines string
	founding := slices.Concat(g.Genesis.Pools...)
	for _, dealer := range g.sitting.Load().committee.Seats {
		if !slices.ContainsFunc(founding, func(n committee.Node) bool { return n.Address == dealer.Address }) {
			lines += dealer.Address + "\n"
		}
	}
	if lines == "" {
		return
	}
	if err := plain.Replace(g.seedsPath(), []byte(lines)); err != nil {
		g.Log.Warn("the dealers' addresses cannot be noted, so a restart may need seeds; make the roster's folder writable", "error", err)
	}
}
