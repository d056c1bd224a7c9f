package meter

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/remote"
)

const (
	sampleEvery   = time.Second
	scrapeTimeout = 2 * time.Second
)

// Watch measures some processes of a cluster, all on this machine, until ctx
// ends. With clients it measures the calling process too. It samples as it goes,
// so a process counts under the role that it had at the time, and one that is
// killed and started again loses at most a second.
func Watch(ctx context.Context, cluster *devnet.Cluster, processes []devnet.Process, clients bool) Usage {
	m := &meter{
		cluster: cluster, processes: processes, clients: clients, last: make(map[string]reading),
		usage: Usage{Machine: machine(), CPU: make(map[string]time.Duration), PeakRSS: make(map[string]uint64)},
		http:  &http.Client{Transport: new(http.Transport), Timeout: scrapeTimeout},
	}
	defer m.http.CloseIdleConnections()
	m.sample()
	clear(m.usage.CPU)
	m.usage.DeliveryBytes = 0
	before := m.kept()

	for tick := time.Tick(sampleEvery); ctx.Err() == nil; m.sample() {
		select {
		case <-ctx.Done():
		case <-tick:
		}
	}
	for i, after := range m.kept() {
		m.usage.KeptBytes = append(m.usage.KeptBytes, after-before[i])
	}
	return m.usage
}

type meter struct {
	cluster   *devnet.Cluster
	processes []devnet.Process
	clients   bool
	http      *http.Client
	last      map[string]reading // by name
	usage     Usage
}

// A reading holds the counters of one life of a process.
type reading struct {
	pid       int
	cpu       time.Duration
	delivered uint64
}

func (m *meter) sample() {
	if m.clients {
		m.read(Clients, Clients, os.Getpid())
	}
	if len(m.processes) == 0 {
		return
	}
	sitting := m.cluster.Committee(context.Background())
	for _, p := range m.processes {
		if m.read(p.Name, string(p.Role(sitting)), m.cluster.PID(p)) && p.IsGateway() {
			if r, delivered := m.last[p.Name], m.delivered(p); delivered > r.delivered {
				m.usage.DeliveryBytes += delivered - r.delivered
				r.delivered = delivered
				m.last[p.Name] = r
			}
		}
	}
}

// read reports whether the process is there.
func (m *meter) read(name, role string, pid int) bool {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	if err != nil {
		return false
	}
	if status, err := proc.NewStatus(); err == nil {
		m.usage.PeakRSS[role] = max(m.usage.PeakRSS[role], status.VmRSS)
	}
	r := m.last[name]
	if r.pid != pid {
		r = reading{pid: pid}
	}
	cpu := time.Duration(stat.CPUTime() * float64(time.Second))
	m.usage.CPU[role] += cpu - r.cpu
	r.cpu = cpu
	m.last[name] = r
	return true
}

// delivered returns a gateway's count of the bytes of its deliveries, or 0.
func (m *meter) delivered(p devnet.Process) uint64 {
	response, err := m.http.Get(p.LocalMonitor() + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	for _, series := range families["sealed_peer_sent_bytes_total"].GetMetric() {
		for _, label := range series.GetLabel() {
			if label.GetValue() == remote.Deliver.Name {
				return uint64(series.GetCounter().GetValue())
			}
		}
	}
	return 0
}

// kept returns the bytes in each node's folder, less holes and unused reserves.
func (m *meter) kept() (sizes []int64) {
	for _, p := range m.processes {
		if p.IsGateway() {
			continue
		}
		var size int64
		// Files come and go meanwhile, so an error only skips one.
		_ = filepath.WalkDir(m.cluster.DataDir(p), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return nil
			}
			if info, err := entry.Info(); err == nil {
				size += min(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks)
			}
			return nil
		})
		sizes = append(sizes, size)
	}
	return sizes
}

func machine() Machine {
	m := Machine{Cores: runtime.NumCPU(), System: fmt.Sprint(runtime.GOOS, "/", runtime.GOARCH), Go: runtime.Version(), MemoryMiB: Memory() >> 20}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
			m.CPU = cpus[0].ModelName
		}
	}
	return m
}

// Memory returns the machine's memory in bytes, or 0 if that is unknown.
func Memory() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return 0
	}
	return *info.MemTotalBytes
}
