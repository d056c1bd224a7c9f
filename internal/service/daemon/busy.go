package daemon

import (
	"github.com/prometheus/procfs"

	"tidewater.example/sealed/internal/gateway/pipeline"
)

// cpuTimes is how some processors have spent their time. Nice is the work of a low priority.
type cpuTimes struct{ idle, nice, total float64 }

// loadSince returns for what percent of the time they were busy. Work of a low priority makes way for a dealer's, or
// may be the dealer's own. So it can show that a machine has no room, but not that it is full.
func (t cpuTimes) loadSince(last cpuTimes) (percent int, known bool) {
	idle, nice, passed := t.idle-last.idle, t.nice-last.nice, t.total-last.total
	if passed <= 0 {
		return 0, false
	}
	busy := func(spare float64) int { return min(max(int(100*(1-spare/passed)), 0), 100) } // the kernel's count of time on disk can go back
	return max(busy(idle+nice), min(busy(idle), pipeline.UnknownLoad)), true
}

// machineLoad returns a function that reports for what percent of the time since its last call the machine's processors were
// busy, if the system says. Time that a hypervisor takes counts as neither, since it takes some from half-idle machines too.
func machineLoad() func() (percent int, known bool) {
	var last cpuTimes
	measure := func() (int, bool) {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, false
		}
		stat, err := proc.Stat()
		if err != nil {
			return 0, false
		}
		var now cpuTimes
		for _, cpu := range ownCores(proc, stat) {
			now.idle += cpu.Idle + cpu.Iowait
			now.nice += cpu.Nice
			now.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		}
		percent, known := now.loadSince(last)
		last = now
		return percent, known
	}
	measure()
	return measure
}

// machineBusy returns a function that reports whether they were busy for over two thirds of that time. Where the system does not say, they never are.
func machineBusy() func() bool {
	load := machineLoad()
	return func() bool {
		percent, _ := load()
		return 3*percent > 200
	}
}

// ownCores returns the times of the cores on which this process may run, since it gains nothing from others that are idle.
func ownCores(proc procfs.FS, stat procfs.Stat) (cores []procfs.CPUStat) {
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil
	}
	for _, core := range status.CpusAllowedList {
		cores = append(cores, stat.CPU[int64(core)])
	}
	return cores
}
