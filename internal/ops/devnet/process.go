package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
)

// A process inherits a lock on its pid file, and so holds it for exactly as long
// as it lives. A pid is believed only while that lock is held, which rules out
// signalling a stranger who got the same number later.

// PID returns the id of p if it is running on this machine, or else 0.
func (c *Cluster) PID(p Process) int {
	f, err := os.Open(c.file(p, "pid"))
	if err != nil {
		return 0
	}
	defer f.Close()
	err = syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if err != syscall.EWOULDBLOCK {
		return 0
	}
	text, _ := io.ReadAll(f)
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	return pid
}

// Running reports whether p is running on this machine.
func (c *Cluster) Running(p Process) bool { return c.PID(p) > 0 }

// Start starts those of the processes that are down, on whatever is left of
// their disks. They outlive the caller.
func (c *Cluster) Start(processes ...Process) error {
	// A test binary ignores these arguments and runs its tests, which start more clusters.
	if len(c.Command) == 1 && strings.HasSuffix(c.Command[0], ".test") {
		return errors.New("the cluster's Command is a test binary; set it to a program that runs nodes")
	}
	for _, p := range processes {
		if err := c.start(p); err != nil {
			return fmt.Errorf("starting %s: %w", p.Name, err)
		}
	}
	return nil
}

func (c *Cluster) start(p Process) error {
	pid, err := os.OpenFile(c.file(p, "pid"), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer pid.Close()
	for {
		err := plain.TryLock(pid)
		if err == nil {
			break
		} else if err != plain.ErrLocked {
			return err
		}
		if c.Running(p) {
			return nil
		}
		time.Sleep(time.Millisecond) // someone is only looking
	}
	if err := errors.Join(pid.Truncate(0), os.MkdirAll(c.DataDir(p), 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogPath(p), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	role := "node"
	if p.IsGateway() {
		role = "gateway"
	} else if p.IsOffice() {
		role = "office"
	} else if err := allowUnerasable(c.ConfigPath(p), disk.KeepsOldBytes); err != nil {
		return err
	}
	cmd := exec.Command(c.Command[0], slices.Concat(c.Command[1:], []string{role, "--config", c.ConfigPath(p)})...)
	cmd.Env = append(c.tuning(p), os.Environ()...) // the caller's own settings win
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pid}
	// Linux shares the cores evenly among sessions. In a crowd of those, a gateway or a
	// load would get as much as one dealer, and the dealers would wait for it.
	crowded := c.busy(p) >= crowd
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: !crowded, Setpgid: crowded}
	if err := cmd.Start(); err != nil {
		return err
	}
	go cmd.Wait() // leave no zombie while the caller lives
	if _, err := fmt.Fprintln(pid, cmd.Process.Pid); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

// crowd is how many dealers make a machine crowded.
const crowd = 32

func (c *Cluster) neighbours(p Process) int {
	return len(c.Where(func(q Process) bool { return q.Host == p.Host }))
}

// busy is how many dealers p's machine holds on average, rounded up, and at least 1. Standbys
// do not count: they take little, and a dealer that left them a share would open its batches one at a time.
func (c *Cluster) busy(p Process) int {
	all := len(c.Nodes())
	here := len(c.Where(func(q Process) bool { return !q.IsGateway() && q.Host == p.Host }))
	return max(1, (here*int(c.Genesis.Size())+all-1)/all)
}

// swarm is how many processes on one machine make its memory scarce.
const swarm = 200

// tuning gives a process its share of a machine, as a container's limits would. Left
// alone, each would keep a thread for every core, and spend its time waking them. A
// process that has its machine to itself gets no setting, just as in a deployment.
func (c *Cluster) tuning(p Process) (env []string) {
	cores, neighbours, busy := runtime.GOMAXPROCS(0), c.neighbours(p), c.busy(p)
	threads, least := 2*cores/busy, 2
	switch {
	case p.IsGateway(), p.IsOffice():
		threads = max(threads, cores/4)
	case neighbours > swarm:
		env = append(env, "GOGC=100")
	case busy >= crowd && neighbours < 2*busy: // a committee with no standbys
		least = 1
	}
	threads = max(least, threads)
	if threads < cores {
		env = append(env, fmt.Sprint("GOMAXPROCS=", threads))
	}
	return env
}

// Signal signals those of the processes that are running.
func (c *Cluster) Signal(signal syscall.Signal, processes ...Process) (err error) {
	for _, p := range processes {
		if pid := c.PID(p); pid > 0 {
			if e := syscall.Kill(pid, signal); e != nil && e != syscall.ESRCH {
				err = errors.Join(err, fmt.Errorf("signalling %s: %w", p.Name, e))
			}
		}
	}
	return err
}

// Kill ends processes as a crash would, and returns once they are gone.
func (c *Cluster) Kill(processes ...Process) error {
	if err := c.Signal(syscall.SIGKILL, processes...); err != nil {
		return err
	}
	if !c.gone(processes, time.Minute) {
		return errors.New("a process is still there a minute after it was killed")
	}
	return nil
}

// Down stops every process of the cluster on this machine, paused ones too.
func (c *Cluster) Down() error {
	all := c.All()
	err := errors.Join(c.Signal(syscall.SIGTERM, all...), c.Signal(syscall.SIGCONT, all...))
	if c.gone(all, 10*time.Second) {
		return nil
	}
	return errors.Join(err, c.Kill(all...))
}

func (c *Cluster) gone(processes []Process, patience time.Duration) bool {
	for deadline := time.Now().Add(patience); slices.ContainsFunc(processes, c.Running); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Exited returns an error, with its last words, if one of the processes is down.
func (c *Cluster) Exited(processes ...Process) error {
	for _, p := range processes {
		if !c.Running(p) {
			return fmt.Errorf("%s is not running; %s says: %s", p.Name, c.LogPath(p), lastWords(c.LogPath(p)))
		}
	}
	return nil
}

// lastWords returns the line of a log that is likeliest to say why it ends.
func lastWords(path string) []byte {
	log, _ := os.ReadFile(path)
	log = bytes.TrimSpace(log)
	start := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if start < bytes.LastIndex(log, []byte("\n{")) || start < 0 {
		start = bytes.LastIndexByte(log, '\n')
	}
	line, _, _ := bytes.Cut(log[start+1:], []byte("\n"))
	return line
}
