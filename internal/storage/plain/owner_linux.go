package plain

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// AsOwnerOf has root do a write with the rights of the user who owns the first of the paths that exists, or a link by that name. For any
// other caller it just writes. A member's profile belongs to the agent's user, while root runs commands on it. What those make must
// stay that user's, and a link that the user has put there must not lead root to write where the user could not.
//
// The rights are those of one thread, so write must start no goroutine, and must not call AsOwnerOf.
func AsOwnerOf(paths []string, write func() error) error {
	owner := otherOwner(paths)
	if owner == nil {
		return write()
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // and it stays locked, so the thread ends with this goroutine
		if err := writeAs(owner); err != nil {
			done <- fmt.Errorf("taking the rights of user %d, who owns %s: %w; run the command as that user", owner.Uid, paths[0], err)
			return
		}
		done <- write()
	}()
	return <-done
}

func otherOwner(paths []string) *syscall.Stat_t {
	if os.Geteuid() != 0 {
		return nil
	}
	for _, path := range paths {
		info, err := os.Lstat(path)
		if err == nil && info.Mode()&fs.ModeSymlink != 0 && info.Sys().(*syscall.Stat_t).Uid == 0 {
			info, err = os.Stat(path)
		}
		if err != nil {
			continue
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			return owner
		}
		break
	}
	return nil
}

// writeAs gives this thread a user's rights to files. The thread can still look anywhere, because the way to a
// user's folder may lead through one of root's, as it does for systemd's dynamic users.
func writeAs(owner *syscall.Stat_t) error {
	_, _, _ = unix.RawSyscall(unix.SYS_SETGROUPS, 0, 0, 0) // root's other groups; a user namespace may forbid this
	_, _ = unix.SetfsgidRetGid(int(owner.Gid))             // these two report no failure
	_, _ = unix.SetfsuidRetUid(int(owner.Uid))
	if now, _ := unix.SetfsuidRetUid(-1); uint32(now) != owner.Uid {
		return errors.New("the system refuses")
	}
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Effective |= sets[0].Permitted & (1 << unix.CAP_DAC_READ_SEARCH)
	return unix.Capset(&header, &sets[0])
}

// BecomeOwnerOf is AsOwnerOf for the whole process, and for good. It returns the user that root has become, or zero.
func BecomeOwnerOf(paths ...string) (uid int, _ error) {
	owner := otherOwner(paths)
	if owner == nil {
		return 0, nil
	}
	_ = syscall.Setgroups(nil) // a user namespace may forbid this
	err := syscall.Setgid(int(owner.Gid))
	if err == nil {
		err = syscall.Setuid(int(owner.Uid))
	}
	return int(owner.Uid), err
}
