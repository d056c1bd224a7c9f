package daemon

import "github.com/prometheus/procfs"

// machineBusy returns a function that reports whether the machine's processors were idle for
// under a third of the time since its last call. Where the system does not say, they never are.
// Time that a hypervisor takes counts as neither, since it takes some from half-idle machines too.
func machineBusy() func() bool {
	var lastIdle, lastTotal float64
	return func() bool {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return false
		}
		stat, err := proc.Stat()
		if err != nil {
			return false
		}
		var idle, total float64
		for _, cpu := range ownCores(proc, stat) {
			idle += cpu.Idle + cpu.Iowait
			total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		}
		busy := lastTotal > 0 && 3*(idle-lastIdle) < total-lastTotal
		lastIdle, lastTotal = idle, total
		return busy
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
