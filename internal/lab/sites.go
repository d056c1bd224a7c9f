package lab

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/puppet"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/ops/devnet"
)

// sitesFile says, in the folder of a cluster that Create laid out, how far apart its sites are.
const sitesFile = "sites.json"

// Create lays out a cluster with the members, sites and offices that a workload needs.
// Unless the options name the number of gateways, each site gets the same number, and there are at least leastGateways.
func Create(dir string, o devnet.Options, w *workload.Workload, leastGateways int) (*devnet.Cluster, error) {
	sites := w.SiteLayout()
	o.NoAuditKey = w.NoAuditKey
	o.Members, o.Sites, o.Office = max(o.Members, w.Controllers), sites.Count, w.Hearing
	if o.Gateways == 0 {
		least := max(2, leastGateways, len(o.GatewayHosts))
		o.Gateways = (least + sites.Count - 1) / sites.Count * sites.Count
	}
	c, err := devnet.Create(dir, o)
	if err != nil {
		return nil, err
	}
	if err := spread(c, sites); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// spread tells each process how far it is from those of the other sites.
func spread(c *devnet.Cluster, sites workload.Sites) error {
	if sites.Count == 1 {
		return nil
	}
	all := c.All()
	for _, p := range all {
		distances := make(map[string]time.Duration)
		for _, q := range all {
			if d := sites.Distance(p.Site, q.Site); d > 0 {
				distances[q.Address] = d
			}
		}
		if err := puppet.Strings(c.ConfigPath(p)).Place(distances); err != nil {
			return err
		}
	}
	text, err := json.Marshal(sites)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Dir, sitesFile), text, 0o644)
}

// fitsSites returns an error unless the cluster was laid out with the workload's sites, and has offices if that needs them.
func (e *Experiment) fitsSites() error {
	const remedy = "lay it out with --workload"
	have, want := workload.Sites{Count: 1}, e.Workload.SiteLayout()
	text, err := os.ReadFile(filepath.Join(e.Cluster.Dir, sitesFile))
	if err == nil {
		err = json.Unmarshal(text, &have)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return code.BadConfig.Errorf("the cluster's %s: %v", sitesFile, err)
	case have.Count != want.Count || have.Count > 1 && have.RTTMs != want.RTTMs:
		return code.BadConfig.Errorf("the workload has %d sites %v ms apart, but the cluster %d sites %v ms apart; %s", want.Count, want.RTTMs, have.Count, have.RTTMs, remedy)
	case e.Workload.Hearing && e.Cluster.Office == nil:
		return code.BadConfig.Errorf("the workload has hearing, but the cluster has no office; %s", remedy)
	}
	return nil
}

// addresses returns the site of each address that members call, and the address of each site's office.
func (e *Experiment) addresses() (sites map[string]int, offices []string) {
	sites = make(map[string]int)
	for _, p := range e.Cluster.All() {
		sites[p.Address] = p.Site
		if p.IsOffice() {
			offices = append(offices, p.Address)
		}
	}
	return sites, offices
}
