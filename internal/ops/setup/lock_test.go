package setup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestCommandsThatRunAtOnceUndoNothingOfEachOthers(t *testing.T) {
	const commands = 8
	f, now := Folder(t.TempDir()), time.Now()
	_, err := f.Init("north")
	check(t, err)
	var work errgroup.Group
	generations := make([]uint64, commands)
	for i := range commands {
		work.Go(func() error {
			_, err := f.Add([]Role{Node, Gateway}[i%2], Settings{Name: fmt.Sprint("north-", i), Address: fmt.Sprint("north:", i+1)})
			return err
		})
		work.Go(f.Recommit)
		work.Go(func() (err error) {
			generations[i], err = f.nextGeneration(now)
			return err
		})
	}
	check(t, work.Wait())
	d, err := LoadDescriptor(f.DescriptorPath())
	if check(t, err); len(d.Processes) != commands {
		t.Errorf("the descriptor lists %d of %d processes", len(d.Processes), commands)
	}
	if slices.Sort(generations); len(slices.Compact(generations)) != commands {
		t.Error("two resets have one generation")
	}
}
