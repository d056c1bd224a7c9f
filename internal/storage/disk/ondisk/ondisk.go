// Package ondisk is for tests whose nodes have configs as an operator or an earlier release writes them. Those refuse a folder in memory.
package ondisk

import (
	"os"

	"tidewater.example/sealed/internal/storage/disk"
)

// Temp moves the temporary folder of this process and its children to /var/tmp, if it is in memory. Call it from TestMain.
func Temp() {
	if disk.InMemory(os.TempDir()) != "" {
		os.Setenv("TMPDIR", "/var/tmp")
	}
}
