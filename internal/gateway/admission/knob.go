package admission

import (
	"os"
	"strconv"
)

func Knob(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}
