package node

import (
	"testing"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A node of version 2 that weighed a reply lighter than its server did would take a full reply for a short one.
func TestABatchOfTheFirstFormWeighsWhatItDoesInEarlierBuilds(t *testing.T) {
	const count = 1000
	a := remote.Attachment{Manifest: batch.Manifest{Header: batch.Header{Count: count}, Commitments: make([]byte, count*101)}}
	if got, want := attachmentWeight(&a), count*101+3<<10; got != want {
		t.Errorf("it weighs %d, and %d in a build of version 2", got, want)
	}
}
