package lab

import (
	"math"
	"syscall"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/workload"
)

// Each connection of a real client takes an open file at both ends, and a process
// may have only so many. A client keeps to one gateway, and calls another for a
// resend, a hedge or a failover. The report's peak_open_files shows what a run took.
const (
	// filesPerClient is what a process of the load allows for each of its clients.
	filesPerClient = 2
	// filesPerWatch is what it allows for each controller that follows its inbox, whose client may be shared.
	filesPerWatch = 1
	// connectionsPerClient is what the gateways together allow for each, with one of them down.
	connectionsPerClient = 1.25
	// otherFiles is left in each process for everything else.
	otherFiles = 512
)

func controllers(w *workload.Workload) int { return max(workload.LeastResidents, w.Controllers) }

// A Plan is the least number of processes that can hold a workload's real clients and watches.
type Plan struct{ LoadParts, Gateways int }

// PlanFor goes by this process's limit on open files, and takes the gateways' for the same.
func PlanFor(w *workload.Workload, realClients bool) Plan {
	if realClients {
		return planWithin(w, fileLimit())
	}
	return Plan{LoadParts: partsWithin(w, 0, fileLimit())}
}

// partsWithin returns how many parts a load needs, if each controller's client takes so many files.
func partsWithin(w *workload.Workload, files, limit int) int {
	if w.Hearing {
		files += filesPerWatch
	}
	room := max(1, limit-otherFiles)
	return max(1, (files*controllers(w)+room-1)/room)
}

func planWithin(w *workload.Workload, limit int) Plan {
	clients, room := float64(controllers(w)), float64(max(1, limit-otherFiles))
	p := Plan{LoadParts: partsWithin(w, filesPerClient, limit), Gateways: 1}
	if connectionsPerClient*clients > room {
		p.Gateways = 1 + int(math.Ceil(connectionsPerClient*clients/room))
	}
	return p
}

func fileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on bad arguments
	return int(min(limit.Cur, math.MaxInt32))
}

// Fits returns an error if the cluster, with a load of so many parts, cannot hold the workload's clients.
func (e *Experiment) Fits(parts int) error {
	if e.Workload.Controllers > e.Cluster.Members {
		return code.BadConfig.Errorf("the workload has %d controllers, but the cluster only %d members; lay it out for this workload",
			e.Workload.Controllers, e.Cluster.Members)
	}
	if err := e.fitsSites(); err != nil {
		return err
	}
	if e.RealClients {
		return fitsWithin(e.Workload, fileLimit(), Plan{parts, len(e.Cluster.Genesis.Gateways)})
	}
	if need := PlanFor(e.Workload, false).LoadParts; parts < need {
		return code.BadConfig.Errorf("the watches of %d controllers need at least %d parts of the load, since a process may have %d open files, but there are %d",
			controllers(e.Workload), need, fileLimit(), parts)
	}
	return nil
}

func fitsWithin(w *workload.Workload, limit int, have Plan) error {
	const tooFew = "%d real clients need at least %d %s, since a process may have %d open files, but there are %d"
	switch need, clients := planWithin(w, limit), controllers(w); {
	case have.Gateways < need.Gateways:
		return code.BadConfig.Errorf(tooFew, clients, need.Gateways, "gateways", limit, have.Gateways)
	case have.LoadParts < need.LoadParts:
		return code.BadConfig.Errorf(tooFew, clients, need.LoadParts, "parts of the load", limit, have.LoadParts)
	case clients < workload.LeastResidents*have.LoadParts:
		return code.BadConfig.Errorf("each part of the load needs %d real clients, and there are %d for %d parts; use fewer parts", workload.LeastResidents, clients, have.LoadParts)
	}
	return nil
}
