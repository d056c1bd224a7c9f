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
		cpu := stat.CPUTotal
		idle := cpu.Idle + cpu.Iowait
		total := idle + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		busy := lastTotal > 0 && 3*(idle-lastIdle) < total-lastTotal
		lastIdle, lastTotal = idle, total
		return busy
	}
}
