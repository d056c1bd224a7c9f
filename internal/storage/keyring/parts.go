package keyring

import (
	"crypto/subtle"
	"maps"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/handover"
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
	part(noEpoch).Reshared, part(noEpoch).Founder = whole.Reshared, whole.Founder
	for _, k := range whole.Secrets {
		part(k.Epoch).Secrets = append(part(k.Epoch).Secrets, k)
	}
	return parts, nil
}

// join undoes split.
func join(parts map[uint64]*handover.Saved) []byte {
	if len(parts) == 0 {
		return nil
	}
	var whole handover.Saved
	for _, epoch := range slices.Sorted(maps.Keys(parts)) {
		part := parts[epoch]
		whole.Ledger, whole.Identity, whole.Progress = part.Ledger, part.Identity, max(whole.Progress, part.Progress)
		whole.Secrets = append(whole.Secrets, part.Secrets...)
		if epoch == noEpoch {
			whole.Reshared, whole.Founder = part.Reshared, part.Founder
		}
	}
	return whole.Marshal()
}

// belongsIn reports whether split could have put part in an epoch's file.
func belongsIn(part *handover.Saved, epoch uint64) bool {
	return !slices.ContainsFunc(part.Secrets, func(k *handover.Secrets) bool { return k.Epoch != epoch })
}

func sameOwner(a, b *handover.Saved) bool { return a.Ledger == b.Ledger && a.Identity == b.Identity }

// unchanged reports whether a file already holds part. Progress alone is no reason
// to write it again.
func unchanged(part *handover.Saved, file []byte) bool {
	var old handover.Saved
	defer erasePart(&old)
	if wire.Unmarshal(file, &old) != nil {
		return false
	}
	old.Progress = part.Progress
	before, after := old.Marshal(), part.Marshal()
	defer clear(before)
	defer clear(after)
	return subtle.ConstantTimeCompare(before, after) == 1
}

func erase(parts map[uint64]*handover.Saved) {
	for _, part := range parts {
		erasePart(part)
	}
}

func erasePart(part *handover.Saved) {
	if part == nil {
		return
	}
	for _, k := range part.Secrets {
		k.Erase()
	}
}
