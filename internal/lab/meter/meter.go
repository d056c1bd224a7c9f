package meter

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tidewater.example/sealed/internal/lab/puppet"
	"tidewater.example/sealed/internal/ops/devnet"
)

const (
	sampleEvery   = time.Second
	scrapeTimeout = 2 * time.Second
)

// Watch measures some processes of a cluster, all on this machine, until ctx ends.
// If the calling process is a part of the load, it measures that too. It samples as
// it goes, so a process counts under the role that it had at the time, and one that
// is killed and started again loses at most a second.
func Watch(ctx context.Context, cluster *devnet.Cluster, processes []devnet.Process, load *Load, start time.Time) Usage {
	m := &meter{
		cluster: cluster, processes: processes, start: start, last: make(map[string]reading), sent: make(map[string]uint64),
		usage: Usage{
			Machine: machine(), Load: load, CPU: make(map[string]time.Duration), SentBytes: make(map[string]uint64),
			PeakRSS: make(map[string]uint64), PeakOpenFiles: make(map[string]int),
		},
		http: &http.Client{Transport: new(http.Transport), Timeout: scrapeTimeout},
	}
	defer m.http.CloseIdleConnections()
	m.usage.Host, _ = os.Hostname()
	for _, p := range processes {
		m.usage.Host, m.usage.Processes = p.Host, append(m.usage.Processes, p.Name)
	}
	m.sample()
	clear(m.usage.CPU)
	clear(m.usage.SentBytes)
	m.usage.DeliveryBytes = 0
	before, stages := m.kept(), m.stages()

	for tick := time.Tick(sampleEvery); ctx.Err() == nil; m.sample() {
		select {
		case <-ctx.Done():
		case <-tick:
		}
	}
	for i, after := range m.kept() {
		m.usage.KeptBytes = append(m.usage.KeptBytes, after-before[i])
	}
	m.usage.Stages = meansBetween(stages, m.stages())
	return m.usage
}

type meter struct {
	cluster   *devnet.Cluster
	processes []devnet.Process
	start     time.Time
	http      *http.Client
	last      map[string]reading // by name
	sent      map[string]uint64  // by name
	usage     Usage
}

// A reading holds the counters of one life of a process.
type reading struct {
	pid       int
	cpu       time.Duration
	delivered uint64
}

func (m *meter) sample() {
	m.sampleMachine()
	if m.usage.Load != nil {
		m.read(Clients, Clients, os.Getpid())
		m.countSent(Clients, Clients, written())
	}
	if len(m.processes) == 0 {
		return
	}
	sitting := m.cluster.Committee(context.Background())
	for _, p := range m.processes {
		role := string(p.Role(sitting))
		m.countSent(p.Name, role, puppet.Strings(m.cluster.ConfigPath(p)).Sent())
		running := m.read(p.Name, role, m.cluster.PID(p))
		if running && p.IsOffice() {
			for _, worker := range Children(m.cluster.PID(p)) {
				m.read(fmt.Sprint(p.Name, "'s worker ", worker), role, worker)
			}
		}
		if !running || !p.IsGateway() {
			continue
		}
		if r, delivered := m.last[p.Name], m.delivered(p); delivered > r.delivered {
			m.usage.DeliveryBytes += delivered - r.delivered
			r.delivered = delivered
			m.last[p.Name] = r
		}
	}
}

func (m *meter) sampleMachine() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it fails only on bad arguments
	cpu := stat.CPUTotal
	m.usage.Samples = append(m.usage.Samples, Sample{
		At:   time.Since(m.start),
		Busy: seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ), Idle: seconds(cpu.Idle), DiskWait: seconds(cpu.Iowait), Steal: seconds(cpu.Steal),
		Kernel: seconds(cpu.System + cpu.IRQ + cpu.SoftIRQ),
		Own:    time.Duration(own.Utime.Nano() + own.Stime.Nano()), RunQueue: int(stat.ProcessesRunning),
	})
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// countSent takes a process's total over all its lives.
func (m *meter) countSent(name, role string, total uint64) {
	if total > m.sent[name] {
		m.usage.SentBytes[role] += total - m.sent[name]
		m.sent[name] = total
	}
}

// written returns all the bytes that this process has written. While it makes a load,
// they go to its connections, but for a line of progress now and then.
func written() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	counts, _ := self.IO()
	return counts.WChar
}

// nearLimit is how few spare open files count as none, since a sample may miss the peak.
const nearLimit = 16

func (m *meter) countFiles(name, role string, proc procfs.Proc) {
	open, err := proc.FileDescriptorsLen()
	if err != nil || open <= m.usage.PeakOpenFiles[role] {
		return
	}
	m.usage.PeakOpenFiles[role] = open
	limits, err := proc.Limits()
	if err == nil && uint64(open+nearLimit) >= limits.OpenFiles && !slices.Contains(m.usage.OutOfFiles, name) {
		m.usage.OutOfFiles = append(m.usage.OutOfFiles, name)
	}
}

// Children returns the processes that one has started, such as an office's workers.
func Children(pid int) (children []int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, thread := range threads {
		list, _ := os.ReadFile(thread) // the thread may have ended
		for field := range strings.FieldsSeq(string(list)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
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
	m.countFiles(name, role, proc)
	r := m.last[name]
	if r.pid != pid {
		r = reading{pid: pid}
	}
	cpu := seconds(stat.CPUTime())
	m.usage.CPU[role] += cpu - r.cpu
	r.cpu = cpu
	m.last[name] = r
	return true
}

// kept returns the bytes in each node's folder, less holes and unused reserves.
func (m *meter) kept() (sizes []int64) {
	for _, p := range m.processes {
		if !p.IsNode() {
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
