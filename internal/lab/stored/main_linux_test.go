package stored

import (
	"testing"

	"tidewater.example/sealed/internal/storage/disk/ondisk"
)

func TestMain(m *testing.M) {
	ondisk.Temp()
	m.Run()
}
