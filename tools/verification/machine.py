"""Stand-ins for separate machines, on one Linux kernel. Each has a loopback address, an ext4 disk, a clock, and a share of the cores.

The caller must be root, in mount and network namespaces of its own.
"""
import contextlib, fcntl, glob, json, os, signal, struct, subprocess, time

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
CGROUP_V2 = os.path.exists("/sys/fs/cgroup/cgroup.controllers")

# Linux has one wall clock for all processes. So the programs are built against a copy of Go's time package that adds what $CLOCK_FILE holds.
SKEW = """package time

import (
	"syscall"
	"unsafe"
)

var skew = func() *int64 {
	path, ok := syscall.Getenv("CLOCK_FILE")
	if !ok {
		return new(int64)
	}
	fd, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}()
"""


def sh(command, **options):
    return subprocess.run(command, shell=True, check=True, text=True, stdout=subprocess.PIPE, **options).stdout.strip()


def write(path, text):
    with open(path, "w") as f:
        f.write(str(text))


def build(source, to):
    package, now = sh("go env GOROOT", cwd=source) + "/src/time", "\tsec, nsec, mono := runtimeNow()\n"
    text = open(f"{package}/time.go").read()
    assert text.count(now) == 1, "this Go's time.Now is not the one that we know"
    os.makedirs(to, exist_ok=True)
    write(f"{to}/time.go", text.replace(now, now + "\tsec += *skew\n"))
    write(f"{to}/skew.go", SKEW)
    write(f"{to}/overlay.json", json.dumps(dict(Replace={f"{package}/{f}": f"{to}/{f}" for f in ("time.go", "skew.go")})))
    sh(f"CGO_ENABLED=0 go build -trimpath -overlay {to}/overlay.json -o {to}/ ./cmd/sealed ./cmd/sealed-lab", cwd=source)


def connect(machines):
    """Has each machine's calls come from its own address, which we tell by the caller's group."""
    sh("ip link set lo up")
    rules = "".join(f"meta skgid {m.group} snat to {m.host};" for m in machines)
    sh("nft -f -", input=f"table ip hosts {{ chain out {{ type nat hook postrouting priority 100; {rules} }}; }}\n")
    write("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", 1)


@contextlib.contextmanager
def cut(*ways):
    """For each pair of lists of machines, silently drops what the first send to the second. None is everyone."""
    name, rules = f"cut{os.urandom(4).hex()}", ""
    for way in ways:
        a, b = ("{" + ",".join(m.host for m in side) + "}" if side else "127.0.0.0/8" for side in way)
        rules += f"ip saddr {a} ip daddr {b} drop; ct direction reply ct reply ip saddr {a} ct reply ip daddr {b} drop;"
    sh("nft -f -", input=f"table ip {name} {{ chain in {{ type filter hook prerouting priority 0; {rules} }}; }}\n")
    try:
        yield
    finally:
        sh(f"nft delete table ip {name}")


class Machine:
    def __init__(self, number, folder, cores, threads):
        self.host, self.group, self.folder, self.disk = f"127.0.1.{number + 1}", 61000 + number, folder, f"{folder}/disk"
        self.env = dict(os.environ, CLOCK_FILE=f"{folder}/clock", GOMAXPROCS=str(threads))
        self.cpu, self.io = (f"/sys/fs/cgroup/{'' if CGROUP_V2 else c}/sealed-{os.getpid()}-{number}" for c in ("cpu", "blkio"))
        for path in self.disk, self.cpu, self.io:
            os.makedirs(path, exist_ok=True)
        write(f"{self.cpu}/{'cpu.weight' if CGROUP_V2 else 'cpu.shares'}", cores * 100)
        write(f"{folder}/clock", "\0" * 8)

    def spawn(self, command):
        enter = f"echo $$ > {self.cpu}/cgroup.procs; echo $$ > {self.io}/cgroup.procs"
        return subprocess.Popen(f"{enter}; {command}", shell=True, env=self.env, group=self.group, stdin=subprocess.DEVNULL, stderr=open(f"{self.folder}/errors", "a"))

    def signal(self, number):
        pids = open(f"{self.cpu}/cgroup.procs").read().split()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                if int(pid) != getattr(self, "journal", None):
                    os.kill(int(pid), number)
        return set(map(int, pids)) - {getattr(self, "journal", None)}

    def kill(self):
        while self.signal(signal.SIGKILL):
            time.sleep(0.02)

    def mount(self):
        """Also moves the disk's journalling thread to this machine, so that a limit holds for its writes too."""
        image = f"{self.folder}/image"
        if not os.path.exists(image):
            sh(f"mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard {image} 8G")
        sh(f"mount -o loop {image} {self.disk}")
        device = os.stat(self.disk).st_dev
        self.device = f"{os.major(device)}:{os.minor(device)}"
        self.journal = int(open(f"/sys/fs/ext4/{os.path.basename(os.readlink('/sys/dev/block/' + self.device))}/journal_task").read())
        write(f"{self.io}/cgroup.procs", self.journal)

    def unmount(self):
        while os.path.ismount(self.disk) and subprocess.run(["umount", self.disk], stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.1)

    def limit_disk(self, operations):
        """Zero is no limit."""
        if CGROUP_V2:
            write(f"{self.io}/io.max", f"{self.device} riops={operations or 'max'} wiops={operations or 'max'}")
        else:
            for way in "read", "write":
                write(f"{self.io}/blkio.throttle.{way}_iops_device", f"{self.device} {operations}")

    def limit_cpu(self, cores):
        """Zero is no limit."""
        write(f"{self.cpu}/{'cpu.max' if CGROUP_V2 else 'cpu.cfs_quota_us'}", int(cores * 100000) or ("max" if CGROUP_V2 else -1))

    def set_clock(self, ahead):
        with open(f"{self.folder}/clock", "r+b") as f:
            f.write(struct.pack("q", ahead))

    def lose_power(self):
        """Kills everything, and stops the file system without a flush of data or journal. Returns how many bytes that took from the files."""
        self.kill()
        write(f"{self.disk}/unsynced", "lost")
        # A tap does not sync its record, which is evidence and no part of the node.
        evidence = {f: open(f, "rb").read() for pattern in ("record", "found/secret*") for f in glob.glob(f"{self.disk}/d/*.tap/*/{pattern}")}
        sizes = lambda: {f: os.path.getsize(f) for f in glob.glob(f"{self.disk}/d/*/**", recursive=True) if ".tap/" not in f and os.path.isfile(f)}
        before, top = sizes(), os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(top, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(top)
        self.unmount()
        self.mount()
        assert not os.path.exists(f"{self.disk}/unsynced") or not open(f"{self.disk}/unsynced").read(), "an unsynced write survived"
        for f, data in evidence.items():
            os.makedirs(os.path.dirname(f), exist_ok=True)
            with open(f, "wb") as out:
                out.write(data)
                os.fsync(out)
        after = sizes()
        return sum(max(0, size - after.get(f, 0)) for f, size in before.items())

    def remove(self):
        if hasattr(self, "device"):
            self.limit_disk(0)
        self.limit_cpu(0)
        self.kill()
        self.unmount()
        for path in {self.cpu, self.io}:
            while subprocess.run(["rmdir", path], stderr=subprocess.DEVNULL).returncode:
                time.sleep(0.1)
