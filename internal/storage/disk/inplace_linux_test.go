package disk

import (
	"slices"
	"testing"
)

func TestAMountsOptionsAreFoundByItsDevice(t *testing.T) {
	const table = `25 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw,errors=remount-ro
31 25 8:17 / /var/my\040data rw,noatime shared:7 master:2 - ext4 /dev/sdb1 rw,nodelalloc,data=journal
`
	for device, want := range map[string]bool{"8:1": false, "8:17": true, "8:2": false} {
		if options := mountOptions(table, device); slices.Contains(options, "data=journal") != want {
			t.Errorf("device %s has %q", device, options)
		}
	}
}

func TestAFolderThatIsYetToBeMadeIsJudgedByTheOneAbove(t *testing.T) {
	const procfs = 0x9fa0
	copyOnWrite[procfs] = "a stand-in"
	defer delete(copyOnWrite, procfs)
	for path, want := range map[string]string{"/proc": "a stand-in", "/proc/not/yet": "a stand-in", "/dev/not/yet": ""} {
		if got := KeepsOldBytes(path); got != want {
			t.Errorf("%s is on %q", path, got)
		}
	}
}

func TestAMountPointIsKnownWithoutComparingDevices(t *testing.T) {
	if !isMountRoot("/proc") || isMountRoot("/proc/self") {
		t.Errorf("/proc is a mount point: %v; /proc/self is: %v", isMountRoot("/proc"), isMountRoot("/proc/self"))
	}
}
