package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

const (
	// missesBeforeSurvey keeps a stray ID from costing a survey of its birth as well as its own search.
	missesBeforeSurvey = 32
	// maxSurveyed is the most IDs of the index that a bucket keeps. A controller whose clock is fast saves
	// IDs of births that are yet to come, and all others of those births would otherwise be sought on disk.
	maxSurveyed = 256
)

// A survey is what the index has of one birth. It holds for as long as its bucket does, since whatever
// the index gains of that birth meanwhile comes from the bucket, and stays there too.
type survey struct {
	whole     bool // the index has no more than these
	positions map[tail]uint64
}

// surveyAll gives each bucket its survey. It holds no lock while it reads, so a slow disk keeps no other lookup waiting.
func (x *ids) surveyAll(buckets map[uint32]*bucket) error {
	births := slices.Collect(maps.Keys(buckets))
	return overlap(len(births), len(births), func(i int) error {
		s, err := x.index.survey(births[i])
		if err != nil {
			return err
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		buckets[births[i]].survey = s
		return nil
	})
}

func (x *index) survey(birth uint32) (*survey, error) {
	lower := binary.BigEndian.AppendUint32(trades.start(), birth)
	upper := append(slices.Clone(lower), bytes.Repeat([]byte{0xff}, len(tail{})+1)...)
	positions := make(map[tail]uint64)
	err := x.each(lower, upper, func(key, value []byte) bool {
		positions[tail(key[len(lower):])], _ = binary.Uvarint(value)
		return len(positions) <= maxSurveyed
	})
	if len(positions) > maxSurveyed {
		return new(survey), err
	}
	return &survey{whole: true, positions: positions}, err
}
