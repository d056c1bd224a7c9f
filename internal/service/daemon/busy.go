package daemon

import "github.com/prometheus/procfs"

// machineLoad returns a function that reports for what percent of the time since its last call the machine's processors were
// busy, if the system says. Time that a hypervisor takes counts as neither, since it takes some from half-idle machines too.
func machineLoad() func() (percent int, known bool) {
	var lastIdle, lastTotal float64
	measure := func() (int, bool) {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, false
		}
		stat, err := proc.Stat()
		if err != nil {
			return 0, false
		}
		var idle, total float64
		for _, cpu := range ownCores(proc, stat) {
			idle += cpu.Idle + cpu.Iowait
			total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		}
		idled, passed := idle-lastIdle, total-lastTotal
		lastIdle, lastTotal = idle, total
		if passed <= 0 {
			return 0, false
		}
		return min(max(int(100*(1-idled/passed)), 0), 100), true // the kernel's count of time on disk can go back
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
