package agent

import (
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

func TestAFormerKeyThatIsPutBackDoesNotWaitForANewKeysDecree(t *testing.T) {
	knownbug.Fails(t, 1776, `the former key waits for the decree`, func(t *testing.T) {
		former, present, next := client.PublicKey{1}, client.PublicKey{2}, client.PublicKey{3}
		opened := credentials{key: present}
		if opened.changeTo(credentials{key: next, former: []client.PublicKey{present, former}}) != newSettings {
			t.Error("the former key waits for the decree")
		}
	})
}
