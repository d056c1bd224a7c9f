package office

import (
	"slices"
	"testing"
	"time"
)

func TestWavesWidenOnlyWhileTheLedgerIsPrompt(t *testing.T) {
	widths := []int{leastWave}
	for _, ms := range []time.Duration{40, 40, 40, 40, 900, 900, 40} {
		widths = append(widths, nextWave(widths[len(widths)-1], ms*time.Millisecond))
	}
	if want := []int{8, 16, 32, 64, 64, 8, 8, 16}; !slices.Equal(widths, want) {
		t.Errorf("waves of %v, want %v", widths, want)
	}
}
