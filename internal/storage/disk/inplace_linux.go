package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// copyOnWrite names, by the type that statfs reports, the file systems that write each change to a new place.
// btrfs counts whatever its options are, because it keeps small files in its metadata, which it always copies.
var copyOnWrite = map[uint32]string{
	0x9123683e: "btrfs",
	0x2fc12fc1: "zfs",
	0xca451a4e: "bcachefs",
	0xf2f52010: "f2fs",
	0x3434:     "nilfs2",
	0x72b6:     "jffs2",
	0x24051905: "ubifs",
	0x00c36400: "ceph",
}

// volatile names, in the same way, the file systems that live in memory.
var volatile = map[uint32]string{unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs"}

func inMemory(path string) string {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return "" // whoever uses the path will meet the error
	}
	return volatile[uint32(volume.Type)]
}

// journalDataFlag is the attribute that chattr +j sets. New files take it from their folder.
const journalDataFlag = 0x4000

func keepsOldBytes(path string) string {
	var volume unix.Statfs_t
	var file unix.Stat_t
	if unix.Statfs(path, &volume) != nil || unix.Stat(path, &file) != nil {
		return "" // whoever uses the path will meet the error
	}
	if uint32(volume.Type) != unix.EXT4_SUPER_MAGIC {
		return copyOnWrite[uint32(volume.Type)]
	}
	device := fmt.Sprintf("%d:%d", unix.Major(uint64(file.Dev)), unix.Minor(uint64(file.Dev)))
	switch {
	case slices.Contains(ext4Options(device), "data=journal"):
		return "ext4 with data=journal"
	case journalsData(path):
		return "ext4 with chattr +j"
	}
	return ""
}

// ext4Options asks in two places. The table of mounts leaves out the defaults that tune2fs has set,
// and a container may not show the driver's own list.
func ext4Options(device string) []string {
	table, _ := os.ReadFile("/proc/self/mountinfo")
	options := mountOptions(string(table), device)
	if link, err := os.Readlink("/sys/dev/block/" + device); err == nil {
		all, _ := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(link), "options"))
		options = append(options, strings.Fields(string(all))...)
	}
	return options
}

// mountOptions returns the options of the file system on a device, from a table in the form of proc_pid_mountinfo(5).
func mountOptions(table, device string) []string {
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[2] == device {
			return strings.Split(fields[len(fields)-1], ",")
		}
	}
	return nil
}

func journalsData(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	return err == nil && flags&journalDataFlag != 0
}
