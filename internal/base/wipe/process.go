package wipe

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// Settings are what GODEBUG must end with. The runtime reads them only from the environment, at its start.
const Settings = "clobberfree=1,gcshrinkstackoff=1,asyncpreemptoff=1"

// enabled says that the process began with the Settings. If not, nothing here wipes or costs anything.
var enabled = strings.HasSuffix(","+os.Getenv("GODEBUG"), ","+Settings)

// Enable starts the program again with the Settings, under the same process ID. It returns
// only if they are in force already, or with an error. Call it before the program has done anything.
func Enable() error {
	if enabled {
		return nil
	}
	program, err := os.Executable()
	if err == nil {
		err = os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+","+Settings, ","))
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("cannot start again with the settings that erase old secrets from memory: %w; set GODEBUG=%s in the environment", err, Settings)
}
