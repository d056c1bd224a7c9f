package keyring

import (
	"crypto/sha256"
	"maps"
	"slices"

	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/wire"
)

// split returns what goes in each file.
func split(saved []byte) (map[uint64]*handover.Saved, error) {
	if len(saved) == 0 {
		return nil, nil
	}
	var whole handover.Saved
	if err := wire.Unmarshal(saved, &whole); err != nil {
		return nil, err
	}
	parts := make(map[uint64]*handover.Saved)
	part := func(epoch uint64) *handover.Saved {
		if parts[epoch] == nil {
			parts[epoch] = &handover.Saved{Ledger: whole.Ledger, Identity: whole.Identity, Progress: whole.Progress}
		}
		return parts[epoch]
	}
	part(noEpoch).Reshared = whole.Reshared
	for _, k := range whole.Secrets {
		part(k.Epoch).Secrets = append(part(k.Epoch).Secrets, k)
	}
	return parts, nil
}

// join undoes split, and erases the parts.
func join(parts map[uint64]*handover.Saved) []byte {
	if len(parts) == 0 {
		return nil
	}
	defer erase(parts)
	var whole handover.Saved
	for _, epoch := range slices.Sorted(maps.Keys(parts)) {
		part := parts[epoch]
		whole.Ledger, whole.Identity, whole.Progress = part.Ledger, part.Identity, max(whole.Progress, part.Progress)
		if epoch == noEpoch {
			whole.Reshared = part.Reshared
		}
		for _, k := range part.Secrets {
			if k.Epoch == epoch || parts[k.Epoch] == nil { // or else it has moved to its own file
				whole.Secrets = append(whole.Secrets, k)
			}
		}
	}
	return whole.Marshal()
}

// sum tells whether a file must be written again. Progress alone is no reason to.
func sum(part *handover.Saved) [sha256.Size]byte {
	timeless := *part
	timeless.Progress = 0
	data := timeless.Marshal()
	defer clear(data)
	return sha256.Sum256(data)
}

func erase(parts map[uint64]*handover.Saved) {
	for _, part := range parts {
		for _, k := range part.Secrets {
			k.Erase()
		}
	}
}
