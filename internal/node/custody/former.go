package custody

import (
	"errors"
	"fmt"
	"time"
)

// formerPatience is how long the node waits for the folders that once had its data or its key. It may have left one because its disk hangs.
const formerPatience = 2 * time.Second

// noteDataFolder comes before any secret is written to the data folder, which may be one that was named by mistake.
func (k *Keeper) noteDataFolder() error {
	if _, err := k.dataTrail().update(); err != nil {
		return fmt.Errorf("noting the data folder beside the key: %w", err)
	}
	_, _ = k.keyTrail().update() // the node's other writes report such a disk
	return nil
}

// formerFolders has the outcome of the erasure that is under way in each. One that hangs holds up no other, and not the node's stop.
type formerFolders map[string]chan error

// each begins work in every folder in which none is under way, and returns the failures. It waits no longer than patience.
func (running formerFolders) each(folders []string, patience time.Duration, work func(folder string) error) (failures error) {
	for _, folder := range folders {
		if running[folder] == nil {
			outcome := make(chan error, 1)
			running[folder] = outcome
			go func() { outcome <- work(folder) }()
		}
	}
	deadline := time.Now().Add(patience)
	for _, folder := range folders {
		select {
		case err := <-running[folder]:
			delete(running, folder)
			failures = errors.Join(failures, err)
		case <-time.After(max(time.Until(deadline), time.Millisecond)):
			failures = errors.Join(failures, fmt.Errorf("%s does not answer", folder))
		}
	}
	return failures
}

func (k *Keeper) eraseInFormerFolders(running formerFolders, sitting uint64) error {
	folders, _ := k.dataTrail().update() // the node's other writes report such a disk
	return running.each(folders, formerPatience, func(folder string) error { return k.eraseInFormer(folder, sitting) })
}

func (k *Keeper) eraseInFormer(folder string, sitting uint64) error {
	outcome, err := k.eraseAt(folder, false, sitting)
	if outcome.Any {
		k.Log.Warn("erased old secrets in a folder that was once this node's dir; remove that folder if you no longer need it", "folder", folder)
	}
	return err
}
