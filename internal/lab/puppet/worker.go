package puppet

import (
	"context"
	"net"
	"os"
	"sync"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/cable"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// officeVariable gives an office's workers the path of its config file.
const officeVariable = "SEALED_LAB_OFFICE"

// RunIfWorker returns at once, unless a puppet's office has started this process for its watchers. Their connections
// are then as long as the office's own, and are cut and slowed with those. What they send is not counted.
func RunIfWorker() {
	panel := sync.OnceValue(func() *cable.Panel {
		strings, panel := Strings(os.Getenv(officeVariable)), cable.NewPanel()
		orders := strings.Orders()
		panel.Set(orders.Conditions)
		go func() {
			for retry.Sleep(context.Background(), Poll) {
				if next := strings.Orders(); next.Serial != orders.Serial {
					orders = next
					panel.Set(orders.Conditions)
				}
			}
		}()
		return panel
	})
	watchers.RunIfWorkerWith(func(c net.Conn) net.Conn { return panel().Adopt(c) })
}
