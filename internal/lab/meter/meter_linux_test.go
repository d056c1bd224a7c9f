package meter

import (
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestAProcessHasTheChildThatItStarted(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	if got := Children(os.Getpid()); !slices.Equal(got, []int{child.Process.Pid}) {
		t.Errorf("the children are %v, and not %d", got, child.Process.Pid)
	}
}
